package io.raftgraph.engine.clock;

import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * How long the cluster has run. A node that starts with too low a value steps forward when it
 * learns of a higher one. Thread-safe.
 */
public final class UptimeClock {
  /**
   * Smaller steps correct the drift of the monotonic clock, and would fill {@link #stepsByTime}.
   */
  private static final long MIN_RECORDED_STEP_MS = 50;

  private final ForwardClock clock;
  private final long startTimeMs;

  /** The size of each forward step of this process, by the uptime before it. */
  private final TreeMap<Long, Long> stepsByTime = new TreeMap<>();

  UptimeClock(LongSupplier monotonicClockMs, long startTimeMs) {
    clock = new ForwardClock(monotonicClockMs, 100, startTimeMs);
    this.startTimeMs = startTimeMs;
  }

  public long getTimeMs() {
    return clock.getTimeMs();
  }

  /** Has no effect if {@code timeMs} has passed. */
  public synchronized void advanceTo(long timeMs) {
    long nowMs = clock.getTimeMs();
    if (timeMs - nowMs >= MIN_RECORDED_STEP_MS) {
      stepsByTime.put(nowMs, timeMs - nowMs);
    }
    clock.advanceTo(timeMs);
  }

  /**
   * Returns the time since the uptime {@code timeMs}. If that is not before the start of this
   * process, the later steps do not count, because no time passed during them.
   */
  public synchronized long getAgeMs(long timeMs) {
    long steppedMs =
        timeMs < startTimeMs
            ? 0
            : stepsByTime.tailMap(timeMs).values().stream().mapToLong(Long::longValue).sum();
    return clock.getTimeMs() - timeMs - steppedMs;
  }
}
