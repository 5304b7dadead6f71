package io.raftgraph.engine.clock;

/**
 * A peer's clocks. Each offset is a time minus the local monotonic time at which it was received,
 * so it is too low by at most {@code roundTripMs}.
 *
 * @param isEstablished whether {@code clusterOffsetMs} is an established cluster time
 */
record ClockSample(
    long receiptMs,
    long roundTripMs,
    long wallOffsetMs,
    boolean isEstablished,
    long clusterOffsetMs,
    long expiryOffsetMs,
    long deletionLimitOffsetMs) {
  /** Returns the possible offset of the peer's wall clock that is nearest to {@code offsetMs}. */
  long getWallOffsetNear(long offsetMs) {
    return Math.clamp(offsetMs, wallOffsetMs, wallOffsetMs + roundTripMs);
  }

  /** Returns the possible offset of the peer's cluster time that is nearest to {@code offsetMs}. */
  long getClusterOffsetNear(long offsetMs) {
    return Math.clamp(offsetMs, clusterOffsetMs, clusterOffsetMs + roundTripMs);
  }
}
