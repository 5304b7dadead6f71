package io.raftgraph.testing.simulation;

import com.google.common.collect.Streams;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.raft.Configuration;
import io.raftgraph.testing.history.HistoryChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A run in which an operator overrides groups under faults, also while their majority lives. Saved
 * writes may be lost, so only {@link OverrideChecker} checks the changes. The replicas of one epoch
 * must still agree on every entry, and the healed cluster must accept writes, deliver all mirrors
 * and converge.
 */
final class OverrideSimulation {
  private static final long MEAN_ATTEMPT_INTERVAL_NS = 150 * Scheduler.MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;

  /**
   * The only machine whose disk is damaged. It is never overridden, since it would then hold the
   * only copy.
   */
  private final Machine damagedMachine;

  private final boolean overridesMetadataGroup;

  private OverrideSimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    damagedMachine = scheduler.drawElement(cluster.getMachines());
    overridesMetadataGroup = scheduler.drawChance(0.5);
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler);
    // An override of the metadata group may undo a removal, after which the node must still exist.
    List<Fault> faults =
        profile.faults().stream()
            .filter(fault -> fault != Fault.NODE_REMOVAL && fault != Fault.NODE_REPLACEMENT)
            .toList();
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, profile.withFaults(profile.faultIntervalNs(), faults), coverage)) {
      cluster.logEvent("with overrides: " + cluster.profile);
      new OverrideSimulation(cluster).runPhases();
    }
  }

  private void runPhases() {
    Clients clients = new Clients(cluster);
    FaultInjector faults = new FaultInjector(cluster);
    faults.damage.restrictToMachine(damagedMachine);
    Consumers consumers = new Consumers(cluster, clients.history);
    consumers.startShardConsumers();
    if (scheduler.drawChance(0.5)) {
      consumers.startGroup();
    }
    clients.startLoad();
    faults.startRandomFaults();
    while (scheduler.getNowNs() < Simulation.FAULT_PHASE_NS) {
      scheduler.runFor(scheduler.drawDelayNs(MEAN_ATTEMPT_INTERVAL_NS));
      attemptOverride(
          scheduler.drawElement(cluster.getMachines()),
          scheduler
              .getRandom()
              .nextInt(cluster.profile.shardCount() + (overridesMetadataGroup ? 1 : 0)));
    }
    faults.healCluster();
    clients.stopLoad();
    consumers.stopDisruptions();
    clients.workload.createWritesOfAllVertices().forEach(clients::sendUntilSuccessful);
    Supplier<List<String>> unmetConditions =
        () ->
            Streams.concat(
                    findUndeliveredOutboxes().stream(),
                    findDifferingMaps(),
                    consumers.findUnmetConditions().stream())
                .toList();
    Convergence.awaitConvergence(cluster, clients, unmetConditions);
    Convergence.awaitScrub(cluster);
    Convergence.awaitConvergence(cluster, clients, unmetConditions);
    Convergence.checkInternalErrors(cluster);
    Convergence.checkDigests(cluster);
    Convergence.checkSegments(cluster);
    OverrideChecker.checkHistories(cluster);
    for (int shard = 0; shard < cluster.profile.shardCount(); shard++) {
      HistoryChecker.checkOverriddenStreams(
          clients.history,
          shard,
          cluster.observer.getHistories(shard).stream()
              .map(
                  log ->
                      log.stream()
                          .flatMap(entry -> CommitObserver.decodeChanges(entry).stream())
                          .toList())
              .toList());
    }
  }

  static ForceLeaderRequest createRequest(int nodeId, int shard) {
    return ForceLeaderRequest.newBuilder()
        .setNode(nodeId)
        .setShard(shard)
        .setAcceptDataLoss(true)
        .build();
  }

  /** The replica need not have seen the previous override. */
  private void attemptOverride(Machine machine, int shard) {
    SimulatedProcess process = machine.process;
    if (process == null
        || (machine.equals(damagedMachine)
            && cluster.profile.faults().stream()
                .anyMatch(
                    fault ->
                        DiskDamage.FAULTS.contains(fault)
                            || fault == Fault.ROLLING_DISK_REPLACEMENT))
        || !process.hasReplicaMatching(
            shard, replica -> replica.getRaft().leaderId() == Configuration.NO_NODE)) {
      return;
    }
    cluster.logEvent("overriding shard " + shard + " on " + machine);

    ClientConnection.sendRequest(
        cluster,
        process,
        createRequest(machine.nodeId, shard),
        result -> {
          if (!(result instanceof ErrorDetail)) {
            cluster.coverage.increment("override.accepted");
          }
        });
  }

  private Stream<String> findDifferingMaps() {
    ClusterMap newest =
        cluster
            .findNewestTopology()
            .map(topology -> topology.getClusterMap())
            .orElse(ClusterMap.getDefaultInstance());
    return newest.getNodesList().stream()
        .map(node -> cluster.getMachine(node.getId()))
        .filter(
            machine ->
                machine.process == null
                    || !machine.process.getTopology().getClusterMap().equals(newest))
        .map(machine -> machine + " lacks the newest map");
  }

  private List<String> findUndeliveredOutboxes() {
    List<String> unmetConditions = new ArrayList<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      for (int shard = 0; shard < cluster.profile.shardCount(); shard++) {
        Replica replica = process.findReplica(shard);
        for (int target = 0; replica != null && target < cluster.profile.shardCount(); target++) {
          MirrorLink link = replica.getState().findLink(target);
          if (link != null && link.getTrimmedVersion() != link.getTailVersion()) {
            unmetConditions.add(
                "mirrors for shard "
                    + target
                    + " remain in "
                    + Convergence.describeReplica(replica));
          }
        }
      }
    }
    return unmetConditions;
  }
}
