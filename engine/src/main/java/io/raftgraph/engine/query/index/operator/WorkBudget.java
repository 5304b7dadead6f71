package io.raftgraph.engine.query.index.operator;

/**
 * Bounds the work of one read on the index, which never yields its loop. A read that exceeds it
 * goes to the shards, which slice it. Costs are in units of reading one edge of an open list.
 */
public final class WorkBudget {
  /** Finding a list, a row or a key, which usually misses the processor's cache. */
  static final int LOOKUP_COST = 6;

  private static final int RESPONSE_BYTES_PER_COST_UNIT = 32;

  private long remainingCost;
  private long maxExaminedEdgeCount;
  private long examinedEdgeCount;

  void reset(long maxCost, long newMaxExaminedEdgeCount) {
    remainingCost = maxCost;
    maxExaminedEdgeCount = newMaxExaminedEdgeCount;
    examinedEdgeCount = 0;
  }

  public long getRemainingCost() {
    return remainingCost;
  }

  public void addCost(long cost) {
    remainingCost -= cost;
    if (remainingCost < 0) {
      throw new FallbackException(FallbackReason.TOO_LARGE);
    }
  }

  /** Adds the cost of encoding {@code byteCount} bytes, which also bounds the read's memory. */
  public void addBytes(long byteCount) {
    addCost(1 + byteCount / RESPONSE_BYTES_PER_COST_UNIT);
  }

  /** Adds to {@code edges_examined}, which counts as on the shards, whatever the cost is here. */
  public void addExaminedEdges(long count) {
    examinedEdgeCount += count;
    if (examinedEdgeCount > maxExaminedEdgeCount) {
      throw new FallbackException(FallbackReason.TOO_LARGE);
    }
  }

  public long getExaminedEdgeCount() {
    return examinedEdgeCount;
  }
}
