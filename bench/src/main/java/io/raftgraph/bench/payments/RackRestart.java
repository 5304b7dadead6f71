package io.raftgraph.bench.payments;

import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.load.Schedule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scenario that kills a rack after 20% of the run and restarts it after 60%.
 *
 * @param catchUpMs from the restart until every replica was current; null if the run ended first
 */
record RackRestart(
    List<Integer> nodeIds, int killSecond, int restartSecond, @Nullable Long catchUpMs) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int OUTAGE_WINDOW_SECONDS = 3;

  static RackRestart runScenario(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = session.listNodesOfFailingRack();
    Duration killTime = run.getSchedule().getDuration().dividedBy(5);
    Duration restartTime = killTime.multipliedBy(3);
    Long catchUpMs = null;
    if (run.waitUntil(killTime)) {
      session.reportProgress("Killing nodes " + nodeIds);
      session.getControl().killNodes(nodeIds);
    }
    if (run.waitUntil(restartTime)) {
      session.reportProgress("Restarting nodes " + nodeIds);
      session.getControl().restartNodes(nodeIds);
      catchUpMs = awaitCatchUp(run, restartTime);
    }
    return new RackRestart(
        nodeIds, (int) killTime.toSeconds(), (int) restartTime.toSeconds(), catchUpMs);
  }

  PaymentsReport.RackFailure createReport(PaymentRun.Result result) {
    // The client retries, so the slowest write that was due around the kill spans the outage.
    int windowEnd =
        Math.min(killSecond + OUTAGE_WINDOW_SECONDS, Math.max(restartSecond, killSecond + 1));
    return new PaymentsReport.RackFailure(
        nodeIds,
        PaymentsReport.Period.summarize(result, 0, killSecond),
        PaymentsReport.Period.summarize(result, killSecond, restartSecond),
        PaymentsReport.Period.summarize(result, restartSecond, Integer.MAX_VALUE),
        result.load().getWriteLatencies().summarizeSeconds(killSecond - 1, windowEnd).maxMs(),
        catchUpMs);
  }

  private static @Nullable Long awaitCatchUp(PaymentRun run, Duration restartTime)
      throws InterruptedException {
    Schedule schedule = run.getSchedule();
    while (run.sampleStatus().filter(ClusterStatuses::isFullyReplicated).isEmpty()) {
      Duration nextPollTime = schedule.getMeasuredTime().plus(POLL_INTERVAL);
      if (nextPollTime.compareTo(schedule.getDuration()) > 0 || !run.waitUntil(nextPollTime)) {
        return null;
      }
    }
    return schedule.getMeasuredTime().minus(restartTime).toMillis();
  }
}
