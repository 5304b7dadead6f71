package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;

/** Finds the vertex that follows a given one in scan order: by hash, then by the id's bytes. */
final class VertexScanner {
  /** Precedes the hash of every vertex. */
  static final int BEFORE_FIRST = -1;

  /** The result of the last successful search. */
  final Slice id = new Slice();

  int hash;

  private final WireWriter idBuffer = new WireWriter(32);
  private final WireWriter candidateBuffer = new WireWriter(32);
  private final Slice candidate = new Slice();
  private final Slice previousId = new Slice();
  private final VertexHeader header = new VertexHeader();
  private final VertexTable table = new VertexTable();
  private int previousHash;
  private boolean found;

  /** Searches {@code deltas} and {@code snapshot}. {@code afterId} must not alias {@link #id}. */
  boolean findSuccessor(Delta[] deltas, Snapshot snapshot, int afterHash, Slice afterId) {
    previousHash = afterHash;
    previousId.wrap(afterId);
    found = false;
    for (Delta delta : deltas) {
      searchDelta(delta);
    }
    searchSnapshot(snapshot);
    return found;
  }

  private void searchDelta(Delta delta) {
    if (previousHash != BEFORE_FIRST) {
      offerDeltaVertices(delta, previousHash);
    }
    int nextHash =
        previousHash == Integer.MAX_VALUE
            ? OffHeapHashTable.NO_HASH
            : delta.findCeilingHash(previousHash + 1);
    if (nextHash != OffHeapHashTable.NO_HASH) {
      offerDeltaVertices(delta, nextHash);
    }
  }

  private void offerDeltaVertices(Delta delta, int vertexHash) {
    for (long slot = delta.findFirstSlot(vertexHash);
        slot != NULL;
        slot = OffHeapHashTable.findNextOfHash(slot)) {
      offerCandidate(vertexHash, delta.readVertexId(slot, candidateBuffer, candidate));
    }
  }

  private void searchSnapshot(Snapshot snapshot) {
    table.open(snapshot);
    int slot = table.skipEmptySlots(table.probe(Math.max(previousHash, 0)));
    while (slot < table.slotCount && (!found || table.getHash(slot) <= hash)) {
      offerCandidate(table.getHash(slot), header.load(snapshot, table.getHeaderOffset(slot)).id);
      slot = table.skipEmptySlots(slot + 1);
    }
  }

  private void offerCandidate(int candidateHash, Slice candidateId) {
    if (precedes(previousHash, previousId, candidateHash, candidateId)
        && (!found || precedes(candidateHash, candidateId, hash, id))) {
      found = true;
      hash = candidateHash;
      candidateId.writeTo(idBuffer.clear());
      id.wrap(idBuffer);
    }
  }

  private static boolean precedes(int leftHash, Slice leftId, int rightHash, Slice rightId) {
    return leftHash != rightHash ? leftHash < rightHash : leftId.compareTo(rightId) < 0;
  }
}
