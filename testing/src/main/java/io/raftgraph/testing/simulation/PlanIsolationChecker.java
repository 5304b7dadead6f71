package io.raftgraph.testing.simulation;

import io.raftgraph.testing.history.PromiseViolation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Checks that connected nodes share one plan: a node hears nothing from a peer that runs another.
 */
final class PlanIsolationChecker {
  private static final long CHECK_INTERVAL_NS = 100 * Scheduler.MILLISECOND_NS;

  /** Exceeds the delay of any batch that was sent before a plan started. */
  private static final long SETTLING_NS = 8 * Scheduler.SECOND_NS;

  private record PlanPeriod(long planId, long startNs) {}

  private final SimulatedCluster cluster;
  private final Map<Machine, PlanPeriod> periods = new HashMap<>();

  PlanIsolationChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void start() {
    long nowNs = cluster.scheduler.getNowNs();
    Map<SimulatedProcess, Long> settledPlans = new LinkedHashMap<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      long planId = process.getTopology().getPlanId();
      PlanPeriod period =
          periods.merge(
              process.machine,
              new PlanPeriod(planId, nowNs),
              (earlier, later) -> earlier.planId == planId ? earlier : later);
      if (nowNs - period.startNs > SETTLING_NS) {
        settledPlans.put(process, planId);
      }
    }
    settledPlans.forEach(
        (process, planId) ->
            settledPlans.forEach(
                (peer, peerPlanId) -> {
                  if (!planId.equals(peerPlanId)) {
                    checkSilence(process, peer.machine);
                  }
                }));
    cluster.scheduler.schedule(CHECK_INTERVAL_NS, this::start);
  }

  private void checkSilence(SimulatedProcess process, Machine peer) {
    cluster.coverage.increment("recovery.isolation_checks");
    if (process
            .getEngine()
            .getNode()
            .getPeerHealth()
            .getSilenceNs(peer.nodeId, process.getMonotonicTimeNs())
        < CHECK_INTERVAL_NS) {
      throw new PromiseViolation(
          "fence",
          process.machine,
          "has handled a message of",
          peer,
          "although their plans differ");
    }
  }
}
