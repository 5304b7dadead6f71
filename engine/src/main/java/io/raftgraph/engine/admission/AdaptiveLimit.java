package io.raftgraph.engine.admission;

/**
 * A limit that keeps a delay at its target, like the congestion window of a delay-based transport.
 * Each update changes it in proportion to the error. A constant increment is added, so limits that
 * see slightly different delays settle at similar values, instead of one displacing the other. Not
 * thread-safe.
 */
public final class AdaptiveLimit {
  /** The largest relative change of one update. A higher gain oscillates with the peers' lag. */
  private static final double GAIN = 0.25;

  /** The constant increment, as a share of the minimum. */
  private static final double INCREMENT_SHARE = 1.0 / 16;

  private final double minValue;
  private final double maxValue;
  private double value;

  /** The limit starts at {@code maxValue}. */
  public AdaptiveLimit(double minValue, double maxValue) {
    this.minValue = Math.min(minValue, maxValue);
    this.maxValue = maxValue;
    this.value = maxValue;
  }

  public double getValue() {
    return value;
  }

  /** Adjusts the limit to one period, whose delay was {@code loadRatio} times the target. */
  public void update(double loadRatio) {
    double error = (1 - loadRatio) / Math.max(1, loadRatio);
    setValue(value * (1 + GAIN * error) + INCREMENT_SHARE * minValue);
  }

  /** Sets the limit to {@code newValue}, or to the nearest bound. */
  public void setValue(double newValue) {
    value = Math.clamp(newValue, minValue, maxValue);
  }
}
