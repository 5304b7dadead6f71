package io.raftgraph.bench.workload;

/**
 * A Zipf distribution over the ranks 0 to {@code size - 1}, from the density x^-s on [0.5, size +
 * 0.5]. Results are the same on every JVM.
 */
public final class Zipf {
  private final int size;
  private final int quantileExponent;
  private final double lowerBound;
  private final double range;

  /** Requires 1 / (1 - {@code exponent}) to be an integer, which makes the quantile a power. */
  public Zipf(int size, double exponent) {
    this.size = size;
    quantileExponent = (int) Math.round(1 / (1 - exponent));
    lowerBound = integrate(0);
    range = integrate(size) - lowerBound;
  }

  /** Returns the probability of the ranks below {@code rank}. */
  double getCumulativeProbability(int rank) {
    return (integrate(rank) - lowerBound) / range;
  }

  /** Maps {@code uniform} in [0, 1) to a rank. */
  public int getRank(double uniform) {
    double base = lowerBound + uniform * range;
    double power = 1;
    for (int bits = quantileExponent; bits != 0; bits >>= 1) {
      if ((bits & 1) != 0) {
        power *= base;
      }
      base *= base;
    }
    return Math.clamp((long) (power - 0.5), 0, size - 1);
  }

  private double integrate(int rank) {
    return StrictMath.pow(rank + 0.5, 1.0 / quantileExponent);
  }
}
