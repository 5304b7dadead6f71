package io.raftgraph.engine.runtime;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The suspensions of this machine, which stop the monotonic clock. Each shows as a forward step of
 * the wall clock against that clock. A step of the wall clock alone looks the same, so the results
 * are only for upper bounds on an age. Owned by one loop. See journal/suspended-machines.md.
 */
public final class Suspensions {
  /** Exceeds the resolution of the wall clock. */
  private static final long MIN_STEP_MS = 50;

  private static final int MAX_STEP_COUNT = 64;

  /** Keeps the sum of all durations from overflowing. */
  private static final long MAX_DURATION_NS = TimeUnit.DAYS.toNanos(365);

  private static final long NS_PER_MS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Platform platform;

  /** The duration of each suspension, by the monotonic time at which this loop noticed its end. */
  private final NavigableMap<Long, Long> durationsNs = new TreeMap<>();

  /** At least the wall time minus the monotonic time at the last sample. */
  private long offsetMs = Long.MAX_VALUE / 2;

  Suspensions(Platform platform) {
    this.platform = platform;
  }

  /** Records a sample of the clocks. {@code wallTimeMs} was read after {@code nowNs}. */
  void recordSample(long nowNs, long wallTimeMs) {
    long previousOffsetMs = offsetMs;
    offsetMs = wallTimeMs - nowNs / NS_PER_MS;
    if (offsetMs - previousOffsetMs < MIN_STEP_MS) {
      return;
    }
    // The thread may have been preempted between the two clocks.
    long stepMs = wallTimeMs - platform.getMonotonicTimeNs() / NS_PER_MS - previousOffsetMs;
    if (stepMs >= MIN_STEP_MS) {
      addDuration(nowNs, TimeUnit.MILLISECONDS.toNanos(offsetMs - previousOffsetMs + 1));
      if (durationsNs.size() > MAX_STEP_COUNT) {
        long oldestDurationNs = durationsNs.pollFirstEntry().getValue();
        addDuration(durationsNs.firstKey(), oldestDurationNs);
      }
    }
  }

  private void addDuration(long timeNs, long durationNs) {
    durationsNs.merge(
        timeNs,
        Math.min(durationNs, MAX_DURATION_NS),
        (first, second) -> Math.min(first + second, MAX_DURATION_NS));
  }

  /**
   * Returns {@code ageMs}, which the monotonic clock has measured up to {@code nowNs}, plus the
   * suspensions within it. Keeps {@link Long#MAX_VALUE}.
   */
  public long addToAgeMs(long ageMs, long nowNs) {
    long startNs = nowNs - TimeUnit.MILLISECONDS.toNanos(ageMs);
    if (ageMs == Long.MAX_VALUE || durationsNs.isEmpty() || startNs > durationsNs.lastKey()) {
      return ageMs;
    }
    return ageMs
        + durationsNs.tailMap(startNs).values().stream().mapToLong(Long::longValue).sum()
            / NS_PER_MS;
  }

  /** Returns the monotonic time after the last suspension of {@code minDurationNs}, or 0. */
  public long getResumeTimeNs(long minDurationNs) {
    if (!durationsNs.isEmpty()) {
      for (Map.Entry<Long, Long> step : durationsNs.descendingMap().entrySet()) {
        if (step.getValue() >= minDurationNs) {
          return step.getKey();
        }
      }
    }
    return 0;
  }
}
