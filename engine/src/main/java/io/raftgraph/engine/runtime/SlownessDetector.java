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

  private boolean isSlow;
  private long recoveryDelayNs;

  /** When the node recovers, or last did. */
  private long recoveryTimeNs = PeerRecord.NEVER;

  /**
   * Returns whether the node is slow, given the {@link PeerRecord#computeRatio ratio} that most
   * peers report.
   */
  boolean addReport(long nowNs, double ratio) {
    if (!isSlow && ratio >= SLOW_RATIO) {
      isSlow = true;
      recoveryDelayNs =
          nowNs - recoveryTimeNs < MAX_RECOVERY_DELAY_NS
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
