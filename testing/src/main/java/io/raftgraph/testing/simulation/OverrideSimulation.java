package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A run in which an operator overrides groups under faults, also while their majority lives. Saved
 * writes may be lost, so the history is not checked. The replicas of one epoch must still agree on
 * every entry, and the healed cluster must accept writes, deliver all mirrors and converge.
 */
final class OverrideSimulation {
  private static final long MEAN_ATTEMPT_INTERVAL_NS = 150 * Scheduler.MILLISECOND_NS;

  /** After an override one disk holds the only copy. */
  private static final Set<Fault> DISK_DAMAGE =
      Set.of(Fault.BIT_ROT, Fault.WIPED_DISK, Fault.ROLLED_BACK_DISK);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;

  /** By shard, the overrides that were sent and not refused. */
  private final int[] overrideCounts;

  private OverrideSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    overrideCounts = new int[cluster.profile.shardCount()];
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, Profile.draw(scheduler).withoutFaults(DISK_DAMAGE), coverage)) {
      cluster.logEvent("with overrides: " + cluster.profile);
      new OverrideSimulation(cluster).runPhases();
    }
  }

  private void runPhases() {
    Clients clients = new Clients(cluster);
    FaultInjector faults = new FaultInjector(cluster);
    clients.startLoad();
    faults.startRandomFaults();
    while (scheduler.getNowNs() < Simulation.FAULT_PHASE_NS) {
      scheduler.runFor(scheduler.drawDelayNs(MEAN_ATTEMPT_INTERVAL_NS));
      attemptOverride(
          scheduler.drawElement(cluster.getMachines()),
          scheduler.getRandom().nextInt(overrideCounts.length));
    }
    faults.healCluster();
    clients.stopLoad();
    clients.workload.createWritesOfAllVertices().forEach(clients::sendUntilSuccessful);
    Convergence.awaitSettlement(cluster, clients, this::findUndeliveredOutboxes);
    Convergence.checkDigests(cluster);
  }

  /** The operator overrides a shard again only on a replica that has seen the last override. */
  private void attemptOverride(Machine machine, int shard) {
    SimulatedProcess process = machine.process;
    if (process == null
        || !process.hasReplicaMatching(
            shard,
            replica ->
                replica.getRaft().leaderId() == Configuration.NO_NODE
                    && HistoryEpochs.getEpoch(replica.getTerm()) == overrideCounts[shard])) {
      return;
    }
    cluster.logEvent("overriding shard " + shard + " on " + machine);
    overrideCounts[shard]++;
    ClientConnection.sendRequest(
        cluster,
        process,
        ForceLeaderRequest.newBuilder()
            .setShard(shard)
            .setNode(machine.nodeId)
            .setAcceptDataLoss(true)
            .build(),
        result -> {
          if (!(result instanceof ErrorDetail error)) {
            cluster.coverage.increment("override.accepted");
          } else if (error.getCode() == ErrorCode.CONDITION_FAILED) {
            overrideCounts[shard]--;
          }
        });
  }

  private List<String> findUndeliveredOutboxes() {
    List<String> obstacles = new ArrayList<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      for (int shard = 0; shard < overrideCounts.length; shard++) {
        Replica replica = process.findReplica(shard);
        for (int target = 0; replica != null && target < overrideCounts.length; target++) {
          MirrorLink link = replica.getState().findLink(target);
          if (link != null && link.getTrimmedVersion() != link.getTailVersion()) {
            obstacles.add(
                "mirrors for shard "
                    + target
                    + " remain in "
                    + Convergence.describeReplica(replica));
          }
        }
      }
    }
    return obstacles;
  }
}
