package io.raftgraph.bench.load;

import org.HdrHistogram.Histogram;

/** Percentiles of a set of latencies, rounded up by at most 1%. */
public record LatencySummary(
    long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, long lateCount) {
  public static LatencySummary fromMicroseconds(Histogram histogram) {
    return fromMicroseconds(histogram, histogram.getMaxValue());
  }

  /** Counts the latencies above {@code limitUs} as late. */
  public static LatencySummary fromMicroseconds(Histogram histogram, long limitUs) {
    return new LatencySummary(
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1000.0,
        histogram.getValueAtPercentile(99) / 1000.0,
        histogram.getValueAtPercentile(99.9) / 1000.0,
        histogram.getMaxValue() / 1000.0,
        histogram.getTotalCount() - histogram.getCountBetweenValues(0, limitUs));
  }

  public long countTimely() {
    return count - lateCount;
  }
}
