package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.HistoryChecker;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One run: load under faults, a healed phase that must make progress, and the checks. */
final class Simulation implements AutoCloseable {
  static final long FAULT_PHASE_NS = 12 * Scheduler.SECOND_NS;

  private static final long IDLE_THINK_TIME_NS = 10 * Scheduler.SECOND_NS;

  /** By how much the fault phase and the intervals between faults are longer in an idle run. */
  private static final int IDLE_TIME_FACTOR = 8;

  final SimulatedCluster cluster;
  final Clients clients;
  final FaultInjector faults;

  private final List<SimulatedConsumer> consumers = new ArrayList<>();

  /** Starts the cluster, its clients and its consumers. */
  Simulation(Scheduler scheduler, Profile profile, Coverage coverage) {
    this(scheduler, profile, coverage, Clients.DEFAULT_THINK_TIME_NS);
    startConsumers();
  }

  private Simulation(Scheduler scheduler, Profile profile, Coverage coverage, long thinkTimeNs) {
    cluster = new SimulatedCluster(scheduler, profile, coverage);
    cluster.logEvent(profile.toString());
    clients = new Clients(cluster);
    faults = new FaultInjector(cluster);
    clients.startLoad(thinkTimeNs);
  }

  private void startConsumers() {
    int shardCount = cluster.profile.shardCount();
    for (int i = 0; i <= shardCount; i++) {
      consumers.add(new SimulatedConsumer(cluster, clients.history, i % shardCount));
    }
  }

  /** Runs {@code seed} and returns its {@link Scheduler#getTraceHash}, or throws what it found. */
  static long runSeed(long seed, Coverage coverage, List<Fault> frequentFaultChoices) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler);
    if (!frequentFaultChoices.isEmpty()) {
      profile = profile.withFrequentFault(scheduler.drawElement(frequentFaultChoices));
    }
    try (Simulation simulation = new Simulation(scheduler, profile, coverage)) {
      simulation.faults.startRandomFaults();
      scheduler.runFor(FAULT_PHASE_NS);
      simulation.healAndCheck();
      coverage.add("simulator.events", scheduler.getEventCount());
      simulation.cluster.observer.getEntries(0).stream()
          .filter(entry -> entry.type() == Entry.COMMAND)
          .forEach(entry -> coverage.increment("shard_0.entries.format_" + entry.payload()[0]));
      return scheduler.getTraceHash();
    }
  }

  /** Consumers keep their nodes active, so they start after the fault phase. */
  static void runIdleSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler);
    profile = profile.withFaults(IDLE_TIME_FACTOR * profile.faultIntervalNs(), profile.faults());
    try (Simulation simulation = new Simulation(scheduler, profile, coverage, IDLE_THINK_TIME_NS)) {
      simulation.faults.startRandomFaults();
      scheduler.runFor(IDLE_TIME_FACTOR * FAULT_PHASE_NS);
      simulation.startConsumers();
      simulation.healAndCheck();
    }
  }

  void healAndCheck() {
    faults.healCluster();
    consumers.forEach(SimulatedConsumer::stopDisruptions);
    clients.stopLoad();
    clients.workload.createWritesOfAllVertices().forEach(clients::sendUntilSuccessful);
    Convergence.awaitSettlement(cluster, clients, this::findObstacles);
    for (Consistency consistency : List.of(Consistency.LEADER, Consistency.FOLLOWER)) {
      clients.workload.createReadsOfAllElements(consistency).forEach(clients::sendUntilSuccessful);
    }
    Convergence.awaitSettlement(cluster, clients, this::findObstacles);
    HistoryChecker.checkHistory(clients.history, cluster.observer.getChangesByShard());
    Convergence.checkDigests(cluster);
    Convergence.checkSegments(cluster);
    if (!faults.damage.hasDamagedDisk()
        && Convergence.sumCounters(cluster, "raftgraph.retention.history.losses") > 0) {
      throw new PromiseViolation("P4", "retained changes were lost without disk damage");
    }
  }

  private List<String> findObstacles() {
    List<String> obstacles = new ArrayList<>();
    if (cluster.observer.getUnmirroredChangeCount() != 0) {
      obstacles.add(cluster.observer.getUnmirroredChangeCount() + " edge changes have no mirror");
    }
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
