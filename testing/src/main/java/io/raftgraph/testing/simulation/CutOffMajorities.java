package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.protocol.v1.ClusterMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the members of a plan that may be fenced because the plan was a mistake: from the first
 * start of the plan until their fence, a majority of the nodes outside it had no outage of 3 s.
 */
final class CutOffMajorities {
  private static final long SAMPLE_INTERVAL_NS = 100 * Scheduler.MILLISECOND_NS;
  private static final long MIN_OUTAGE_NS = 3 * Scheduler.SECOND_NS;

  private final SimulatedCluster cluster;
  private final Map<Long, Long> startTimesNsByPlan = new HashMap<>();

  /** The result of the last sample at which each process was not fenced. */
  private final Map<SimulatedProcess, Boolean> hasMajorityByProcess = new HashMap<>();

  private final Map<Machine, Long> lastRunningTimesNs = new HashMap<>();
  private final Map<Machine, Long> outageEndTimesNs = new HashMap<>();

  CutOffMajorities(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void start() {
    long nowNs = cluster.scheduler.getNowNs();
    for (Machine machine : cluster.getMachines()) {
      if (machine.process != null && !machine.process.isPaused()) {
        lastRunningTimesNs.put(machine, nowNs);
      } else if (nowNs - lastRunningTimesNs.getOrDefault(machine, 0L) >= MIN_OUTAGE_NS) {
        outageEndTimesNs.put(machine, nowNs);
      }
    }
    cluster.getProcesses().stream()
        .filter(process -> !process.getEngine().getNode().isFenced())
        .forEach(process -> recordServing(process, nowNs));
    cluster.scheduler.schedule(SAMPLE_INTERVAL_NS, this::start);
  }

  boolean explainsFence(Machine machine) {
    return machine.process != null
        && hasMajorityByProcess.getOrDefault(machine.process, false)
        && machine.process.getEngine().getNode().listProblems().stream()
            .anyMatch(problem -> problem.getDescription().contains("were only cut off"));
  }

  private void recordServing(SimulatedProcess process, long nowNs) {
    long startNs =
        startTimesNsByPlan.computeIfAbsent(process.getTopology().getPlanId(), _ -> nowNs);
    ClusterMap map = process.getTopology().getClusterMap();
    long runningCount =
        cluster.getMachines().stream()
            .filter(other -> !RecoveryPlans.getPlan(map).getMembersList().contains(other.nodeId))
            .filter(other -> outageEndTimesNs.getOrDefault(other, -1L) < startNs)
            .count();
    hasMajorityByProcess.put(process, 2 * runningCount > map.getNodesCount());
  }
}
