package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.CheckFormat;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.PaymentsReport;
import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.payments.Scenario;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.VertexStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Finds each side's highest steady rate of payments within the benchmark's latency limits. */
@Command(name = "postgresql")
public final class PostgresComparison implements Callable<Integer> {
  /** With fewer cores for each of six nodes, raftgraph has three nodes, as PostgreSQL does. */
  private static final int MIN_CORES_PER_NODE = 2;

  @Option(
      names = "--programs",
      required = true,
      description = "The directory of postgres and initdb.")
  Path programs = Path.of("");

  @Option(
      names = "--rate",
      description = "The first rate of PostgreSQL's search; raftgraph's begins at four times this.")
  int initialRate = 1000;

  @Option(names = "--variant", description = "The workload: ${COMPLETION-CANDIDATES}.")
  Variant variant = Variant.STANDARD;

  @Option(names = "--schema", description = "raftgraph's schema: ${COMPLETION-CANDIDATES}.")
  BenchmarkSchema indexSchema = BenchmarkSchema.INDEX;

  @Option(
      names = "--postgresql-set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a setting of postgresql.conf. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--read-connections", description = "PostgreSQL's read connections per core.")
  int readConnectionsPerCore = 2;

  @Option(
      names = "--write-connections",
      description = "PostgreSQL's write connections per core in the first search.")
  int writeConnectionsPerCore = 16;

  @Option(
      names = "--separate-reads",
      description = "Both sides get each query of a check as a request of its own.")
  boolean separatesReads;

  @Option(names = "--no-tuning", description = "Ends after PostgreSQL's first search.")
  boolean skipsTuning;

  @Mixin ComparisonOptions options = new ComparisonOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CpuPlan cpuPlan = options.createCpuPlan();
    int peerRate = options.includesPeer() ? measurePostgres(cpuPlan) : 0;
    int raftGraphRate = options.includesRaftGraph() ? measureRaftGraph() : 0;
    System.out.println(options.describeSetup(cpuPlan) + " variant=" + variant);
    System.out.printf(
        "steady payments/s: postgresql=%d raftgraph=%d ratio=%.2f%n",
        peerRate, raftGraphRate, (double) raftGraphRate / peerRate);
    return 0;
  }

  private int measurePostgres(CpuPlan cpuPlan) throws IOException, InterruptedException {
    Workload workload = new Workload(new DataSet(options.seed, options.scale, variant));
    try (PostgresCluster cluster =
        new PostgresCluster(programs, cpuPlan, workload.getDataSet(), settings)) {
      PostgresSearch search =
          new PostgresSearch(
              cluster,
              workload,
              options,
              new CheckStatements(variant, separatesReads),
              readConnectionsPerCore,
              writeConnectionsPerCore);
      cpuPlan.pinGenerator();
      int rate = search.findMaxRate(initialRate);
      return skipsTuning || rate == 0 ? rate : Math.max(rate, search.findTunedMaxRate(rate));
    } finally {
      cpuPlan.unpinGenerator();
    }
  }

  private int measureRaftGraph() throws IOException, InterruptedException {
    int nodeCount =
        options.serverCoreCount >= MIN_CORES_PER_NODE * Profile.BOX.nodeCount
            ? Profile.BOX.nodeCount
            : ComparisonOptions.NODE_COUNT;
    BenchmarkSchema schema = options.launcher.supportsIndex() ? indexSchema : BenchmarkSchema.NONE;
    SessionOptions sessionOptions =
        new SessionOptions(
            new SessionOptions.Launched(
                options.launcher,
                nodeCount,
                ClusterOptions.DEFAULT_SHARD_COUNT,
                options.serverCoreCount / nodeCount,
                schema.hasIndex() ? ClusterShape.RACK_COUNT : 0),
            options.seed,
            options.scale,
            variant,
            schema,
            EnumSet.allOf(PaymentPart.class),
            separatesReads ? CheckFormat.SEPARATE_READS : CheckFormat.MULTI_READ,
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
            PaymentRun.Result result = run.awaitResult();
            if (result.violations().getCount() > 0) {
              throw new IllegalStateException(
                  "raftgraph violated its promises: " + result.violations().getExamples());
            }
            printTrial("raftgraph", schedule.getRate(), result.load());
            return PaymentsReport.create(session, run.getSchedule(), result, Scenario.Report.EMPTY)
                .passed();
          });
    }
  }

  static void printTrial(String name, int rate, PaymentLoad load) {
    System.err.printf(
        "%s %d/s: write p99 %.1f, check p99.9 %.1f ms %s%n",
        name,
        rate,
        load.getWriteLatencies().summarizeAll().p99Ms(),
        load.getCheckLatencies().summarizeAll().p999Ms(),
        load.getFailures().isEmpty() ? "" : load.getFailures());
  }
}
