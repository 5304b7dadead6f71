package io.raftgraph.engine.retention;

import java.util.concurrent.TimeUnit;

/**
 * How long one replica's backfill has waited for free space. Time without a pause is subtracted and
 * resets nothing, because each checkpoint may free the space for a few more copies.
 */
final class BackfillPause {
  /** The free space during a longer gap between two samples is unknown. */
  private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private long lastSampleNs;
  private long durationNs;

  void recordSample(long nowNs, boolean isPaused) {
    long elapsedNs = Math.clamp(nowNs - lastSampleNs, 0, MAX_SAMPLE_INTERVAL_NS);
    lastSampleNs = nowNs;
    durationNs =
        Math.clamp(
            durationNs + (isPaused ? elapsedNs : -elapsedNs), 0, AutoSizeLimit.SHORTAGE_DELAY_NS);
  }

  boolean isLasting() {
    return durationNs == AutoSizeLimit.SHORTAGE_DELAY_NS;
  }
}
