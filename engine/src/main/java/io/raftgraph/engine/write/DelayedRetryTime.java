package io.raftgraph.engine.write;

import io.raftgraph.engine.clock.ClusterClock;
import java.util.ArrayDeque;

/**
 * Retry time as this process saw it a fixed delay ago by the monotonic clock. Subtracting the delay
 * from the present time would instead age all running requests at a forward step. Owned by one
 * loop.
 */
final class DelayedRetryTime {
  private record Sample(long monotonicTimeMs, long retryTimeMs) {}

  private final ClusterClock clock;
  private final long delayMs;

  /** The samples that are younger than the delay, oldest first. */
  private final ArrayDeque<Sample> recentSamples = new ArrayDeque<>();

  /** The newest other sample, or the first one. */
  private Sample base = new Sample(0, 0);

  DelayedRetryTime(ClusterClock clock, long delayMs) {
    this.clock = clock;
    this.delayMs = delayMs;
  }

  /** Must be called periodically. */
  void addSample() {
    Sample sample = new Sample(clock.getMonotonicTimeMs(), clock.getSynchronizedTimeMs());
    if (base.retryTimeMs == 0) {
      base = sample;
    } else if (sample.retryTimeMs != 0) {
      recentSamples.add(sample);
    }
    while (!recentSamples.isEmpty()
        && recentSamples.peek().monotonicTimeMs <= sample.monotonicTimeMs - delayMs) {
      base = recentSamples.remove();
    }
  }

  /** Returns 0 until the node knows retry time. */
  long getTimeMs() {
    long delayedMs = clock.getMonotonicTimeMs() - delayMs;
    Sample next = recentSamples.peek();
    if (base.retryTimeMs == 0 || (next != null && next.monotonicTimeMs <= delayedMs)) {
      addSample();
      next = recentSamples.peek();
    }
    long timeMs = base.retryTimeMs + delayedMs - base.monotonicTimeMs;
    // Retry time may have run slower than the monotonic clock.
    long limitMs = next == null ? clock.getRetryTimeMs() : next.retryTimeMs;
    return base.retryTimeMs == 0 ? 0 : Math.min(timeMs, limitMs);
  }
}
