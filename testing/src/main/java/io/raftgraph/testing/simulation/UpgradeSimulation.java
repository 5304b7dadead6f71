package io.raftgraph.testing.simulation;

import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An ordinary run in which a careless operator upgrades the cluster under faults. The operator
 * rolls nodes back at any time, and after a while also requests the finalization at any time. The
 * next release differs only in its {@link FeatureRange}.
 */
final class UpgradeSimulation {
  private static final int NEXT_LEVEL = FeatureRange.SUPPORTED.max() + 1;
  private static final FeatureRange NEXT_RELEASE =
      new FeatureRange(FeatureRange.SUPPORTED.min(), NEXT_LEVEL);
  private static final long RESTART_INTERVAL_NS = 2 * Scheduler.SECOND_NS;
  private static final long FINALIZE_INTERVAL_NS = 200 * Scheduler.MILLISECOND_NS;
  private static final long PROMISE_DELAY_NS = 600 * Scheduler.MILLISECOND_NS;
  private static final long DOWNTIME_NS = 100 * Scheduler.MILLISECOND_NS;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final FeatureLevelChecker checker;
  private boolean hasFaults = true;

  private UpgradeSimulation(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster;
    scheduler = cluster.scheduler;
    checker = new FeatureLevelChecker(cluster, NEXT_LEVEL);
    cluster.levelRefusalListener =
        (machine, error) -> {
          checker.checkRefusal(machine, error);
          machine.featureRange = NEXT_RELEASE;
        };
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    // No other run has the behavior of a cluster whose upgrade to this release is not finalized.
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler,
            Profile.draw(scheduler),
            coverage,
            (newCluster, nodes) -> newCluster.createMap(nodes, FeatureRange.SUPPORTED.min()));
    try (Simulation simulation = new Simulation(cluster)) {
      new UpgradeSimulation(simulation).runAndCheck();
    }
  }

  private void runAndCheck() {
    simulation.diversifyLoad(Simulation.EVOLVING_PROBABILITY);
    checker.start();
    simulation.faults.startRandomFaults();
    changeRandomRelease();
    scheduler.schedule(
        scheduler.getRandom().nextLong(Simulation.FAULT_PHASE_NS / 2), this::requestFinalization);
    scheduler.runFor(Simulation.FAULT_PHASE_NS);
    hasFaults = false;
    simulation.healAndCheck();
    Convergence.awaitConvergence(cluster, simulation.clients, checker::findUnmetConditions);
    checker.checkSnapshots();
  }

  private void changeRandomRelease() {
    if (hasFaults) {
      List<Machine> outdated = listOutdatedMachines();
      if (scheduler.drawChance(0.25)) {
        installRelease(scheduler.drawElement(cluster.getMachines()), FeatureRange.SUPPORTED);
      } else if (!outdated.isEmpty()) {
        installRelease(scheduler.drawElement(outdated), NEXT_RELEASE);
      }
    } else {
      listOutdatedMachines().forEach(machine -> installRelease(machine, NEXT_RELEASE));
    }
    scheduler.scheduleRandomly(
        RESTART_INTERVAL_NS / cluster.getMachines().size(), this::changeRandomRelease);
  }

  private List<Machine> listOutdatedMachines() {
    return cluster.getMachines().stream()
        .filter(machine -> !machine.featureRange.equals(NEXT_RELEASE))
        .toList();
  }

  private void installRelease(Machine machine, FeatureRange range) {
    cluster.logEvent("installing a release with " + range + " on " + machine);
    machine.featureRange = range;
    cluster.crashNode(machine, scheduler.drawDelayNs(DOWNTIME_NS));
  }

  private void requestFinalization() {
    checker.recordRequest();
    if (hasFaults && listOutdatedMachines().isEmpty() && scheduler.drawChance(0.5)) {
      raceWithPromises();
    }
    ClientConnection.sendToRandomNode(
        cluster,
        FinalizeUpgradeRequest.getDefaultInstance(),
        result -> {
          if (result instanceof FinalizeUpgradeResponse response
              && response.getFeatureLevel() == NEXT_LEVEL) {
            checker.checkAcknowledgement();
            cluster.coverage.increment(
                hasFaults ? "upgrade.finalized_under_faults" : "upgrade.finalized_after_faults");
          } else {
            cluster.logEvent("not finalized: " + result.toString().strip());
            removeAbsentNodes();
            scheduler.scheduleRandomly(FINALIZE_INTERVAL_NS, this::requestFinalization);
          }
        });
  }

  /** Delays the promise of one node, and changes the cluster after the others have promised. */
  private void raceWithPromises() {
    Machine slowMachine = scheduler.drawElement(cluster.getMachines());
    slowMachine.stallsBackgroundTasks = true;
    scheduler.schedule(PROMISE_DELAY_NS, () -> slowMachine.stallsBackgroundTasks = false);
    scheduler.schedule(
        PROMISE_DELAY_NS / 4,
        () -> {
          if (hasFaults) {
            disruptFinalization(scheduler.drawElement(cluster.getMachines()));
          }
        });
  }

  private void disruptFinalization(Machine machine) {
    switch (scheduler.getRandom().nextInt(3)) {
      case 0 -> {
        machine.featureRange = FeatureRange.SUPPORTED;
        cluster.cutPower(machine, 0);
      }
      case 1 -> {
        if (simulation.faults.damage.wipeDisk(machine, 0)) {
          machine.featureRange = FeatureRange.SUPPORTED;
        }
      }
      default -> {
        if (cluster.getMachines().size()
            < cluster.profile.nodeCount() + FaultInjector.MAX_ADDED_NODES) {
          ClientConnection.sendToRandomNode(
              cluster,
              MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build(),
              _ -> {});
        }
      }
    }
  }

  /** A fault may add a node again whose machine is gone, and the finalization needs all nodes. */
  private void removeAbsentNodes() {
    for (Machine machine : cluster.getMachines()) {
      if (machine.isRemoved && !hasFaults) {
        ClientConnection.sendToRandomNode(
            cluster, MembershipChange.newBuilder().setRemoveNode(machine.nodeId).build(), _ -> {});
      }
    }
  }
}
