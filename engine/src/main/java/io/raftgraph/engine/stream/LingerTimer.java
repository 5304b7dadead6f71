package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.concurrent.TimeUnit;

/**
 * Delays the next fetch of a subscription that has caught up. A message costs as much as hundreds
 * of changes in it, so the delay grows with the loop's subscriptions and with its CPU utilization.
 */
final class LingerTimer {
  private static final int SUBSCRIPTIONS_PER_INTERVAL = 40;
  private static final int MAX_INTERVAL_COUNT = 15;

  /** The delay is one interval up to this utilization, and grows by one per step above it. */
  private static final double LOW_UTILIZATION = 0.45;

  /** Below this utilization, CPU is cheaper than delay, and the interval shrinks. */
  private static final double LIGHT_UTILIZATION = 0.3;

  private static final int LIGHT_LOAD_DIVISOR = 10;
  private static final double UTILIZATION_STEP = 0.05;
  private static final int MAX_BUSY_INTERVAL_COUNT = 8;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EngineLoop loop;
  private final long intervalNs;
  private final boolean isAdaptive;
  private long sampleTimeNs;
  private long sampleCpuTimeNs;
  private int busyIntervalCount = 1;
  private boolean isLightlyLoaded;

  LingerTimer(EngineLoop loop) {
    this.loop = loop;
    this.intervalNs = Math.max(1, loop.getSettings().get(StreamSettings.LINGER).toNanos());
    this.isAdaptive = loop.getSettings().get(StreamSettings.ADAPTIVE_LINGER);
  }

  /** Runs {@code task} at a multiple of the interval, so that subscriptions share wake-ups. */
  void scheduleTask(int subscriptionCount, Runnable task) {
    if (isAdaptive && loop.getNowNs() - sampleTimeNs >= SAMPLE_INTERVAL_NS) {
      sampleUtilization();
    }
    int intervalCount =
        Math.clamp(
            subscriptionCount / SUBSCRIPTIONS_PER_INTERVAL, busyIntervalCount, MAX_INTERVAL_COUNT);
    long intervalNs =
        isLightlyLoaded ? Math.max(1, this.intervalNs / LIGHT_LOAD_DIVISOR) : this.intervalNs;
    // The jitter separates subscriptions that started together, whose sends would stall the loop.
    intervalCount -= loop.getRandom().nextInt(intervalCount / 3 + 1);
    loop.schedule(
        Math.min(
            intervalCount * intervalNs - loop.getNowNs() % intervalNs,
            Subscription.HEARTBEAT_INTERVAL_NS),
        task);
  }

  private void sampleUtilization() {
    long cpuTimeNs = loop.getNode().getPlatform().getThreadCpuTimeNs();
    double utilization = (double) (cpuTimeNs - sampleCpuTimeNs) / (loop.getNowNs() - sampleTimeNs);
    busyIntervalCount =
        Math.clamp(
            1 + (long) ((utilization - LOW_UTILIZATION) / UTILIZATION_STEP),
            1,
            MAX_BUSY_INTERVAL_COUNT);
    isLightlyLoaded = utilization < LIGHT_UTILIZATION;
    sampleTimeNs = loop.getNowNs();
    sampleCpuTimeNs = cpuTimeNs;
  }
}
