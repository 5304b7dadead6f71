package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.RateSearch;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds PostgreSQL's highest rate, tunes its write path just above that rate, and searches again.
 */
final class PostgresSearch {
  private static final List<Integer> CONNECTIONS_PER_CORE = List.of(4, 8, 16, 32);
  private static final List<Integer> COMMIT_DELAYS_US = List.of(100, 500, 2000);
  private static final double TUNING_RATE_FACTOR = 1.1;
  private static final double SECOND_START_FACTOR = 0.7;
  private static final double SECOND_STEP_FACTOR = 1.3;

  private final PostgresCluster cluster;
  private final Workload workload;
  private final ComparisonOptions options;
  private final int coresPerThread;
  private final List<PostgresTarget> targets;
  private final WriteHistory history = new WriteHistory();

  /** {@code commitDelayUs} is how long a WAL flush waits for further commits. */
  private record WritePath(int connectionsPerCore, int commitDelayUs) {}

  PostgresSearch(PostgresCluster cluster, Workload workload, ComparisonOptions options)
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
                        coresPerThread,
                        CONNECTIONS_PER_CORE.getLast() * coresPerThread))
            .limit(options.threadCount)
            .toList();
    QueryVerifier.verifyQueries(workload, targets.getFirst());
  }

  /** Returns the higher result of the two searches. */
  int findMaxRate(int initialRate) throws IOException, InterruptedException {
    applyWritePath(new WritePath(8, 0));
    int firstRate = options.findMaxRate(initialRate, this::passesTrial);
    if (firstRate == 0) {
      return 0;
    }
    applyWritePath(findBestWritePath((int) (firstRate * TUNING_RATE_FACTOR)));
    return Math.max(
        firstRate,
        RateSearch.findMaxRate(
            (int) (firstRate * SECOND_START_FACTOR),
            SECOND_STEP_FACTOR,
            rate -> passesTrial(options.createSchedule(rate))));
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
    targets.forEach(
        target -> target.setWriteConnectionCount(path.connectionsPerCore * coresPerThread));
    cluster.executeStatement("ALTER SYSTEM SET commit_delay = " + path.commitDelayUs);
    cluster.executeStatement("SELECT pg_reload_conf()");
  }

  private boolean passesTrial(Schedule schedule) throws InterruptedException {
    return runLoad(schedule, true).listFailedLimits(0).isEmpty();
  }

  private PaymentLoad runLoad(Schedule schedule, boolean stopsOnFailure)
      throws InterruptedException {
    PaymentLoad load = new PaymentLoad(workload, schedule, Partition.WHOLE, Duration.ZERO, history);
    schedule.startClock(Duration.ZERO);
    load.start(targets);
    load.getDriver().awaitCompletion(() -> stopsOnFailure && !load.listFailedLimits(0).isEmpty());
    PostgresComparison.printTrial("postgresql", schedule.getRate(), load);
    return load;
  }
}
