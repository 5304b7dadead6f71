package io.raftgraph.bench.payments;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import io.raftgraph.bench.breakdown.PhaseTime;
import io.raftgraph.bench.check.AnswerChecker;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.load.LatencySummary;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. Details come first, so that the verdict ends the output.
 *
 * @param trials the runs of a search for the highest rate, in order
 * @param sendDelay how late the generator sent the payments; part of every latency
 * @param stealPercent the share of this machine's CPU time that the hypervisor gave to other guests
 * @param counts decided by {@code stealPercent} alone
 * @param paymentsPerSecond the offered rate; after a search the highest that passed, or 0
 */
public record PaymentsReport(
    List<Period> timeline,
    Map<String, Double> nodeCounters,
    List<PhaseTime> timeBreakdown,
    List<Trial> trials,
    Setup setup,
    @Nullable IndexUse index,
    @JsonAnyGetter Map<String, Object> scenarioFields,
    Period latency,
    LatencySummary sendDelay,
    Cost cost,
    Map<ErrorCode, PaymentLoad.Failures> failures,
    AnswerChecker.Result answers,
    List<String> violations,
    List<String> failedLimits,
    double checkingSeconds,
    double stealPercent,
    boolean counts,
    double timelyCheckPercent,
    long violationCount,
    int paymentsPerSecond,
    boolean passed) {

  /** The most of the CPU time that other guests may take from a run that counts. */
  private static final double MAX_STEAL_PERCENT = 3;

  private static final boolean BREAKS_DOWN_SECONDS =
      Boolean.getBoolean("raftgraph.bench.breakdown_by_second");

  /** One run of a search. */
  public record Trial(
      int rate,
      long durationSeconds,
      double writeP99Ms,
      double checkP999Ms,
      double stealPercent,
      boolean passed) {
    Trial(PaymentsReport report) {
      this(
          report.paymentsPerSecond(),
          report.setup().durationSeconds(),
          report.latency().write().p99Ms(),
          report.latency().check().p999Ms(),
          report.stealPercent(),
          report.passed());
    }
  }

  /** What ran. {@code coresPerNode} is 0 if the benchmark did not pin the nodes. */
  public record Setup(
      long seed,
      double scale,
      Variant variant,
      String schema,
      Set<PaymentPart> requests,
      boolean separateReads,
      boolean cypher,
      int nodeCount,
      int coresPerNode,
      int generatorCores,
      int consumerCount,
      long durationSeconds) {}

  /**
   * What the traversal index answered, in percent of the risk checks.
   *
   * @param checkPercent the checks of which it answered all four traversals
   * @param nodes the index nodes at the end of the run
   */
  public record IndexUse(
      double checkPercent, List<Double> percentByTraversal, List<IndexNode> nodes) {
    static @Nullable IndexUse create(PaymentRun.Result result, long checkCount) {
      List<IndexNode> nodes =
          ClusterStatuses.listIndexNodes(result.finalStatus()).stream()
              .map(
                  node ->
                      new IndexNode(
                          node.getId(),
                          node.getTraversalIndex().getState(),
                          node.getTraversalIndex().getMemoryBytes() >> 20))
              .toList();
      List<Long> counts = result.load().getIndexedCountsByQuery();
      return nodes.isEmpty() && Collections.max(counts) == 0
          ? null
          : new IndexUse(
              divideRounded(100.0 * result.load().getIndexedCheckCount(), checkCount),
              counts.stream().map(count -> divideRounded(100.0 * count, checkCount)).toList(),
              nodes);
    }
  }

  /** The index of one node. */
  public record IndexNode(int node, TraversalIndexStatus.State state, long memoryMib) {}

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
      Scenario.Report scenario) {
    Period total = Period.summarize(result, 0, Integer.MAX_VALUE);
    long missCount =
        result.load().getCheckLatencies().getMissCount()
            + result.answers().undecidedCount()
            + result.answers().wrongCount();
    List<String> failedLimits = result.load().listFailedLimits(result.answers().undecidedCount());
    if (result.deliveryLatencies().getMissCount() * 100 > total.delivery().count()) {
      failedLimits.add("delivery p99 at most 250 ms");
    }
    if (scenario.failedLimits() != null) {
      failedLimits = new ArrayList<>(scenario.failedLimits());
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
        listPhases(scenario, seconds).stream()
            .map(
                phase ->
                    PhaseTime.create(
                        result.counterHistory(),
                        phase.name(),
                        phase.fromSecond(),
                        Math.min(seconds, phase.toSecond())))
            .toList(),
        List.of(),
        new Setup(
            session.getOptions().seed(),
            session.getOptions().scale(),
            session.getOptions().variant(),
            session.describeSchema(),
            session.getOptions().parts(),
            session.getOptions().separatesReads(),
            session.getOptions().checkFormat() == CheckFormat.CYPHER,
            session.getAdminClient().getTopology().getNodes().size(),
            session.getCpuPlan().getCoresPerNode(),
            session.getCpuPlan().getGeneratorCoreCount(),
            session.getConsumerClients().size(),
            seconds),
        IndexUse.create(result, total.check().count()),
        scenario.fields(),
        total,
        result.load().getSendDelays().summarizeAll(),
        computeCost(
            result,
            Math.max(total.write().count(), total.check().count()),
            session.getOptions().generator().count()),
        result.load().getFailures(),
        result.answers(),
        result.violations().getExamples(),
        failedLimits,
        result.checkingTime().toMillis() / 1e3,
        divideRounded(result.stealPercent(), 1),
        result.stealPercent() <= MAX_STEAL_PERCENT,
        divideRounded(
            100.0 * Math.max(0, total.check().count() - missCount), total.check().count()),
        result.violations().getCount(),
        schedule.getRate(),
        failedLimits.isEmpty());
  }

  private static List<Scenario.Phase> listPhases(Scenario.Report scenario, int seconds) {
    if (BREAKS_DOWN_SECONDS) {
      return IntStream.range(0, seconds)
          .mapToObj(second -> new Scenario.Phase(Integer.toString(second), second, second + 1))
          .toList();
    }
    return scenario.phases().isEmpty()
        ? List.of(new Scenario.Phase("all", 0, seconds))
        : scenario.phases();
  }

  /** Returns this report as the conclusion of a search. */
  PaymentsReport withTrials(List<Trial> searchTrials) {
    return new PaymentsReport(
        timeline,
        nodeCounters,
        timeBreakdown,
        searchTrials,
        setup,
        index,
        scenarioFields,
        latency,
        sendDelay,
        cost,
        failures,
        answers,
        violations,
        failedLimits,
        checkingSeconds,
        stealPercent,
        counts,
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

  static double divideRounded(double dividend, long divisor) {
    return Math.round(1000 * dividend / Math.max(1, divisor)) / 1000.0;
  }
}
