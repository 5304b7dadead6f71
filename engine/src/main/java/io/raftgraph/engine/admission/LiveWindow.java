package io.raftgraph.engine.admission;

/**
 * The number of live requests that may be active on one loop. Confined to that loop.
 *
 * <p>It shrinks only while the loop's own CPU is saturated, and grows whenever the loop has time to
 * spare. So no wait for a peer or a disk can reduce it. See journal/admission.md.
 */
final class LiveWindow {
  /** Keeps a share for the loop's own clients, whatever else saturates it. */
  static final int MIN_SIZE = 32;

  /** A shorter run of periods above the target is a burst, which needs the whole window. */
  static final int MIN_OVERLOAD_PERIOD_COUNT = 4;

  /** The share of the target delay that retries may cause outside their turn. */
  private static final double RETRY_DELAY_SHARE = 1.0 / 3;

  private final double targetDelayNs;
  private final int maxSize;
  private final AdaptiveLimit limit;
  private final AdaptiveLimit retryLimit;
  private int latePeriodCount;
  private int peakActiveCount;

  LiveWindow(long targetDelayNs, int maxSize) {
    this.targetDelayNs = Math.max(1, targetDelayNs);
    this.maxSize = maxSize;
    limit = new AdaptiveLimit(MIN_SIZE, maxSize);
    retryLimit = new AdaptiveLimit(MIN_SIZE / 2.0, maxSize);
  }

  int getSize() {
    return (int) limit.getValue();
  }

  int getMaxSize() {
    return maxSize;
  }

  /** Outside its turn, a retry starts only while fewer requests than this are active. */
  int getRetrySize() {
    return (int) retryLimit.getValue();
  }

  boolean isReduced() {
    return getSize() < maxSize;
  }

  void recordActiveCount(int activeCount) {
    peakActiveCount = Math.max(peakActiveCount, activeCount);
  }

  /**
   * Adjusts the window to one period.
   *
   * @param saturatedDelayNs the delay of the loop, or 0 if it had time to spare
   */
  void endPeriod(long saturatedDelayNs) {
    double loadRatio = saturatedDelayNs / targetDelayNs;
    retryLimit.update(loadRatio / RETRY_DELAY_SHARE);
    retryLimit.setValue(Math.min(retryLimit.getValue(), 1.25 * peakActiveCount + MIN_SIZE));
    latePeriodCount = loadRatio > 1 ? latePeriodCount + 1 : 0;
    if (latePeriodCount >= (isReduced() ? 1 : MIN_OVERLOAD_PERIOD_COUNT)) {
      // The unused part of the window causes no delay, so its reduction would change nothing.
      limit.setValue(Math.min(limit.getValue(), peakActiveCount));
      limit.update(loadRatio);
    } else if (latePeriodCount == 0) {
      limit.update(loadRatio);
    }
    peakActiveCount = 0;
  }
}
