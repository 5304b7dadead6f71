package io.raftgraph.bench.payments;

import io.raftgraph.bench.load.LatencySummary;
import java.util.ArrayList;
import java.util.List;

/** The latencies of the payments that were due in a period that begins at {@code second}. */
public record Period(
    int second, LatencySummary write, LatencySummary check, LatencySummary delivery) {
  private static final double MAX_P99_RATIO = 1.5;

  public static Period summarize(PaymentRun.Result result, Scenario.Phase phase) {
    return summarize(result, phase.fromSecond(), phase.toSecond());
  }

  public static Period summarize(PaymentRun.Result result, int fromSecond, int toSecond) {
    return new Period(
        fromSecond,
        result.load().getWriteLatencies().summarizeSeconds(fromSecond, toSecond),
        result.load().getCheckLatencies().summarizeSeconds(fromSecond, toSecond),
        result.deliveryLatencies().summarizeSeconds(fromSecond, toSecond));
  }

  /** Returns the write or the check p99 divided by that of {@code normal}, whichever is larger. */
  public double computeP99Ratio(Period normal) {
    return Math.max(divideP99(write, normal.write), divideP99(check, normal.check));
  }

  /**
   * Returns the limits for background work that this period misses, compared with {@code normal}.
   */
  public List<String> listFailedRatioLimits(Period normal) {
    List<String> failedLimits = new ArrayList<>();
    if (computeP99Ratio(normal) > MAX_P99_RATIO) {
      failedLimits.add("live p99 at most 1.5x");
    }
    // Nothing raises the p99 of a cluster that is overloaded already.
    if (normal.check.lateCount() * 100 > normal.check.count()) {
      failedLimits.add("99% of risk checks within 50 ms before the disturbance");
    }
    return failedLimits;
  }

  private static double divideP99(LatencySummary latency, LatencySummary normal) {
    return normal.count() == 0 ? 0 : latency.p99Ms() / normal.p99Ms();
  }
}
