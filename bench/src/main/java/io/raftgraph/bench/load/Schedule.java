package io.raftgraph.bench.load;

import io.raftgraph.bench.check.Ticks;
import java.time.Duration;

/**
 * The intended send times of a run's operations, and the run's clock. During the warm-up the rate
 * rises linearly from 0. Thread-safe.
 */
public final class Schedule {
  public static final String REQUIREMENTS =
      "rate must be at least 1, duration from 1s to 5h, and their product at most 1 billion";

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long NANOS_PER_TICK = 1_000_000 / Ticks.PER_MS;
  private static final int MAX_OPERATIONS = 1_000_000_000;
  private static final Duration MAX_DURATION = Duration.ofHours(5);

  /** A part of the measured period in which the rate is {@code factor} times as high. */
  public record Burst(Duration start, Duration duration, double factor) {
    static final Burst NONE = new Burst(Duration.ZERO, Duration.ZERO, 1);

    public Duration getEnd() {
      return start.plus(duration);
    }
  }

  private final int rate;
  private final long warmUpNs;
  private final Duration duration;
  private final double warmUpCount;
  private final double burstFactor;

  // In operations of the measured period.
  private final double burstStart;
  private final double burstCount;

  private volatile long startNs;

  public Schedule(int rate, Duration warmUp, Duration duration) {
    this(rate, warmUp, duration, Burst.NONE);
  }

  /** {@code burst} must end within {@code duration}. */
  public Schedule(int rate, Duration warmUp, Duration duration, Burst burst) {
    if (!isValid((int) (rate * burst.factor), warmUp, duration)) {
      throw new IllegalArgumentException(REQUIREMENTS);
    }
    this.rate = rate;
    this.duration = duration;
    warmUpNs = warmUp.toNanos();
    warmUpCount = 0.5 * rate * warmUpNs / NANOS_PER_SECOND;
    burstFactor = burst.factor;
    burstStart = rate * (burst.start.toMillis() / 1e3);
    burstCount = burstFactor * rate * (burst.duration.toMillis() / 1e3);
  }

  /** Returns whether the arguments meet the {@link #REQUIREMENTS}. */
  public static boolean isValid(int rate, Duration warmUp, Duration duration) {
    Duration total = warmUp.plus(duration);
    return rate >= 1
        && !warmUp.isNegative()
        && duration.toSeconds() >= 1
        && total.compareTo(MAX_DURATION) <= 0
        && rate * total.toSeconds() <= MAX_OPERATIONS;
  }

  /** Begins the warm-up after {@code delay}. */
  public void startClock(Duration delay) {
    startNs = System.nanoTime() + delay.toNanos();
  }

  public int getRate() {
    return rate;
  }

  /** Returns the length of the measured period, which follows the warm-up. */
  public Duration getDuration() {
    return duration;
  }

  public int getOperationCount() {
    return (int) Math.ceil(warmUpCount) + getMeasuredCount();
  }

  /** Returns the number of operations after the warm-up. */
  public int getMeasuredCount() {
    return (int)
        (rate * duration.toMillis() / 1000 + (long) (burstCount - burstCount / burstFactor));
  }

  /** Returns the time at which {@code operation} is due, on the scale of {@link #getElapsedNs}. */
  public long getIntendedNs(int operation) {
    if (operation < warmUpCount) {
      return (long) (warmUpNs * Math.sqrt(operation / warmUpCount));
    }
    double measuredCount = operation - warmUpCount;
    double countInBurst = Math.clamp(measuredCount - burstStart, 0, burstCount);
    return warmUpNs
        + (long)
            ((measuredCount - countInBurst + countInBurst / burstFactor) * NANOS_PER_SECOND / rate);
  }

  /** Returns the time since the start of the warm-up. */
  public long getElapsedNs() {
    return System.nanoTime() - startNs;
  }

  /** Returns the time since the start of the measured period; negative before it. */
  public Duration getMeasuredTime() {
    return Duration.ofNanos(getElapsedNs() - warmUpNs);
  }

  /**
   * Returns the second of the measured period that contains {@code elapsedNs}; negative before it.
   */
  public int getSecond(long elapsedNs) {
    return (int) Math.floorDiv(elapsedNs - warmUpNs, NANOS_PER_SECOND);
  }

  /** Converts a time to the positive ticks of 10 microseconds that the checker stores. */
  public static int toTick(long elapsedNs) {
    return 1 + (int) (Math.max(0, elapsedNs) / NANOS_PER_TICK);
  }
}
