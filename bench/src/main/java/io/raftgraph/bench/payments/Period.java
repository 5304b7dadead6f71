package io.raftgraph.bench.payments;

import io.raftgraph.bench.load.LatencySummary;

/** The latencies of the payments that were due in a period that begins at {@code second}. */
public record Period(
    int second, LatencySummary write, LatencySummary check, LatencySummary delivery) {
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

  private static double divideP99(LatencySummary latency, LatencySummary normal) {
    return normal.count() == 0 ? 0 : latency.p99Ms() / normal.p99Ms();
  }
}
