package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.Period;
import io.raftgraph.bench.payments.Scenario;
import io.raftgraph.protocol.v1.StatusResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Kills a rack after 20% of the run, and restarts it after 60%. */
public final class RackRestart implements Scenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int OUTAGE_WINDOW_SECONDS = 3;

  /**
   * The three phases of a rack restart. A time is null if the run ended first.
   *
   * @param catchUpMs from the restart until every replica was current
   * @param indexReadyMs until every index was ready too
   * @param fullServiceMs until the rack also led an even share of the shards
   */
  public record RackFailure(
      List<Integer> nodes,
      Period before,
      Period down,
      Period after,
      double writeOutageMs,
      @Nullable Long catchUpMs,
      @Nullable Long indexReadyMs,
      @Nullable Long fullServiceMs) {}

  /** A probe is too short to absorb a failover, so the rack is down throughout instead. */
  @Override
  public void prepareProbes(BenchmarkSession session) throws IOException, InterruptedException {
    session.getControl().killNodes(session.listNodesOfFailingRack());
  }

  @Override
  public Function<PaymentRun.Result, Report> runScenario(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = session.listNodesOfFailingRack();
    Duration killTime = run.getSchedule().getDuration().dividedBy(5);
    Duration restartTime = killTime.multipliedBy(3);
    if (run.waitUntil(killTime)) {
      session.reportProgress("Killing nodes " + nodeIds);
      session.getControl().killNodes(nodeIds);
    }
    boolean restarts = run.waitUntil(restartTime);
    if (restarts) {
      session.reportProgress("Restarting nodes " + nodeIds);
      session.getControl().restartNodes(nodeIds);
    }
    Long catchUpMs =
        restarts ? measureTimeMs(run, restartTime, ClusterStatuses::isFullyReplicated) : null;
    Long indexReadyMs =
        catchUpMs != null && session.getOptions().schema().hasIndex()
            ? measureTimeMs(run, restartTime, status -> !ClusterStatuses.isBuildingIndex(status))
            : null;
    Long fullServiceMs =
        catchUpMs != null
            ? measureTimeMs(run, restartTime, status -> isInFullService(status, nodeIds))
            : null;

    int killSecond = (int) killTime.toSeconds();
    int restartSecond = (int) restartTime.toSeconds();
    Phase before = new Phase("before", 0, killSecond);
    Phase down = new Phase("down", killSecond, restartSecond);
    Phase after = new Phase("after", restartSecond, Integer.MAX_VALUE);
    // The client retries, so the slowest write that was due around the kill spans the outage.
    int windowEnd =
        Math.min(killSecond + OUTAGE_WINDOW_SECONDS, Math.max(restartSecond, killSecond + 1));
    return result ->
        new Report(
            Map.of(
                "rack_failure",
                new RackFailure(
                    nodeIds,
                    Period.summarize(result, before),
                    Period.summarize(result, down),
                    Period.summarize(result, after),
                    result
                        .load()
                        .getWriteLatencies()
                        .summarizeSeconds(killSecond - 1, windowEnd)
                        .maxMs(),
                    catchUpMs,
                    indexReadyMs,
                    fullServiceMs)),
            List.of(before, down, after),
            null);
  }

  private static boolean isInFullService(StatusResponse status, List<Integer> nodeIds) {
    return !ClusterStatuses.isBuildingIndex(status)
        && ClusterStatuses.countLeaderships(status, nodeIds)
            >= ClusterStatuses.computeEvenLeadershipCount(status, nodeIds);
  }

  /** Returns the time from {@code start} until a status meets {@code condition}, or null. */
  private static @Nullable Long measureTimeMs(
      PaymentRun run, Duration start, Predicate<StatusResponse> condition)
      throws InterruptedException {
    Schedule schedule = run.getSchedule();
    while (run.sampleStatus().filter(condition).isEmpty()) {
      Duration nextPollTime = schedule.getMeasuredTime().plus(POLL_INTERVAL);
      if (nextPollTime.compareTo(schedule.getDuration()) > 0 || !run.waitUntil(nextPollTime)) {
        return null;
      }
    }
    return schedule.getMeasuredTime().minus(start).toMillis();
  }
}
