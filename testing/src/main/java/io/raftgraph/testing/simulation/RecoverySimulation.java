package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.protobuf.Message;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run in which an operator gives up random nodes, stopped or only cut off, while other faults
 * continue and nodes crash in each step of the recovery. Saved writes may be lost, so {@link
 * RebuildChecker} replaces the history checker. The healed cluster must accept writes, deliver all
 * mirrors and converge.
 */
final class RecoverySimulation {
  static final ForceLeaderRequest REQUEST =
      ForceLeaderRequest.newBuilder().setAcceptDataLoss(true).build();

  private static final long UNTIL_WIPED_NS = 10_000 * Scheduler.SECOND_NS;
  private static final long ROUND_NS = 10 * Scheduler.SECOND_NS;
  private static final int MAX_FINAL_ATTEMPTS = 12;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Clients clients;
  private final FaultInjector faults;
  private final Consumers consumers;
  private final CutOffMajorities cutOffMajorities;

  /**
   * The only machine whose disk is damaged. Each round gives it up, since it could otherwise hold
   * the only copy.
   */
  private final Machine damagedMachine;

  private final List<Runnable> linkRepairs = new ArrayList<>();
  private boolean isHealed;

  private RecoverySimulation(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    clients = new Clients(cluster);
    faults = new FaultInjector(cluster);
    consumers = new Consumers(cluster, clients.history);
    damagedMachine = scheduler.drawElement(cluster.getMachines());
    cutOffMajorities = new CutOffMajorities(cluster);
  }

  static void runSeed(long seed, Coverage coverage, boolean hasIndex) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler, hasIndex);
    // A rebuild of the metadata group may undo a removal, after which the node must still exist.
    List<Fault> faults =
        profile.faults().stream()
            .filter(fault -> fault != Fault.NODE_REMOVAL && fault != Fault.NODE_REPLACEMENT)
            .toList();
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, profile.withFaults(profile.faultIntervalNs(), faults), coverage)) {
      cluster.logEvent("with recoveries: " + cluster.profile);
      new RecoverySimulation(cluster).runPhases();
    }
  }

  private void runPhases() {
    faults.damage.restrictToMachine(damagedMachine);
    consumers.startShardConsumers();
    if (scheduler.drawChance(0.5)) {
      consumers.startGroup();
    }
    if (scheduler.drawChance(0.5)) {
      clients.workload.addLifecycleWrites();
    }
    if (scheduler.drawChance(0.4)) {
      clients.workload.addSourceWrites();
    }
    new PlanIsolationChecker(cluster).start();
    cutOffMajorities.start();
    clients.startLoad();
    IndexOperator indexOperator = new IndexOperator(cluster, Clients.DEFAULT_THINK_TIME_NS);
    faults.startRandomFaults();
    for (int round = scheduler.getRandom().nextInt(2); round >= 0; round--) {
      scheduler.runFor(Scheduler.SECOND_NS + scheduler.drawDelayNs(2 * Scheduler.SECOND_NS));
      runRound();
    }
    isHealed = true;
    faults.healCluster();
    clients.stopLoad();
    indexOperator.stopLoad();
    consumers.stopDisruptions();
    faults.awaitLongPauses();
    finishRecovery();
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
    indexOperator.checkIndexes(clients, unmetConditions);
    Convergence.checkInternalErrors(cluster);
    Convergence.checkDigests(cluster);
    Convergence.checkSegments(cluster);
    RebuildChecker.checkHistories(cluster, clients.history);
  }

  private void runRound() {
    Machine operatorMachine = drawOperatorMachine();
    List<Machine> victims =
        cluster.getOtherMachines(operatorMachine).stream()
            .filter(machine -> machine.equals(damagedMachine) || scheduler.drawChance(0.5))
            .toList();
    cluster.logEvent("giving up " + victims);
    for (Machine victim : victims) {
      for (Machine other :
          cluster.getMachines().stream().filter(machine -> !victims.contains(machine)).toList()) {
        linkRepairs.add(cluster.network.cutLink(victim.nodeId, other.nodeId));
        linkRepairs.add(cluster.network.cutLink(other.nodeId, victim.nodeId));
      }
    }
    if (scheduler.drawChance(0.6)) {
      // Until then, the victims save writes that the others lack.
      scheduler.runFor(scheduler.drawDelayNs(Scheduler.SECOND_NS));
      victims.forEach(victim -> cluster.crashNode(victim, ROUND_NS));
    }
    scheduleCrashes();
    long endNs = scheduler.getNowNs() + ROUND_NS;
    if (scheduler.drawChance(0.2)) {
      scheduler.scheduleRandomly(
          Scheduler.SECOND_NS, () -> sendRequest(drawOperatorMachine(), _ -> {}));
    }
    while (scheduler.getNowNs() < endNs) {
      runRequest(operatorMachine);
      scheduler.runFor(scheduler.drawDelayNs(2 * Scheduler.SECOND_NS));
    }
    linkRepairs.forEach(Runnable::run);
    linkRepairs.clear();
  }

  private Machine drawOperatorMachine() {
    List<Machine> machines = cluster.getOtherMachines(damagedMachine);
    return machines.isEmpty() ? damagedMachine : scheduler.drawElement(machines);
  }

  /** Crashes nodes just after they have prepared a plan, started it, or begun a rebuild. */
  private void scheduleCrashes() {
    for (Machine machine : cluster.getMachines()) {
      long planId = cluster.observer.getLatestPlan().getId();
      scheduleCrash(machine, "prepared", _ -> machine.disk.exists("recovery-plans"));
      scheduleCrash(machine, "started", process -> process.getTopology().getPlanId() != planId);
      scheduleCrash(
          machine,
          "rebuilding",
          process ->
              IntStream.rangeClosed(0, cluster.profile.shardCount())
                  .anyMatch(
                      shard ->
                          process.hasReplicaMatching(
                              shard, replica -> replica.getRaft().isRebuilding())));
    }
  }

  private void scheduleCrash(
      Machine machine, String step, Predicate<SimulatedProcess> hasReachedStep) {
    if (!scheduler.drawChance(0.25)) {
      return;
    }
    Runnable crash =
        () -> {
          if (!isHealed) {
            cluster.coverage.increment("recovery.crash_when_" + step);
            faults.injectFault(
                scheduler.drawElement(List.of(Fault.CRASH, Fault.POWER_LOSS)),
                machine,
                scheduler.drawDelayNs(Scheduler.SECOND_NS));
          }
        };
    long meanDelayNs =
        (cluster.profile.diskDelayNs() + cluster.profile.networkDelayNs())
            * (step.equals("rebuilding") ? 10 : 1);
    scheduler.scheduleWhen(
        () ->
            machine.process != null
                && machine.process.isAlive()
                && hasReachedStep.test(machine.process),
        ROUND_NS,
        () -> scheduler.scheduleRandomly(meanDelayNs, crash));
  }

  /**
   * Stops the nodes of other plans, restarts the fenced members, repeats the request until it has
   * nothing to do, and then wipes them.
   */
  private void finishRecovery() {
    for (int attempt = 0; attempt < MAX_FINAL_ATTEMPTS; attempt++) {
      scheduler.runFor(3 * Scheduler.SECOND_NS);
      long planId = cluster.observer.getLatestPlan().getId();
      Map<Boolean, List<Machine>> machinesByMembership =
          cluster.getProcesses().stream()
              .collect(
                  Collectors.partitioningBy(
                      process -> process.getTopology().getPlanId() == planId,
                      Collectors.mapping(process -> process.machine, Collectors.toList())));
      requireNonNull(machinesByMembership.get(false))
          .forEach(machine -> cluster.crashNode(machine, UNTIL_WIPED_NS));
      List<Machine> members = requireNonNull(machinesByMembership.get(true));
      // Nothing orders independent plans, so one of the stopped nodes may have fenced a member.
      List<Machine> fencedMembers =
          members.stream()
              .filter(machine -> requireNonNull(machine.process).getEngine().getNode().isFenced())
              .toList();
      if (!cluster.observer.hasIndependentPlan()
          && !fencedMembers.stream().allMatch(cutOffMajorities::explainsFence)) {
        throw new PromiseViolation(
            "fence",
            "neither an independent plan nor a cut-off majority has fenced",
            fencedMembers);
      }
      fencedMembers.forEach(machine -> cluster.crashNode(machine, 0));
      if (members.isEmpty() || !fencedMembers.isEmpty()) {
        continue;
      }
      Message result = runRequest(scheduler.drawElement(members));
      boolean isStable =
          cluster.observer.getLatestPlan().getId() == planId
              && !(result instanceof ErrorDetail error
                  && error.getCode() != ErrorCode.CONDITION_FAILED);
      if (isStable && wipeFencedMachines() == 0) {
        return;
      }
    }
    throw new PromiseViolation(
        "progress", "force-leader does not end:", Convergence.findUnmetConditions(cluster));
  }

  private int wipeFencedMachines() {
    List<Machine> machines =
        cluster.getMachines().stream()
            .filter(machine -> machine.downUntilNs > scheduler.getNowNs() + UNTIL_WIPED_NS / 2)
            .toList();
    for (Machine machine : machines) {
      cluster.logEvent("wiping " + machine);
      cluster.logCopies.recordDamage(machine);
      cluster.cutPower(machine, 0);
      machine.disk.wipe();
    }
    return machines.size();
  }

  private Message runRequest(Machine machine) {
    List<Message> results = new ArrayList<>();
    sendRequest(machine, results::add);
    var _ = scheduler.runUntil(() -> !results.isEmpty(), Long.MAX_VALUE / 2);
    return results.getFirst();
  }

  private void sendRequest(Machine machine, Consumer<Message> onResult) {
    if (machine.process == null) {
      onResult.accept(History.NO_RESPONSE);
      return;
    }
    cluster.logEvent("force-leader on " + machine);
    long planId = machine.process.getTopology().getPlanId();
    SimulatedProcess process = machine.process;
    ClientConnection.sendRequest(
        cluster,
        process,
        REQUEST,
        result -> {
          cluster.logEvent(
              "force-leader on "
                  + machine
                  + " ended: "
                  + (result instanceof ErrorDetail error ? error.getMessage() : "OK"));
          if (process.getTopology().getPlanId() != planId) {
            RecoveryPlan plan = RecoveryPlans.getPlan(process.getTopology().getClusterMap());
            boolean losesMetadata =
                RecoveryPlans.findGroup(plan, cluster.profile.shardCount()).isPresent();
            int lostShardCount = plan.getLostGroupsCount() - (losesMetadata ? 1 : 0);
            cluster.coverage.increment("recovery.plans");
            cluster.coverage.add("recovery.metadata_lost", losesMetadata ? 1 : 0);
            cluster.coverage.add(
                "recovery.beside_intact_shard",
                lostShardCount > 0 && lostShardCount < cluster.profile.shardCount() ? 1 : 0);
          }
          onResult.accept(result);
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
