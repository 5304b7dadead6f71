package io.raftgraph.engine.query.request;

import io.raftgraph.protocol.v1.EdgeCount;

/** The bounds of an element of a step's {@code neighbor_edges}, both inclusive. */
public record EdgeCountRange(long minCount, long maxCount) {
  public static EdgeCountRange of(EdgeCount condition) {
    return new EdgeCountRange(
        Integer.toUnsignedLong(condition.getMinCount()),
        condition.hasMaxCount() ? Integer.toUnsignedLong(condition.getMaxCount()) : Long.MAX_VALUE);
  }

  /** Returns the number of edges after which further ones do not change {@link #contains}. */
  public long getDecidingCount() {
    return maxCount == Long.MAX_VALUE ? minCount : maxCount + 1;
  }

  public boolean contains(long edgeCount) {
    return edgeCount >= minCount && edgeCount <= maxCount;
  }
}
