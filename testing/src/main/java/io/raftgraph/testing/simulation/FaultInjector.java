package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Injects the faults of a {@link Profile} at random times, and ends all of them on request. */
final class FaultInjector {
  private static final long MEAN_DURATION_NS = 1200 * Scheduler.MILLISECOND_NS;
  static final int MAX_ADDED_NODES = 2;

  /** Half of the automatic {@code disk.reserve}. */
  private static final long LOW_FREE_BYTES = 512 << 20;

  /** The part of {@link Convergence}'s timeout during which a process may still be paused. */
  private static final long MAX_REMAINING_PAUSE_NS = 45 * Scheduler.SECOND_NS;

  /** Bounds the offsets that are never corrected, which cluster time may follow. */
  private static final long MAX_CLOCK_OFFSET_MS = 60_000;

  private static final List<Duration> TEMPORARY_CLOCK_ERRORS =
      List.of(Duration.ofMinutes(10), Duration.ofDays(2), Duration.ofDays(365));

  /** The faults that leave other nodes healthy. */
  private static final List<Fault> NODE_FAULTS =
      List.of(
          Fault.CRASH,
          Fault.POWER_LOSS,
          Fault.FAILED_FSYNC,
          Fault.FULL_DISK,
          Fault.LOW_DISK_SPACE,
          Fault.LOW_MEMORY,
          Fault.SLOW_DISK,
          Fault.BIT_ROT,
          Fault.WIPED_DISK,
          Fault.PAUSE,
          Fault.CLOCK_JUMP,
          Fault.MAJORITY_CLOCK_JUMP,
          Fault.SLOW_CPU,
          Fault.SLOW_NETWORK,
          Fault.ISOLATION,
          Fault.PARTIAL_PARTITION,
          Fault.ONE_WAY_PARTITION,
          Fault.CONNECTION_RESET,
          Fault.GRACEFUL_RESTART);

  final DiskDamage damage;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Network network;
  private final ShardPartitions partitions;
  private final NodeProcedures procedures;
  private final Set<Runnable> pendingUndos = new LinkedHashSet<>();
  private boolean healed;
  private long lastPauseEndNs;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    network = cluster.network;
    damage = new DiskDamage(cluster);
    procedures = new NodeProcedures(cluster, damage, () -> healed);
    partitions = new ShardPartitions(cluster, this::undoAfter);
  }

  void startRandomFaults() {
    // Bursts put a second fault into the short recovery from the first.
    long meanDelayNs = cluster.profile.faultIntervalNs() / (scheduler.drawChance(0.25) ? 30 : 1);
    scheduler.scheduleRandomly(
        meanDelayNs,
        () -> {
          if (!healed) {
            injectRandomFault();
            startRandomFaults();
          }
        });
  }

  /** Injects long faults of {@link #NODE_FAULTS} at random times, only into {@code machines}. */
  void startFaultsOn(List<Machine> machines) {
    if (healed) {
      return;
    }
    Fault fault = scheduler.drawElement(NODE_FAULTS);
    Machine machine = scheduler.drawElement(machines);
    if (injectFault(
        fault,
        machine,
        scheduler.drawDelayNs(MEAN_DURATION_NS * scheduler.drawElement(List.of(1, 10))))) {
      cluster.coverage.increment("fault.of_minority." + fault);
    }
    scheduler.scheduleRandomly(
        3 * cluster.profile.faultIntervalNs(), () -> startFaultsOn(machines));
  }

  /** Ends all faults. A pause, a scheduled crash or a failing fsync may still take effect once. */
  void healCluster() {
    cluster.logEvent("healing");
    healed = true;
    pendingUndos.forEach(Runnable::run);
    pendingUndos.clear();
    cluster.getMachines().forEach(machine -> machine.downUntilNs = 0);
  }

  /** Runs until no pause outlasts the progress timeout. {@link #healCluster} ends no pause. */
  void awaitLongPauses() {
    long excessNs = lastPauseEndNs - scheduler.getNowNs() - MAX_REMAINING_PAUSE_NS;
    if (excessNs > 0) {
      scheduler.runFor(excessNs);
    }
  }

  /** Injects {@code fault} for {@code durationNs}, and returns false if it does not apply now. */
  boolean injectFault(Fault fault, Machine machine, long durationNs) {
    cluster.logEvent(
        fault + " on " + machine + " for " + durationNs / Scheduler.MILLISECOND_NS + " ms");
    SplittableRandom random = scheduler.getRandom();
    switch (fault) {
      case CRASH -> cluster.crashNode(machine, durationNs);
      case POWER_LOSS -> cluster.cutPower(machine, durationNs);
      case CLUSTER_POWER_LOSS ->
          cluster
              .getMachines()
              .forEach(each -> cluster.cutPower(each, random.nextLong(durationNs)));
      case CONFIRMED_REBOOT ->
          cluster.confirmations.rebootBesideDeadNode(machine, healed ? 0 : 2 * durationNs);
      case FULL_DISK -> {
        machine.disk.setCapacityBytes(machine.disk.getUsedBytes() + random.nextInt(4096));
        undoAfter(
            durationNs,
            () -> machine.disk.setCapacityBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES));
      }
      case LOW_DISK_SPACE -> {
        machine.disk.setForeignBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES - LOW_FREE_BYTES);
        cluster.lowDiskEndNs =
            Math.max(cluster.lowDiskEndNs, scheduler.getNowNs() + 3 * durationNs);
        undoAfter(3 * durationNs, () -> machine.disk.setForeignBytes(0));
      }
      case LOW_MEMORY -> {
        restartWithSettings(machine, cluster.overrideSettings(Map.of("memory.limit", "1B")));
        undoAfter(3 * durationNs, () -> restartWithSettings(machine, null));
      }
      case SLOW_DISK -> {
        machine.diskDelayNs = random.nextLong(Math.min(durationNs, Scheduler.SECOND_NS));
        undoAfter(durationNs, () -> machine.diskDelayNs = cluster.profile.diskDelayNs());
      }
      case CLOCK_JUMP ->
          machine.wallClockOffsetMs = random.nextLong(-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS);
      case SLOW_CPU -> {
        machine.extraCpuStepNs = random.nextLong(300 * Scheduler.MICROSECOND_NS);
        undoAfter(2 * durationNs, () -> machine.extraCpuStepNs = 0);
      }
      case SLOW_NETWORK -> {
        machine.extraNetworkDelayNs = random.nextLong(100 * Scheduler.MILLISECOND_NS);
        undoAfter(2 * durationNs, () -> machine.extraNetworkDelayNs = 0);
      }
      case ISOLATION, PARTIAL_PARTITION, ONE_WAY_PARTITION -> cutLinks(fault, machine, durationNs);
      case CONNECTION_RESET -> network.resetConnections(machine);
      case MESSAGE_LOSS -> {
        network.lossProbability = random.nextDouble(0.3);
        undoAfter(durationNs, () -> network.lossProbability = 0);
      }
      case MESSAGE_DELAY -> {
        network.delayProbability = random.nextDouble(0.3);
        undoAfter(2 * durationNs, () -> network.delayProbability = 0);
      }
      case MESSAGE_DUPLICATION -> {
        network.duplicationProbability = random.nextDouble(0.5);
        undoAfter(3 * durationNs, () -> network.duplicationProbability = 0);
      }
      default -> {
        return injectConditionalFault(fault, machine, durationNs);
      }
    }
    return true;
  }

  private void restartWithSettings(Machine machine, @Nullable Settings settings) {
    machine.settings = settings;
    if (machine.process != null) {
      cluster.crashNode(machine, 0);
    }
  }

  private void injectRandomFault() {
    Fault fault = scheduler.drawElement(cluster.profile.faults());
    if (cluster.profile.faults().contains(Fault.ROLLED_BACK_DISK)) {
      damage.takeBackup(scheduler.drawElement(cluster.getMachines()));
    }
    long durationNs =
        scheduler.drawDelayNs(MEAN_DURATION_NS / (scheduler.drawChance(0.3) ? 30 : 1));
    boolean isClusterIdle =
        cluster.getProcesses().stream()
            .allMatch(process -> process.getLoops().getFirst().isNodeIdle());
    if (injectFault(fault, scheduler.drawElement(cluster.getMachines()), durationNs)) {
      cluster.coverage.add("fault.in_idle_cluster", isClusterIdle ? 1 : 0);
      cluster.coverage.increment("fault." + fault);
    } else {
      cluster.logEvent(fault + " was skipped");
    }
  }

  private boolean injectConditionalFault(Fault fault, Machine machine, long durationNs) {
    return switch (fault) {
      case MAJORITY_CLOCK_JUMP -> shiftClocks(machine, 3 * durationNs);
      case NODE_REMOVAL -> {
        procedures.removeNode(machine);
        yield true;
      }
      case NODE_REPLACEMENT -> procedures.replaceNode();
      case ROLLING_DISK_REPLACEMENT -> procedures.replaceDisks();
      case BIT_ROT -> damage.flipBit(machine);
      case WIPED_DISK -> damage.wipeDisk(machine, durationNs);
      case ROLLED_BACK_DISK -> damage.restoreBackup(machine, durationNs);
      default -> {
        SimulatedProcess process = machine.process;
        if (process != null) {
          injectProcessFault(fault, process, durationNs);
        }
        yield process != null;
      }
    };
  }

  private void injectProcessFault(Fault fault, SimulatedProcess process, long durationNs) {
    Machine machine = process.machine;
    switch (fault) {
      case CRASH_DURING_FILE_OPERATION ->
          machine.disk.scheduleCrash(scheduler.getRandom().nextInt(200));
      case FAILED_FSYNC -> {
        machine.expectsIoFailure = true;
        machine.disk.failNextSync();
      }
      case PAUSE -> {
        process.pause(durationNs);
        lastPauseEndNs = Math.max(lastPauseEndNs, scheduler.getNowNs() + durationNs);
      }
      case LEADER_PARTITION -> partitions.partitionLeader(process, 2 * durationNs);
      case PARTITION_DURING_MOVE -> partitions.partitionDuringMove(process, durationNs / 2);
      case MEMBERSHIP_CHANGE -> changeMembership(process);
      case GRACEFUL_RESTART -> {
        Runnable stopNode =
            () -> scheduler.schedule(0, () -> cluster.crashNode(machine, healed ? 0 : durationNs));
        process.runOnNode(() -> process.getEngine().handOverLeadership(stopNode));
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of a process");
    }
  }

  /**
   * Shifts all clocks, or all but that of {@code machine}, once the nodes have agreed on a time.
   */
  private boolean shiftClocks(Machine machine, long durationNs) {
    if (!cluster.getProcesses().stream()
        .allMatch(process -> process.getEngine().getClock().isConfirmed())) {
      return false;
    }
    long errorMs =
        scheduler.drawElement(TEMPORARY_CLOCK_ERRORS).toMillis()
            * (scheduler.drawChance(0.7) ? 1 : -1);
    for (Machine shifted :
        scheduler.drawChance(0.5) ? cluster.getMachines() : cluster.getOtherMachines(machine)) {
      shifted.wallClockOffsetMs = errorMs;
      undoAfter(durationNs, () -> shifted.wallClockOffsetMs = 0);
    }
    return true;
  }

  private void cutLinks(Fault fault, Machine machine, long durationNs) {
    boolean cutsOutgoing = fault != Fault.ONE_WAY_PARTITION || scheduler.drawChance(0.5);
    boolean cutsIncoming = fault != Fault.ONE_WAY_PARTITION || !cutsOutgoing;
    for (Machine other : cluster.getOtherMachines(machine)) {
      boolean isAffected = fault != Fault.PARTIAL_PARTITION || scheduler.drawChance(0.5);
      if (isAffected && cutsOutgoing) {
        undoAfter(durationNs, network.cutLink(machine.nodeId, other.nodeId));
      }
      if (isAffected && cutsIncoming) {
        undoAfter(durationNs, network.cutLink(other.nodeId, machine.nodeId));
      }
    }
  }

  private void changeMembership(SimulatedProcess process) {
    Profile profile = cluster.profile;
    int nodeId = scheduler.drawElement(cluster.getMachines()).nodeId;
    MembershipChange.Builder change = MembershipChange.newBuilder();
    switch (scheduler.getRandom().nextInt(8)) {
      case 0, 1 ->
          change.setAddNode(
              cluster.getMachines().size() < profile.nodeCount() + MAX_ADDED_NODES
                  ? cluster.addMachine()
                  : cluster.describeNode(nodeId));
      case 2, 3, 4 -> change.setDrainNode(nodeId);
      case 5 -> change.setUndrainNode(nodeId);
      case 6 -> change.setRebalance(MembershipChange.Rebalance.getDefaultInstance());
      default ->
          change
              .getPreferLeaderBuilder()
              .setNode(nodeId)
              .setShard(scheduler.getRandom().nextInt(profile.shardCount()));
    }
    ClientConnection.sendRequest(
        cluster,
        process,
        change.build(),
        result -> {
          if (!(result instanceof ErrorDetail)) {
            cluster.coverage.increment("membership." + change.getChangeCase());
          }
        });
  }

  private void undoAfter(long durationNs, Runnable undo) {
    pendingUndos.add(undo);
    scheduler.schedule(
        healed ? 0 : durationNs,
        () -> {
          if (pendingUndos.remove(undo)) {
            undo.run();
          }
        });
  }
}
