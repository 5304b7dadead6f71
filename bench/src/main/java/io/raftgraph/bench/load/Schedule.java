package io.raftgraph.bench.load;

import java.time.Duration;

/**
 * The intended send times of a run's operations, and the run's clock. During the warm-up the rate
 * rises linearly from 0. Thread-safe.
 */
public final class Schedule {
  public static final String REQUIREMENTS =
      "rate must be at least 1, duration from 1s to 5h, and their product at most 1 billion";

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long NANOS_PER_TICK = 10_000;
  private static final int MAX_OPERATIONS = 1_000_000_000;
  private static final Duration MAX_DURATION = Duration.ofHours(5);

  private final int rate;
  private final long warmUpNs;
  private final Duration duration;
  private final double warmUpCount;
  private volatile long startNs;

  public Schedule(int rate, Duration warmUp, Duration duration) {
    if (!isValid(rate, warmUp, duration)) {
      throw new IllegalArgumentException(REQUIREMENTS);
    }
    this.rate = rate;
    this.duration = duration;
    warmUpNs = warmUp.toNanos();
    warmUpCount = 0.5 * rate * warmUpNs / NANOS_PER_SECOND;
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
    return (int) Math.ceil(warmUpCount) + (int) (rate * duration.toMillis() / 1000);
  }

  /** Returns the time at which {@code operation} is due, on the scale of {@link #getElapsedNs}. */
  public long getIntendedNs(int operation) {
    return operation < warmUpCount
        ? (long) (warmUpNs * Math.sqrt(operation / warmUpCount))
        : warmUpNs + (long) ((operation - warmUpCount) * NANOS_PER_SECOND / rate);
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
