package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.runtime.EngineLoop;

/**
 * Spaces the expiry slices of all shards that one loop leads. The rate belongs to the loop, so that
 * expiry takes the same share of a core in a cluster of any size.
 */
final class ExpiryPacer {
  private final EngineLoop loop;
  private final double intervalPerEdgeNs;
  private long nextSliceNs = Long.MIN_VALUE;

  ExpiryPacer(EngineLoop loop) {
    this.loop = loop;
    intervalPerEdgeNs = 1e9 / loop.getSettings().get(EdgeExpiry.LOOP_RATE);
  }

  /** Charges {@code edgeCount} deletes, and returns when the caller may run its next slice. */
  long reserveSlice(int edgeCount) {
    nextSliceNs = Math.max(nextSliceNs, loop.getNowNs()) + (long) (edgeCount * intervalPerEdgeNs);
    return nextSliceNs;
  }
}
