package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds PostgreSQL's highest rate, tunes its write path at that rate, and searches again. */
final class PostgresSearch {
  private static final List<Integer> CONNECTIONS_PER_CORE = List.of(4, 8, 16, 32);
  private static final List<Integer> COMMIT_DELAYS_US = List.of(100, 500, 2000);
  private static final double SECOND_START_FACTOR = 0.7;

  private final PostgresCluster cluster;
  private final Workload workload;
  private final ComparisonOptions options;
  private final int coresPerThread;
  private final List<PostgresTarget> targets;
  private final WriteHistory history = new WriteHistory(1);

  /** {@code commitDelayUs} is how long a WAL flush waits for further commits. */
  private record WritePath(int connectionsPerCore, int commitDelayUs) {}

  PostgresSearch(
      PostgresCluster cluster,
      Workload workload,
      ComparisonOptions options,
      CheckStatements statements,
      int readConnectionsPerCore,
      int writeConnectionsPerCore)
      throws InterruptedException {
    this.cluster = cluster;
    this.workload = workload;
    this.options = options;
    coresPerThread = Math.ceilDiv(Math.max(2, options.serverCoreCount), options.threadCount);
    // Reads use the CPU throughout, and writes mostly wait for their commit.
    targets =
        Stream.generate(
                () ->
                    new PostgresTarget(
                        cluster,
                        workload.getDataSet().getKeys(),
                        statements,
                        readConnectionsPerCore * coresPerThread,
                        Math.max(writeConnectionsPerCore, CONNECTIONS_PER_CORE.getLast())
                            * coresPerThread))
            .limit(options.threadCount)
            .toList();
    setWriteConnections(writeConnectionsPerCore);
    QueryVerifier.verifyQueries(workload, targets.getFirst());
  }

  int findMaxRate(int initialRate) throws IOException, InterruptedException {
    return options.findMaxRate(initialRate, this::passesTrial);
  }

  /** Selects the write path with the lowest latency at {@code firstRate}, and searches again. */
  int findTunedMaxRate(int firstRate) throws IOException, InterruptedException {
    applyWritePath(findBestWritePath(firstRate));
    return options.searchRates((int) (firstRate * SECOND_START_FACTOR), this::passesTrial);
  }

  private WritePath findBestWritePath(int rate) throws InterruptedException {
    NavigableMap<Double, WritePath> pathsByLatency = new TreeMap<>();
    for (int connections : CONNECTIONS_PER_CORE) {
      WritePath path = new WritePath(connections, 0);
      pathsByLatency.put(measureRelativeLatency(path, rate), path);
    }
    int bestConnections = pathsByLatency.firstEntry().getValue().connectionsPerCore;
    for (int delayUs : COMMIT_DELAYS_US) {
      WritePath path = new WritePath(bestConnections, delayUs);
      pathsByLatency.put(measureRelativeLatency(path, rate), path);
    }
    return pathsByLatency.firstEntry().getValue();
  }

  /** Returns the larger of the write and check latencies, each divided by its limit. */
  private double measureRelativeLatency(WritePath path, int rate) throws InterruptedException {
    applyWritePath(path);
    PaymentLoad load = runLoad(options.createSchedule(rate), false);
    return Math.max(
        load.getWriteLatencies().summarizeAll().p99Ms()
            / (double) PaymentLoad.WRITE_LIMIT.toMillis(),
        load.getCheckLatencies().summarizeAll().p999Ms()
            / (double) PaymentLoad.CHECK_LIMIT.toMillis());
  }

  private void applyWritePath(WritePath path) {
    System.err.println("postgresql uses " + path);
    setWriteConnections(path.connectionsPerCore);
    cluster.executeStatement("ALTER SYSTEM SET commit_delay = " + path.commitDelayUs);
    cluster.executeStatement("SELECT pg_reload_conf()");
  }

  private void setWriteConnections(int connectionsPerCore) {
    targets.forEach(target -> target.setWriteConnectionCount(connectionsPerCore * coresPerThread));
  }

  private boolean passesTrial(Schedule schedule) throws InterruptedException {
    return runLoad(schedule, true).listFailedLimits(0).isEmpty();
  }

  private PaymentLoad runLoad(Schedule schedule, boolean stopsOnFailure)
      throws InterruptedException {
    PaymentLoad load =
        new PaymentLoad(
            workload,
            schedule,
            Partition.WHOLE,
            EnumSet.allOf(PaymentPart.class),
            Duration.ZERO,
            history);
    schedule.startClock(Duration.ZERO);
    load.start(targets);
    load.getDriver().awaitCompletion(() -> stopsOnFailure && !load.listFailedLimits(0).isEmpty());
    PostgresComparison.printTrial("postgresql", schedule.getRate(), load);
    return load;
  }
}
