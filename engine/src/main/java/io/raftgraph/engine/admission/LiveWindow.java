package io.raftgraph.engine.admission;

import io.raftgraph.engine.runtime.ClusterLoad;
import java.util.concurrent.TimeUnit;

/**
 * The number of live requests that may be active on each loop of a node. Thread-safe.
 *
 * <p>The loops share it, because reads move to the loop with the most spare time. A loop that shed
 * alone would attract and refuse them all, while the others admitted every write.
 */
final class LiveWindow {
  /** For how long one sign of an overload orders the requests by rank. */
  static final long SHEDDING_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With a shorter delay of saturated loops, a smaller window would not lower the latency. */
  private static final double MIN_CONGESTED_DELAY_NS = 1_500_000;

  /** Keeps the pipeline of a write full, whatever else delays the loops. */
  private static final int MIN_SIZE = 24;

  /** A shorter run of periods above the target is a burst, which needs the whole window. */
  private static final int MIN_OVERLOAD_PERIOD_COUNT = 6;

  /**
   * The share of the target latency that applies while {@link Throughput#isExpendable}, and that
   * deferred requests may cause outside their turn.
   */
  private static final double STRICT_LATENCY_SHARE = 0.5;

  /** Caps each sample, so that a few large or stalled requests change little. */
  private static final int MAX_SAMPLE_RATIO = 3;

  private final long targetLatencyNs;
  private final int maxSize;
  private final AdaptiveLimit limit;
  private final AdaptiveLimit spareLimit;
  private final Throughput throughput = new Throughput();
  private LiveSamples samples = new LiveSamples();
  private long period;
  private int latePeriodCount;
  private volatile int size;
  private volatile int spareSize;
  private volatile long overloadEndNs;

  LiveWindow(long targetLatencyNs, int maxSize) {
    this.targetLatencyNs = Math.max(1, targetLatencyNs);
    this.maxSize = maxSize;
    limit = new AdaptiveLimit(MIN_SIZE, maxSize);
    spareLimit = new AdaptiveLimit(MIN_SIZE / 2.0, maxSize);
    size = maxSize;
    spareSize = maxSize;
  }

  int getSize() {
    return size;
  }

  int getMaxSize() {
    return maxSize;
  }

  /** Outside its turn, a deferred request starts only while fewer requests than this are active. */
  int getSpareSize() {
    return spareSize;
  }

  long getMaxSampleNs() {
    return MAX_SAMPLE_RATIO * targetLatencyNs;
  }

  /** Returns whether the window is reduced, and holds live requests back. */
  boolean isOverloaded(long nowNs) {
    return nowNs < overloadEndNs && size < maxSize;
  }

  /**
   * Adds one period of one loop. The first call of each period adjusts the window.
   *
   * @param hasBacklog whether live requests of that loop had to wait for a slot
   */
  synchronized void addPeriod(
      long nowNs,
      LiveSamples loopSamples,
      boolean hasBacklog,
      long saturatedDelayNs,
      boolean arePeersOverloaded) {
    samples.addSamples(loopSamples);
    if (hasBacklog && size < maxSize) {
      overloadEndNs = nowNs + SHEDDING_MEMORY_NS;
    }
    if (nowNs / ClusterLoad.PERIOD_NS > period) {
      period = nowNs / ClusterLoad.PERIOD_NS;
      adjustLimits(nowNs, saturatedDelayNs / MIN_CONGESTED_DELAY_NS, arePeersOverloaded);
      samples = new LiveSamples();
      size = (int) limit.getValue();
      spareSize = (int) spareLimit.getValue();
    }
  }

  /**
   * Either signal alone would mislead: a distant replica or a large read makes requests slow on
   * idle loops, and requests of few hops are fast on busy ones.
   */
  private void adjustLimits(long nowNs, double delayRatio, boolean arePeersOverloaded) {
    double latencyRatio = (double) samples.getLatencyNs() / targetLatencyNs;
    double strictLatencyRatio = latencyRatio / STRICT_LATENCY_SHARE;
    throughput.addPeriod(samples.arrivalCount, samples.readCount + samples.writeCount);
    // A node that is strict alone would shed for all the others.
    boolean isStrict = size < maxSize && arePeersOverloaded && throughput.isExpendable();
    double loadRatio = Math.min(delayRatio, isStrict ? strictLatencyRatio : latencyRatio);
    spareLimit.update(Math.min(delayRatio, strictLatencyRatio));
    spareLimit.setValue(Math.min(spareLimit.getValue(), 2.0 * samples.peakActiveCount + MIN_SIZE));
    latePeriodCount = loadRatio > 1 ? latePeriodCount + 1 : 0;
    if (latePeriodCount >= (isOverloaded(nowNs) ? 1 : MIN_OVERLOAD_PERIOD_COUNT)) {
      // The unused part of the window causes no delay, so its reduction would change nothing.
      limit.setValue(Math.min(limit.getValue(), samples.peakActiveCount));
      limit.update(loadRatio);
      // If even the least window misses the target, as on a cold JVM, only throughput is left to
      // lose.
      limit.setValue(Math.max(limit.getValue(), MIN_SIZE * strictLatencyRatio));
      overloadEndNs = nowNs + SHEDDING_MEMORY_NS;
    } else if (latePeriodCount == 0) {
      limit.update(loadRatio);
    }
  }
}
