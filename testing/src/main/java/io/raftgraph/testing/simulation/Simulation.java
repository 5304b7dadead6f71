package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.testing.history.HistoryChecker;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** One run: load under faults, a healed phase that must make progress, and the checks. */
final class Simulation implements AutoCloseable {
  private static final long FAULT_PHASE_NS = 12 * Scheduler.SECOND_NS;
  private static final long PROGRESS_TIMEOUT_NS = 60 * Scheduler.SECOND_NS;
  private static final long BACKFILL_STEP_TIMEOUT_NS = 3 * Scheduler.SECOND_NS;
  private static final long MAX_BACKFILL_NS = 300 * Scheduler.SECOND_NS;
  private static final String BACKFILL_COUNTER = "raftgraph.repair.backfilled.segments";

  final SimulatedCluster cluster;
  final Clients clients;
  final FaultInjector faults;

  private final Scheduler scheduler;
  private final List<SimulatedConsumer> consumers = new ArrayList<>();

  /** Starts the cluster, its clients and its consumers. */
  Simulation(Scheduler scheduler, Profile profile, Coverage coverage) {
    this.scheduler = scheduler;
    cluster = new SimulatedCluster(scheduler, profile, coverage);
    cluster.logEvent(profile.toString());
    clients = new Clients(cluster);
    faults = new FaultInjector(cluster);
    for (int i = 0; i <= profile.shardCount(); i++) {
      consumers.add(new SimulatedConsumer(cluster, clients.history, i % profile.shardCount()));
    }
    clients.startLoad();
  }

  /** Runs {@code seed} and returns its {@link Scheduler#getTraceHash}, or throws what it found. */
  static long runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    try (Simulation simulation = new Simulation(scheduler, Profile.draw(scheduler), coverage)) {
      simulation.faults.startRandomFaults();
      scheduler.runFor(FAULT_PHASE_NS);
      simulation.healAndCheck();
      coverage.add("simulator.events", scheduler.getEventCount());
      return scheduler.getTraceHash();
    }
  }

  void healAndCheck() {
    faults.healCluster();
    consumers.forEach(SimulatedConsumer::stopDisruptions);
    clients.stopLoad();
    clients.workload.createWritesOfAllVertices().forEach(clients::sendUntilSuccessful);
    awaitSettlement();
    for (Consistency consistency : List.of(Consistency.LEADER, Consistency.FOLLOWER)) {
      clients.workload.createReadsOfAllElements(consistency).forEach(clients::sendUntilSuccessful);
    }
    awaitSettlement();
    HistoryChecker.checkHistory(clients.history, cluster.observer.getChangesByShard());
    Convergence.checkDigests(cluster);
    if (!faults.damage.hasDamagedDisk() && sumCounters("raftgraph.retention.history.losses") > 0) {
      throw new PromiseViolation("P4", "retained changes were lost without disk damage");
    }
  }

  private void awaitSettlement() {
    BooleanSupplier isSettled = () -> clients.getPendingCount() == 0 && findObstacles().isEmpty();

    // Only a backfill may take longer: its duration grows with the number of segments.
    long timeoutEndNs = scheduler.getNowNs() + PROGRESS_TIMEOUT_NS;
    boolean isBackfilling =
        scheduler.runUntil(
            () ->
                clients.getPendingCount() == 0
                    && findObstacles().stream()
                        .allMatch(obstacle -> obstacle.startsWith(Convergence.AWAITS_BACKFILL)),
            PROGRESS_TIMEOUT_NS);
    boolean settled = scheduler.runUntil(isSettled, timeoutEndNs - scheduler.getNowNs());
    long deadlineNs = scheduler.getNowNs() + MAX_BACKFILL_NS;
    while (!settled && isBackfilling && scheduler.getNowNs() < deadlineNs) {
      double segmentCount = sumCounters(BACKFILL_COUNTER);
      settled = scheduler.runUntil(isSettled, BACKFILL_STEP_TIMEOUT_NS);
      isBackfilling = sumCounters(BACKFILL_COUNTER) > segmentCount;
    }
    if (!settled) {
      throw new PromiseViolation(
          "progress", clients.getPendingCount(), "requests are pending, and", findObstacles());
    }
  }

  private double sumCounters(String name) {
    return cluster.getProcesses().stream()
        .mapToDouble(process -> process.getMeterRegistry().counter(name).count())
        .sum();
  }

  private List<String> findObstacles() {
    List<String> obstacles = new ArrayList<>(Convergence.findObstacles(cluster));
    for (SimulatedConsumer consumer : consumers) {
      if (!consumer.hasCaughtUp()) {
        obstacles.add(consumer.toString());
      }
    }
    return obstacles;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
