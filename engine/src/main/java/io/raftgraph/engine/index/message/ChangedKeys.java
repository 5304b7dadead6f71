package io.raftgraph.engine.index.message;

import io.raftgraph.engine.shard.PublishedEntry;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.schema.IndexLayout;
import org.agrona.collections.IntArrayList;

/**
 * Finds the {@link FeedReport#tailHashes} of an entry: what it changes of the data that one layout
 * stores. Any such change lists its vertex's hash, and a change of a row also lists {@link
 * #getRowHash}. Reusable; not thread-safe.
 */
public final class ChangedKeys implements PublishedEntry.KeyDecoder {
  private final EntryDecoder decoder = new EntryDecoder();
  private final IntArrayList hashes = new IntArrayList();
  private IndexLayout layout = IndexLayout.EMPTY;
  private long fingerprint;

  /** Returns the hash that covers only the row of the vertex with {@code vertexHash}. */
  public static long getRowHash(long vertexHash) {
    return ~vertexHash;
  }

  public void setLayout(IndexLayout newLayout, long newFingerprint) {
    layout = newLayout;
    fingerprint = newFingerprint;
  }

  @Override
  public long getId() {
    return fingerprint;
  }

  @Override
  public int[] decodeKeys(byte[] payload) {
    hashes.clear();
    for (decoder.wrap(payload); decoder.nextRecord(); ) {
      if (!decoder.isChange()) {
        continue;
      }
      ChangeView change = decoder.change();
      if (change.isVertex()) {
        long vertexHash = decoder.owner().hash64();
        hashes.addInt((int) vertexHash);
        hashes.addInt((int) getRowHash(vertexHash));
      } else if (ProjectedChanges.findEdgeLabel(layout, decoder.edgeLabel(), change.getDirection())
          != null) {
        hashes.addInt((int) decoder.owner().hash64());
      }
    }
    return hashes.toIntArray();
  }
}
