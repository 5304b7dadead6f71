package io.raftgraph.bench.payments;

import io.raftgraph.bench.check.AnswerChecker;
import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.cluster.SlowFault;
import io.raftgraph.bench.load.LatencySummary;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Details come first, so that the verdict ends the output.
 *
 * @param trials the runs of a search for the highest rate, in order
 * @param paymentsPerSecond the offered rate; after a search the highest that passed, or 0
 */
public record PaymentsReport(
    List<Period> timeline,
    Map<String, Double> nodeCounters,
    List<Trial> trials,
    @Nullable RackFailure rackFailure,
    List<SlowNode> slowNodes,
    Setup setup,
    Period latency,
    Cost cost,
    Map<ErrorCode, PaymentLoad.Failures> failures,
    AnswerChecker.Result answers,
    List<String> violations,
    List<String> failedLimits,
    double timelyCheckPercent,
    long violationCount,
    int paymentsPerSecond,
    boolean passed) {

  /** The latencies of the payments that were due in a period that begins at {@code second}. */
  public record Period(
      int second, LatencySummary write, LatencySummary check, LatencySummary delivery) {
    public static Period summarize(PaymentRun.Result result, int fromSecond, int toSecond) {
      return new Period(
          fromSecond,
          result.load().getWriteLatencies().summarizeSeconds(fromSecond, toSecond),
          result.load().getCheckLatencies().summarizeSeconds(fromSecond, toSecond),
          result.deliveryLatencies().summarizeSeconds(fromSecond, toSecond));
    }
  }

  /** One run of a search. */
  public record Trial(
      int rate, long durationSeconds, double writeP99Ms, double checkP999Ms, boolean passed) {
    Trial(PaymentsReport report) {
      this(
          report.paymentsPerSecond(),
          report.setup().durationSeconds(),
          report.latency().write().p99Ms(),
          report.latency().check().p999Ms(),
          report.passed());
    }
  }

  /** The three phases of a rack restart. */
  public record RackFailure(
      List<Integer> nodes,
      Period before,
      Period down,
      Period after,
      double writeOutageMs,
      @Nullable Long catchUpMs) {}

  /** The time in which one node was slow. */
  public record SlowNode(int node, SlowFault fault, Period latency) {}

  /** What ran. {@code coresPerNode} is 0 if the benchmark did not pin the nodes. */
  public record Setup(
      long seed,
      double scale,
      Variant variant,
      int nodeCount,
      int coresPerNode,
      int generatorCores,
      int consumerCount,
      long durationSeconds) {}

  /** Resource use. A value is null if the nodes do not report its counter. */
  public record Cost(
      double edgesExaminedPerCheck,
      @Nullable Double serverCpuUsPerPayment,
      @Nullable Double messagesPerPayment,
      @Nullable Double networkWritesPerPayment,
      @Nullable Double fsyncsPerPayment,
      double generatorCpuUsPerPayment,
      double generatorCoresUsed) {}

  public static PaymentsReport create(
      BenchmarkSession session,
      Schedule schedule,
      PaymentRun.Result result,
      @Nullable RackFailure rackFailure,
      List<SlowNode> slowNodes) {
    Period total = Period.summarize(result, 0, Integer.MAX_VALUE);
    long missCount =
        result.load().getCheckLatencies().getMissCount()
            + result.answers().undecidedCount()
            + result.answers().wrongCount();
    List<String> failedLimits = result.load().listFailedLimits(result.answers().undecidedCount());
    if (result.deliveryLatencies().getMissCount() * 100 > total.delivery().count()) {
      failedLimits.add("delivery p99 at most 250 ms");
    }
    if (result.violations().getCount() > 0) {
      failedLimits.add("no violation");
    }
    int seconds =
        (int)
            Math.min(
                Math.ceilDiv(schedule.getDuration().toMillis(), 1000),
                result.measuredTime().toSeconds() + 1);
    return new PaymentsReport(
        IntStream.range(0, seconds)
            .mapToObj(second -> Period.summarize(result, second, second + 1))
            .toList(),
        result.nodeCounters(),
        List.of(),
        rackFailure,
        slowNodes,
        new Setup(
            session.getOptions().seed(),
            session.getOptions().scale(),
            session.getOptions().variant(),
            session.getAdminClient().getTopology().getNodes().size(),
            session.getCpuPlan().getCoresPerNode(),
            session.getCpuPlan().getGeneratorCoreCount(),
            session.getConsumerClients().size(),
            seconds),
        total,
        computeCost(result, total.write().count(), session.getOptions().generator().count()),
        result.load().getFailures(),
        result.answers(),
        result.violations().getExamples(),
        failedLimits,
        divideRounded(
            100.0 * Math.max(0, total.check().count() - missCount), total.check().count()),
        result.violations().getCount(),
        schedule.getRate(),
        failedLimits.isEmpty());
  }

  /** Returns this report as the conclusion of a search. */
  PaymentsReport withTrials(List<Trial> searchTrials) {
    return new PaymentsReport(
        timeline,
        nodeCounters,
        searchTrials,
        rackFailure,
        slowNodes,
        setup,
        latency,
        cost,
        failures,
        answers,
        violations,
        failedLimits,
        timelyCheckPercent,
        violationCount,
        passed ? paymentsPerSecond : 0,
        passed);
  }

  private static Cost computeCost(PaymentRun.Result result, long paymentCount, int generatorCount) {
    long clusterPaymentCount = paymentCount * generatorCount;
    return new Cost(
        divideRounded((double) result.load().getEdgesExamined(), paymentCount),
        divideCounter(result, NodeCounters.CPU_TIME_NS, clusterPaymentCount * 1000),
        divideCounter(result, NodeCounters.PEER_MESSAGES, clusterPaymentCount),
        divideCounter(result, NodeCounters.PEER_BATCHES, clusterPaymentCount),
        divideCounter(result, NodeCounters.FSYNCS, clusterPaymentCount),
        divideRounded(result.generatorCpuTime().toNanos() / 1e3, paymentCount),
        divideRounded(
            (double) result.generatorCpuTime().toNanos(), result.measuredTime().toNanos()));
  }

  private static @Nullable Double divideCounter(
      PaymentRun.Result result, String name, long divisor) {
    Double total = result.nodeCounters().get(name);
    return total == null ? null : divideRounded(total, divisor);
  }

  private static double divideRounded(double dividend, long divisor) {
    return Math.round(1000 * dividend / Math.max(1, divisor)) / 1000.0;
  }
}
