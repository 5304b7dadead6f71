package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;

/** Keeps the first {@code limit} of the offered edges in edge order, and one more. Reusable. */
final class EdgeSelection {
  private final Keys keys;
  private final VertexLabel neighborLabel;
  private final int limit;
  final long[] timestampsMs;
  final int[] neighbors;
  final int[] edgeIds;
  private long fromMs;
  private int size;

  EdgeSelection(Keys keys, VertexLabel neighborLabel, int limit) {
    this.keys = keys;
    this.neighborLabel = neighborLabel;
    this.limit = limit;
    timestampsMs = new long[limit + 1];
    neighbors = new int[limit + 1];
    edgeIds = new int[limit + 1];
  }

  void reset(long fromMs) {
    this.fromMs = fromMs;
    size = 0;
  }

  int getCount() {
    return Math.min(size, limit);
  }

  boolean isTruncated() {
    return size > limit;
  }

  /** Returns the timestamp below which an offered edge has no effect. */
  long getMinTimestampMs() {
    return isTruncated() ? timestampsMs[limit] : fromMs;
  }

  /** Includes the edge beyond the limit. Returns {@link Long#MAX_VALUE} without edges. */
  long getOldestTimestampMs() {
    return size == 0 ? Long.MAX_VALUE : timestampsMs[size - 1];
  }

  /** Hashes the selected outgoing payment at {@code index} with its properties. */
  long hashPayment(EdgeLabel label, int source, int index) {
    return Digests.hashPayment(
        keys,
        new GeneratedEdge(label, source, neighbors[index], edgeIds[index], timestampsMs[index]));
  }

  void offerEdge(long timestampMs, int neighbor, int edgeId) {
    if (timestampMs < fromMs
        || (isTruncated() && !sortsBefore(timestampMs, neighbor, edgeId, limit))) {
      return;
    }
    int index = isTruncated() ? limit : size++;
    for (; index > 0 && sortsBefore(timestampMs, neighbor, edgeId, index - 1); index--) {
      timestampsMs[index] = timestampsMs[index - 1];
      neighbors[index] = neighbors[index - 1];
      edgeIds[index] = edgeIds[index - 1];
    }
    timestampsMs[index] = timestampMs;
    neighbors[index] = neighbor;
    edgeIds[index] = edgeId;
  }

  private boolean sortsBefore(long timestampMs, int neighbor, int edgeId, int index) {
    if (timestampMs != timestampsMs[index]) {
      return timestampMs > timestampsMs[index];
    }
    return neighbor != neighbors[index]
        ? Long.compareUnsigned(
                keys.getVertexKey(neighborLabel, neighbor),
                keys.getVertexKey(neighborLabel, neighbors[index]))
            < 0
        : Long.compareUnsigned(keys.getEdgeKey(edgeId), keys.getEdgeKey(edgeIds[index])) < 0;
  }
}
