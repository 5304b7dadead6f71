package io.raftgraph.comparisons.neo4j;

import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.CheckFormat;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.neo4j.driver.Driver;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares the answers to {@link FraudQuery}, and the risk checks per second. Nothing is written.
 */
@Command(name = "neo4j")
public final class Neo4jComparison implements Callable<Integer> {
  private record Measurement(List<Long> rates, Map<FraudQuery, FraudQuery.Answers> answers) {
    static final Measurement SKIPPED = new Measurement(List.of(), Map.of());

    long getBestRate() {
      return rates.stream().mapToLong(rate -> rate).max().orElse(0);
    }
  }

  @Option(names = "--java", required = true, description = "The JVM that runs Neo4j.")
  Path java = Path.of("");

  @Option(names = "--libraries", required = true, description = "The directory of Neo4j's jars.")
  Path libraries = Path.of("");

  @Option(names = "--sessions", split = ",", description = "The concurrent sessions of each trial.")
  List<Integer> sessionCounts = List.of(16, 48, 128);

  @Option(names = "--schema", description = "raftgraph's schema: ${COMPLETION-CANDIDATES}.")
  BenchmarkSchema schema = BenchmarkSchema.INDEX;

  @Option(names = "--no-queries", description = "Measures only the risk checks.")
  boolean skipsQueries;

  @Mixin ComparisonOptions options = new ComparisonOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CpuPlan cpuPlan = options.createCpuPlan();
    Measurement peer = options.includesPeer() ? measureNeo4j(cpuPlan) : Measurement.SKIPPED;
    Measurement own = options.includesRaftGraph() ? measureRaftGraph() : Measurement.SKIPPED;
    int differenceCount = 0;
    for (FraudQuery query : FraudQuery.values()) {
      FraudQuery.Answers expected = peer.answers().get(query);
      FraudQuery.Answers actual = own.answers().get(query);
      if (expected != null && actual != null) {
        differenceCount += compareAnswers(query, expected, actual);
      }
    }
    System.out.println(options.describeSetup(cpuPlan) + " sessions=" + sessionCounts);
    System.out.printf(
        "checks/s: neo4j=%s raftgraph=%s ratio=%.2f different_answers=%d%n",
        peer.rates(),
        own.rates(),
        (double) own.getBestRate() / peer.getBestRate(),
        differenceCount);
    return differenceCount == 0 ? 0 : 1;
  }

  /** Returns the number of different answers. An error on either side is counted separately. */
  private static int compareAnswers(
      FraudQuery query, FraudQuery.Answers expected, FraudQuery.Answers actual) {
    int differenceCount = 0;
    int errorCount = 0;
    int recordCount = 0;
    for (int sample = 0; sample < FraudQuery.SAMPLE_COUNT; sample++) {
      Object peerAnswer = expected.answers().get(sample);
      Object ownAnswer = actual.answers().get(sample);
      boolean isError = !(peerAnswer instanceof List && ownAnswer instanceof List);
      if (isError ? errorCount++ == 0 : !peerAnswer.equals(ownAnswer) && differenceCount++ == 0) {
        System.err.printf(
            "%s%n  neo4j: %.300s%n  raftgraph: %.300s%n", query, peerAnswer, ownAnswer);
      }
      recordCount += peerAnswer instanceof List<?> records ? records.size() : 0;
    }
    System.out.printf(
        "%-20s records=%d different=%d errors=%d mean ms: neo4j=%.1f raftgraph=%.1f%n",
        query, recordCount, differenceCount, errorCount, expected.meanMs(), actual.meanMs());
    return differenceCount;
  }

  private Measurement measureNeo4j(CpuPlan cpuPlan) throws IOException, InterruptedException {
    Workload workload = options.createWorkload();
    try (Neo4jServer server =
        new Neo4jServer(java, libraries, cpuPlan, workload.getDataSet(), options.threadCount)) {
      return measureServer(cpuPlan, workload, server.getDriver());
    }
  }

  private Measurement measureRaftGraph() throws IOException, InterruptedException {
    int nodeCount = ComparisonOptions.NODE_COUNT;
    SessionOptions sessionOptions =
        new SessionOptions(
            new SessionOptions.Launched(
                options.launcher,
                nodeCount,
                ClusterOptions.DEFAULT_SHARD_COUNT,
                options.serverCoreCount / nodeCount,
                schema.hasIndex() ? nodeCount : 0),
            options.seed,
            options.scale,
            Variant.STANDARD,
            schema,
            EnumSet.of(PaymentPart.CHECKS),
            CheckFormat.CYPHER,
            Partition.WHOLE,
            options.threadCount,
            1,
            1);
    try (BenchmarkSession session = new BenchmarkSession(sessionOptions, _ -> {})) {
      session.loadDataSet();
      try (Driver driver = session.getControl().getBoltEndpoint().openDriver(options.threadCount)) {
        return measureServer(session.getCpuPlan(), session.getWorkload(), driver);
      }
    }
  }

  private Measurement measureServer(CpuPlan cpuPlan, Workload workload, Driver driver)
      throws IOException, InterruptedException {
    cpuPlan.pinGenerator();
    try {
      CheckLoad load = new CheckLoad(workload, driver);
      load.measureRate(sessionCounts.getFirst(), options.warmUp);
      List<Long> rates = new ArrayList<>();
      for (int sessionCount : sessionCounts) {
        rates.add(Math.round(load.measureRate(sessionCount, options.duration)));
      }
      Map<FraudQuery, FraudQuery.Answers> answers = new EnumMap<>(FraudQuery.class);
      for (FraudQuery query : skipsQueries ? List.<FraudQuery>of() : List.of(FraudQuery.values())) {
        answers.put(query, query.runSamples(driver, workload.getDataSet()));
      }
      return new Measurement(rates, answers);
    } finally {
      cpuPlan.unpinGenerator();
    }
  }
}
