package io.raftgraph.engine.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Decides from its peers' reports whether this node is slow. A node that has shed its load looks
 * fast, so it recovers only after a delay, which quadruples each time that it soon is slow again.
 */
final class SlownessDetector {
  private static final double SLOW_RATIO = 1.7;
  private static final double HEALTHY_RATIO = 1.3;
  private static final long MIN_RECOVERY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RECOVERY_DELAY_NS = TimeUnit.SECONDS.toNanos(16);

  /** For how long a peer's slow period counts in {@link #computeTolerance}. */
  static final long PEER_MEMORY_NS = TimeUnit.MINUTES.toNanos(1);

  private static final int MAX_EXCEPTIONAL_PEER_COUNT = 2;
  private static final double TOLERANCE_PER_PEER = 0.4;

  /** Keeps each threshold below the highest ratio that {@link PeerRecord} can measure. */
  private static final double MAX_TOLERANCE = 1.3;

  private boolean isSlow;
  private long recoveryDelayNs;

  /** When the node recovers, or last did. */
  private long recoveryTimeNs = PeerRecord.NEVER;

  /**
   * Returns by how much the ratios for slowness rise after {@code slowPeerCount} peers were slow.
   * If contention visits all nodes in turn, no node is a better leader, and each move only costs.
   */
  static double computeTolerance(long slowPeerCount) {
    return Math.clamp(
        TOLERANCE_PER_PEER * (slowPeerCount - MAX_EXCEPTIONAL_PEER_COUNT), 0, MAX_TOLERANCE);
  }

  /**
   * Returns whether the node is slow, given the {@link PeerRecord#computeRatio ratio} that most
   * peers report. A node that {@code isCold} is slow whenever its catch-up fills its CPUs, which is
   * no relapse.
   */
  boolean addReport(long nowNs, double ratio, double tolerance, boolean isCold) {
    if (!isSlow && ratio >= SLOW_RATIO + tolerance) {
      isSlow = true;
      recoveryDelayNs =
          !isCold && nowNs - recoveryTimeNs < MAX_RECOVERY_DELAY_NS
              ? Math.min(4 * recoveryDelayNs, MAX_RECOVERY_DELAY_NS)
              : MIN_RECOVERY_DELAY_NS;
    }
    if (isSlow && ratio > HEALTHY_RATIO) {
      recoveryTimeNs = nowNs + recoveryDelayNs;
    }
    isSlow &= nowNs < recoveryTimeNs;
    return isSlow;
  }
}
