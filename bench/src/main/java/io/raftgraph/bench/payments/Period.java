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
}
