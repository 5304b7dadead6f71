package io.raftgraph.engine.admission;

/** The smoothed counts per period of the requests that arrive and that end. Not thread-safe. */
final class Throughput {
  private static final double SMOOTHING_WEIGHT = 1.0 / 8;

  /** The peak loses a tenth in about 5 s. */
  private static final double PEAK_DECAY = 0.9995;

  private static final double MIN_PEAK_SHARE = 0.7;
  private static final double MAX_DEMAND_SHARE = 0.75;

  private double arrivalRate;
  private double endRate;
  private double peakEndRate;

  void addPeriod(int arrivalCount, int endCount) {
    arrivalRate += SMOOTHING_WEIGHT * (arrivalCount - arrivalRate);
    endRate += SMOOTHING_WEIGHT * (endCount - endRate);
    peakEndRate = Math.max(endRate, PEAK_DECAY * peakEndRate);
  }

  /**
   * Returns whether throughput may be traded for latency: the demand is far out of reach anyway,
   * and most of the peak remains. Otherwise the smaller batches would sustain the overload
   * themselves.
   */
  boolean isExpendable() {
    return endRate < MAX_DEMAND_SHARE * arrivalRate && endRate > MIN_PEAK_SHARE * peakEndRate;
  }
}
