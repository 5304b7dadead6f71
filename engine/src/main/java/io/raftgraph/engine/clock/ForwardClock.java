package io.raftgraph.engine.clock;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A time that advances with the monotonic clock and can only be set forward. Thread-safe. */
final class ForwardClock {
  private final LongSupplier monotonicClockMs;
  private final int ratePercent;
  private final AtomicLong offsetMs;

  ForwardClock(LongSupplier monotonicClockMs, int ratePercent, long startTimeMs) {
    this.monotonicClockMs = monotonicClockMs;
    this.ratePercent = ratePercent;
    offsetMs = new AtomicLong(startTimeMs - readScaledTimeMs());
  }

  long getTimeMs() {
    return readScaledTimeMs() + offsetMs.get();
  }

  /** Has no effect if {@code timeMs} has passed. */
  void advanceTo(long timeMs) {
    if (timeMs > getTimeMs()) {
      offsetMs.accumulateAndGet(timeMs - readScaledTimeMs(), Math::max);
    }
  }

  private long readScaledTimeMs() {
    return monotonicClockMs.getAsLong() * ratePercent / 100;
  }
}
