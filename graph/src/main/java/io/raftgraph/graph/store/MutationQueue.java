package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/** The mutations that a {@link GraphStore} has encoded and not yet applied to its delta. */
final class MutationQueue extends MutationEncoder {
  private static final int MAX_BYTES = 16 << 10;

  /** The vertex hash of each mutation, with the sign bit set if it changes the vertex's row. */
  private final int[] vertexHashes = new int[MutationApplier.BATCH_SIZE];

  /** The log index of each of the first {@link #deferredCount} mutations. */
  private final long[] logIndexes = new long[MutationApplier.BATCH_SIZE];

  private final GraphStore store;
  private int deferredCount;
  private int count;
  private int sizeBytes;

  MutationQueue(GraphStore store) {
    super(store.labels, store.propertyPrefixes);
    this.store = store;
  }

  @Override
  void beforeEdgeChange(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    store.checkMutable();
    store.notifyListeners(vertex, direction, label, neighbor, key);
  }

  @Override
  void beforeVertexChange(Slice vertex) {
    store.checkMutable();
    store.notifyListeners(vertex);
  }

  @Override
  void finishMutation(byte kind, int vertexHash) {
    store.beginChange();
    vertexHashes[count++] = kind == SET_VERTEX ? vertexHash | Integer.MIN_VALUE : vertexHash;
    sizeBytes = output.size();
    if (count == vertexHashes.length || sizeBytes >= MAX_BYTES) {
      store.applyQueue();
    }
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  boolean containsVertex(int vertexHash, boolean includesEdges) {
    int ignoredFlag = includesEdges ? Integer.MIN_VALUE : 0;
    for (int index = 0; index < count; index++) {
      if ((vertexHashes[index] | ignoredFlag) == (vertexHash | Integer.MIN_VALUE)) {
        return true;
      }
    }
    return false;
  }

  /** Keeps the mutations beyond the current update, which ends at {@code logIndex}. */
  void deferMutations(long logIndex) {
    while (deferredCount < count) {
      logIndexes[deferredCount++] = logIndex;
    }
  }

  void applyMutations() {
    byte[] array = output.clear().array();
    int length = sizeBytes;
    int indexedCount = deferredCount;
    deferredCount = 0;
    count = 0;
    sizeBytes = 0;
    if (array.length > 2 * MAX_BYTES) {
      output = new WireWriter();
    }
    neighborLabel.release();
    MutationApplier.applyMutations(store, array, 0, length, logIndexes, indexedCount);
  }
}
