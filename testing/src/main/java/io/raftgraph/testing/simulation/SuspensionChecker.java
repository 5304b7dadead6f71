package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the replicas that are suspended for lack of disk or memory: each counts as down, and
 * resumes once its shard commits nothing without it.
 */
final class SuspensionChecker {
  private static final long SAMPLE_INTERVAL_NS = 100 * Scheduler.MILLISECOND_NS;
  private static final long MAX_STALL_DURATION_NS = 2500 * Scheduler.MILLISECOND_NS;

  /** At {@code timeNs}, a leader had applied the previous target and its log ended at this one. */
  private record Progress(long timeNs, long appliedIndex, long targetIndex) {}

  private final SimulatedCluster cluster;
  private Map<Replica, Progress> progressByReplica = new HashMap<>();

  SuspensionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void start() {
    Map<Replica, Progress> updated = new HashMap<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      process.forEachReplica(
          replica -> {
            if (replica.getRaft().isSuspendedForCapacity() && !process.isPaused()) {
              checkCountsAsDown(process, replica);
              updated.put(replica, checkProgress(replica));
            }
          });
    }
    progressByReplica = updated;
    cluster.scheduler.schedule(SAMPLE_INTERVAL_NS, this::start);
  }

  /** The read barrier and the traversal index count the replicas that publish their logs. */
  private static void checkCountsAsDown(SimulatedProcess process, Replica replica) {
    if (replica.isCurrent()
        || replica.getRaft().isLeader()
        || process.getEngine().getReplicaViews().findLog(replica.getShard()) != null) {
      throw new PromiseViolation(
          "P5", "a suspended replica serves:", Convergence.describeReplica(replica));
    }
  }

  private Progress checkProgress(Replica suspended) {
    long nowNs = cluster.scheduler.getNowNs();
    Progress progress =
        progressByReplica.getOrDefault(
            suspended, new Progress(nowNs, suspended.getAppliedIndex(), 0));
    for (SimulatedProcess process : cluster.getProcesses()) {
      Replica leader = process.findReplica(suspended.getShard());
      if (leader != null
          && leader.isLeader()
          // A process whose CPU is saturated is paused at every sample, but still commits.
          && (!process.isPaused() || leader.getAppliedIndex() > progress.appliedIndex())
          && leader.getAppliedIndex()
              >= Math.min(progress.targetIndex(), leader.getRaft().lastIndex())) {
        cluster.coverage.increment("suspension.progress_without_replica");
        return new Progress(nowNs, leader.getAppliedIndex(), leader.getRaft().lastIndex());
      }
    }
    if (nowNs - progress.timeNs() > MAX_STALL_DURATION_NS) {
      throw new PromiseViolation(
          "P5",
          "a replica stays suspended although its shard has had no progress since",
          "%,d ns:".formatted(progress.timeNs()),
          Convergence.describeReplica(suspended));
    }
    return progress;
  }
}
