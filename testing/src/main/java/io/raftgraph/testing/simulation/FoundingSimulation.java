package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A run in which concurrent {@code admin init} commands reach empty nodes, while messages are lost
 * and the nodes restart, reboot, and lose or roll back their disks. See
 * journal/simulated-founding-and-credentials.md.
 */
final class FoundingSimulation {
  private static final long FAULT_PHASE_NS = 15 * Scheduler.SECOND_NS;

  /** Exceeds the minute for which {@code PrepareInit} reserves a node. */
  private static final long PROGRESS_TIMEOUT_NS = 90 * Scheduler.SECOND_NS;

  /** The worst fault of a run, which also has the earlier ones. */
  private enum Severity {
    MESSAGE_LOSS,
    CRASH,
    POWER_LOSS,
    DISK_LOSS
  }

  final Scheduler scheduler;
  final Coverage coverage;
  final FoundingChecker checker = new FoundingChecker();

  private final Severity severity;
  private final int replicaCount;
  private final List<Machine> machines;
  private final List<Integer> nodeIds;
  private final boolean hasSeeds;
  private final long meanMessageDelayNs;
  private final long meanFaultIntervalNs;
  private final Map<Integer, FoundingProcess> processesByNode = new HashMap<>();
  private final Map<Integer, SimulatedFileSystem.Image> diskCopiesByNode = new HashMap<>();
  private boolean isHealed;

  private FoundingSimulation(long seed, Coverage coverage) {
    this.coverage = coverage;
    scheduler = new Scheduler(new SplittableRandom(seed));
    severity =
        scheduler.drawChance(0.4)
            ? Severity.DISK_LOSS
            : scheduler.drawElement(List.of(Severity.values()));
    replicaCount = scheduler.drawElement(List.of(1, 3));
    nodeIds =
        IntStream.rangeClosed(1, replicaCount + scheduler.getRandom().nextInt(3)).boxed().toList();
    machines = nodeIds.stream().map(nodeId -> new Machine(nodeId, 0)).toList();
    // A node that has lost its disk has only its seeds.
    hasSeeds = severity == Severity.DISK_LOSS || scheduler.drawChance(0.5);
    meanMessageDelayNs = scheduler.drawElement(List.of(5, 200)) * Scheduler.MILLISECOND_NS;
    meanFaultIntervalNs = scheduler.drawElement(List.of(300, 1500)) * Scheduler.MILLISECOND_NS;
  }

  static void runSeed(long seed, Coverage coverage) {
    new FoundingSimulation(seed, coverage).runAndCheck();
  }

  List<Integer> getSeedIds() {
    return hasSeeds ? nodeIds : List.of();
  }

  /** Runs {@code delivery} after a random delay, or never. */
  void sendMessage(Runnable delivery) {
    if (isHealed || !scheduler.drawChance(0.1)) {
      scheduler.scheduleRandomly(meanMessageDelayNs, delivery);
    }
  }

  /** Like {@link #sendMessage}, to the process that runs on {@code nodeId} at the delivery. */
  void sendToNode(int nodeId, Consumer<FoundingProcess> handler) {
    sendMessage(
        () -> {
          FoundingProcess process = processesByNode.get(nodeId);
          if (process != null) {
            runOnProcess(process, () -> handler.accept(process));
          }
        });
  }

  /** Runs {@code action} unless {@code process} has ended. It may crash at any file operation. */
  void runOnProcess(FoundingProcess process, Runnable action) {
    Machine machine = process.machine;
    if (!process.equals(processesByNode.get(machine.nodeId))) {
      return;
    }
    boolean mayCrash = !isHealed && severity != Severity.MESSAGE_LOSS;
    for (SimulatedFileSystem disk : List.of(machine.disk, machine.witnessDisk)) {
      disk.scheduleCrash(
          mayCrash && scheduler.drawChance(0.03)
              ? scheduler.getRandom().nextInt(12)
              : Integer.MAX_VALUE);
    }
    try {
      action.run();
    } catch (SimulatedCrashError _) {
      coverage.increment("founding.interrupted_file_operation");
      stopProcess(machine);
    }
  }

  void copyDiskSometimes(Machine machine) {
    if (scheduler.drawChance(0.7)) {
      diskCopiesByNode.put(machine.nodeId, machine.disk.captureImage());
    }
  }

  private void runAndCheck() {
    machines.forEach(this::startProcess);
    startCommands();
    if (severity != Severity.MESSAGE_LOSS) {
      scheduleFault();
    }
    scheduler.runFor(FAULT_PHASE_NS);
    isHealed = true;
    scheduler.runFor(PROGRESS_TIMEOUT_NS);
    if (checker.getClusters().isEmpty()) {
      new InitOperator(this, nodeIds, replicaCount).start();
      scheduler.runFor(PROGRESS_TIMEOUT_NS);
    }
    if (checker.getClusters().isEmpty()) {
      throw new PromiseViolation("progress", "a command without faults has created no cluster");
    }
    if (severity != Severity.DISK_LOSS) {
      checker.checkClustersAreDisjoint();
    }
    // These limits are those of docs/operating/deployment.md.
    if (severity.compareTo(replicaCount == 1 ? Severity.CRASH : Severity.POWER_LOSS) <= 0) {
      checker.checkAllNodesAreFounders();
      checker.getClusters().forEach(this::checkNodesServe);
    }
  }

  private void checkNodesServe(ClusterMap map) {
    for (NodeInfo node : map.getNodesList()) {
      if (!Objects.requireNonNull(processesByNode.get(node.getId())).isServing()) {
        throw new PromiseViolation("progress", "node", node.getId(), "does not serve");
      }
    }
  }

  /** A restart ends the reservation that orders commands with different nodes. */
  private void startCommands() {
    if (isHealed) {
      return;
    }
    boolean omitsNode =
        severity == Severity.MESSAGE_LOSS
            && nodeIds.size() > replicaCount
            && scheduler.drawChance(0.5);
    new InitOperator(this, nodeIds.subList(omitsNode ? 1 : 0, nodeIds.size()), replicaCount)
        .start();
    scheduler.scheduleRandomly(
        scheduler.drawChance(0.5) ? meanMessageDelayNs : Scheduler.SECOND_NS, this::startCommands);
  }

  private void scheduleFault() {
    scheduler.scheduleRandomly(
        meanFaultIntervalNs,
        () -> {
          if (!isHealed) {
            injectFault(scheduler.drawElement(machines));
            scheduleFault();
          }
        });
  }

  private void injectFault(Machine machine) {
    stopProcess(machine);
    if (severity == Severity.DISK_LOSS && scheduler.drawChance(0.7)) {
      SimulatedFileSystem.Image copy = diskCopiesByNode.get(machine.nodeId);
      if (copy != null && scheduler.drawChance(0.6)) {
        machine.disk.restoreImage(copy);
      } else {
        machine.disk.wipe();
      }
    }
  }

  private void stopProcess(Machine machine) {
    if (processesByNode.remove(machine.nodeId) != null) {
      scheduler.scheduleRandomly(200 * Scheduler.MILLISECOND_NS, () -> startProcess(machine));
    }
    machine.disk.crashProcess();
    machine.witnessDisk.crashProcess();
    if (severity.compareTo(Severity.POWER_LOSS) >= 0 && scheduler.drawChance(0.4)) {
      machine.disk.losePower(scheduler.getRandom());
      machine.witnessDisk.wipe();
    }
  }

  private void startProcess(Machine machine) {
    FoundingProcess process = new FoundingProcess(this, machine);
    processesByNode.put(machine.nodeId, process);
    process.start();
  }
}
