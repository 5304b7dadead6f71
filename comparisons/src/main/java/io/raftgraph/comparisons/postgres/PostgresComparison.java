package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.PaymentsReport;
import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.VertexStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Finds each side's highest steady rate of payments within the benchmark's latency limits. */
@Command(name = "postgresql")
public final class PostgresComparison implements Callable<Integer> {
  @Option(
      names = "--programs",
      required = true,
      description = "The directory of postgres and initdb.")
  Path programs = Path.of("");

  @Option(
      names = "--rate",
      description = "The first rate of PostgreSQL's search; raftgraph's begins at four times this.")
  int initialRate = 8000;

  @Mixin ComparisonOptions options = new ComparisonOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CpuPlan cpuPlan = options.createCpuPlan();
    int peerRate = options.includesPeer() ? measurePostgres(cpuPlan) : 0;
    int raftGraphRate = options.includesRaftGraph() ? measureRaftGraph() : 0;
    System.out.println(options.describeSetup(cpuPlan));
    System.out.printf(
        "steady payments/s: postgresql=%d raftgraph=%d ratio=%.2f%n",
        peerRate, raftGraphRate, (double) raftGraphRate / peerRate);
    return 0;
  }

  private int measurePostgres(CpuPlan cpuPlan) throws IOException, InterruptedException {
    Workload workload = options.createWorkload();
    try (PostgresCluster cluster = new PostgresCluster(programs, cpuPlan, workload.getDataSet())) {
      // Reads use the CPU throughout, and writes mostly wait for their commit.
      int readConnectionCount =
          Math.ceilDiv(Math.max(2, options.serverCoreCount), options.threadCount);
      List<PostgresTarget> targets =
          Stream.generate(
                  () ->
                      new PostgresTarget(
                          cluster,
                          workload.getDataSet().getKeys(),
                          readConnectionCount,
                          8 * readConnectionCount))
              .limit(options.threadCount)
              .toList();
      QueryVerifier.verifyQueries(workload, targets.getFirst());
      cpuPlan.pinGenerator();
      WriteHistory history = new WriteHistory();
      return options.findMaxRate(
          initialRate,
          schedule -> {
            PaymentLoad load =
                new PaymentLoad(workload, schedule, Partition.WHOLE, Duration.ZERO, history);
            schedule.startClock(Duration.ZERO);
            load.start(targets);
            load.getDriver().awaitCompletion(() -> !load.listFailedLimits(0).isEmpty());
            printTrial("postgresql", schedule.getRate(), load);
            return load.listFailedLimits(0).isEmpty();
          });
    } finally {
      cpuPlan.unpinGenerator();
    }
  }

  private int measureRaftGraph() throws IOException, InterruptedException {
    int nodeCount =
        options.serverCoreCount >= Profile.BOX.nodeCount
            ? Profile.BOX.nodeCount
            : ComparisonOptions.NODE_COUNT;
    SessionOptions sessionOptions =
        new SessionOptions(
            new SessionOptions.Launched(
                options.launcher,
                nodeCount,
                ClusterOptions.DEFAULT_SHARD_COUNT,
                options.serverCoreCount / nodeCount),
            options.seed,
            options.scale,
            Variant.STANDARD,
            Partition.WHOLE,
            2 * options.threadCount - 1,
            VertexStore.Watchable.CONSUMER_SET_COUNT,
            VertexStore.Watchable.CONSUMERS_PER_SET);
    try (BenchmarkSession session = new BenchmarkSession(sessionOptions, _ -> {})) {
      session.loadDataSet();
      return options.findMaxRate(
          4 * initialRate,
          schedule -> {
            PaymentRun run = session.startRun(schedule);
            run.enableStopOnFailure();
            PaymentRun.Result result = run.finish();
            if (result.violations().getCount() > 0) {
              throw new IllegalStateException(
                  "raftgraph violated its promises: " + result.violations().getExamples());
            }
            printTrial("raftgraph", schedule.getRate(), result.load());
            return PaymentsReport.create(session, run.getSchedule(), result, null, List.of())
                .passed();
          });
    }
  }

  private static void printTrial(String name, int rate, PaymentLoad load) {
    System.err.printf(
        "%s %d/s: write p99 %.1f, check p99.9 %.1f ms %s%n",
        name,
        rate,
        load.getWriteLatencies().summarizeAll().p99Ms(),
        load.getCheckLatencies().summarizeAll().p999Ms(),
        load.getFailures().isEmpty() ? "" : load.getFailures());
  }
}
