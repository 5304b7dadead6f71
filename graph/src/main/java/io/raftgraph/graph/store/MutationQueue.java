package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/** The mutations that a {@link GraphStore} has encoded and not yet applied to its delta. */
final class MutationQueue {
  private static final int MAX_BYTES = 16 << 10;

  /** The vertex hash of each mutation, with the sign bit set if it changes the vertex's row. */
  private final int[] vertexHashes = new int[MutationApplier.BATCH_SIZE];

  private WireWriter buffer = new WireWriter();
  private int count;
  private int sizeBytes;

  /** Returns the output for one mutation. {@link #finishMutation} must follow. */
  WireWriter getOutput() {
    return buffer;
  }

  void finishMutation() {
    byte[] array = buffer.array();
    int rowFlag = array[sizeBytes] == MutationEncoder.SET_VERTEX ? Integer.MIN_VALUE : 0;
    vertexHashes[count++] = MutationEncoder.getVertexHash(array, sizeBytes) | rowFlag;
    sizeBytes = buffer.size();
  }

  boolean isFull() {
    return count == vertexHashes.length || sizeBytes >= MAX_BYTES;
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

  void applyTo(GraphStore store) {
    byte[] array = buffer.clear().array();
    int length = sizeBytes;
    count = 0;
    sizeBytes = 0;
    if (array.length > 2 * MAX_BYTES) {
      buffer = new WireWriter();
    }
    store.applyMutations(array, length);
  }
}
