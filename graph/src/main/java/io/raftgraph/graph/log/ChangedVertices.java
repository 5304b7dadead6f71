package io.raftgraph.graph.log;

import org.agrona.collections.IntArrayList;

/** Finds the vertices whose rows or edge lists an entry changes. Reusable; not thread-safe. */
public final class ChangedVertices {
  private final EntryDecoder records = new EntryDecoder();
  private final IntArrayList hashes = new IntArrayList();

  /** Returns the low half of each changed vertex's hash, for the data entry {@code payload}. */
  public int[] decodeHashes(byte[] payload) {
    hashes.clear();
    for (records.wrap(payload); records.nextRecord(); ) {
      if (records.isChange()) {
        hashes.addInt((int) records.owner().hash64());
      }
    }
    return hashes.toIntArray();
  }

  /** Returns whether a result of {@link #decodeHashes} may include {@code vertexHash}. */
  public static boolean containsVertex(int[] decodedHashes, long vertexHash) {
    for (int hash : decodedHashes) {
      if (hash == (int) vertexHash) {
        return true;
      }
    }
    return false;
  }
}
