package io.raftgraph.client;

/**
 * Whether one node's traversal index answers reads, and since when. The node's own reports decide.
 * A routing table can only add it, since a node that has just started lists no index node at all.
 * Owned by the client's loop.
 */
final class IndexReadiness {
  /** The time in which a JVM compiles the read path under a growing share of the reads. */
  static final long WARM_UP_MS = 10_000;

  /** The routing table may be this much older than a node's own report. */
  private static final long REPORT_VALIDITY_MS = 1000;

  private boolean isReady;
  private long reportEndMs = Long.MIN_VALUE;
  private long warmUpEndMs = Long.MIN_VALUE;

  IndexReadiness(boolean isReady) {
    this.isReady = isReady;
  }

  boolean isReady() {
    return isReady;
  }

  /** Records {@code BatchResponse.index_ready}. */
  void recordReport(boolean isReportedReady, long nowMs) {
    if (isReportedReady && !isReady) {
      beginWarmUp(nowMs);
    }
    isReady = isReportedReady;
    reportEndMs = nowMs + REPORT_VALIDITY_MS;
  }

  /** Records that a routing table lists the node as ready. */
  void recordListing(long nowMs) {
    if (!isReady && nowMs >= reportEndMs) {
      isReady = true;
      beginWarmUp(nowMs);
    }
  }

  void beginWarmUp(long nowMs) {
    warmUpEndMs = nowMs + WARM_UP_MS;
  }

  /** Returns the part of the warm-up that remains, from 0 to 1. */
  double getRemainingWarmUp(long nowMs) {
    return nowMs < warmUpEndMs ? (double) (warmUpEndMs - nowMs) / WARM_UP_MS : 0;
  }
}
