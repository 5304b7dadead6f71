package io.raftgraph.engine.stream.subscription;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.StreamSettings;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two messages of a call that has caught up. A message costs as much
 * as hundreds of changes in it, so the time grows with the loop's subscriptions and with its CPU
 * utilization.
 */
final class LingerPolicy {
  /** The interval is between {@code stream.linger} divided and multiplied by this. */
  private static final double MAX_FACTOR = 10;

  /** On a busy node, the packets of streams delay those of requests. */
  private static final double MIN_BUSY_FACTOR = 3;

  /** Keeps heartbeats at most a second apart. */
  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The count at which the factor is 1. The factor grows with the square of the count. */
  private static final double NOMINAL_SUBSCRIPTION_COUNT = 128;

  /** The utilization at which the factor is 1. */
  private static final double NOMINAL_UTILIZATION = 0.6;

  /** The change of utilization that multiplies the factor by {@link #MAX_FACTOR}. */
  private static final double UTILIZATION_STEP = 0.15;

  private final EngineLoop loop;
  private final long nominalIntervalNs;
  private final boolean isAdaptive;

  LingerPolicy(EngineLoop loop) {
    this.loop = loop;
    this.nominalIntervalNs = loop.getSettings().get(StreamSettings.LINGER).toNanos();
    this.isAdaptive = loop.getSettings().get(StreamSettings.ADAPTIVE_LINGER);
  }

  long getIntervalNs(int subscriptionCount) {
    double factor = isAdaptive ? computeFactor(subscriptionCount) : 1;
    return Math.clamp((long) (factor * nominalIntervalNs), 1, MAX_INTERVAL_NS);
  }

  private double computeFactor(int subscriptionCount) {
    double utilization = loop.getNode().getPlatform().getUtilization();
    double utilizationFactor =
        Math.pow(MAX_FACTOR, (utilization - NOMINAL_UTILIZATION) / UTILIZATION_STEP);
    double countRatio = subscriptionCount / NOMINAL_SUBSCRIPTION_COUNT;
    double minFactor = loop.getNode().getPlatform().isBusy() ? MIN_BUSY_FACTOR : 1 / MAX_FACTOR;
    return Math.clamp(Math.max(countRatio * countRatio, utilizationFactor), minFactor, MAX_FACTOR);
  }
}
