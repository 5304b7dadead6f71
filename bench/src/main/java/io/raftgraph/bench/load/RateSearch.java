package io.raftgraph.bench.load;

import java.io.IOException;

/** Finds the highest rate that passes a trial, by doubling or halving and then bisection. */
public final class RateSearch {
  public static final int MIN_RATE = 50;
  private static final double TOLERANCE = 1.1;

  /** One measurement at a fixed rate. */
  public interface Trial {
    boolean passesAt(int rate) throws InterruptedException, IOException;
  }

  private RateSearch() {}

  /**
   * Returns a passing rate within 10% of one that failed twice, or 0 if none down to {@link
   * #MIN_RATE} passes.
   */
  public static int findMaxRate(int initialRate, Trial trial)
      throws InterruptedException, IOException {
    return findMaxRate(initialRate, 2, trial);
  }

  /**
   * Like {@link #findMaxRate(int, Trial)}, but multiplies or divides the rate by {@code stepFactor}
   * until one rate has passed and one has failed.
   */
  public static int findMaxRate(int initialRate, double stepFactor, Trial trial)
      throws InterruptedException, IOException {
    if (stepFactor < TOLERANCE) {
      throw new IllegalArgumentException(
          "stepFactor must be at least " + TOLERANCE + ", but is " + stepFactor);
    }
    int passingRate = 0;
    int failingRate = Integer.MAX_VALUE;
    int rate = initialRate;
    while (rate >= MIN_RATE && failingRate > passingRate * TOLERANCE) {
      // One pause of the machine fails a short trial, and would cap the rest of the search.
      boolean passedAtOnce = trial.passesAt(rate);
      if (passedAtOnce || trial.passesAt(rate)) {
        passingRate = rate;
      } else {
        failingRate = rate;
      }
      if (passingRate == 0) {
        rate = (int) (rate / stepFactor);
      } else {
        rate =
            failingRate == Integer.MAX_VALUE
                ? (int) (rate * stepFactor)
                : (int) Math.sqrt((double) passingRate * failingRate);
      }
    }
    return passingRate;
  }
}
