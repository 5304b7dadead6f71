package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.HistoryChecker;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run: load under faults, a healed phase that must make progress, and the checks. */
final class Simulation implements AutoCloseable {
  static final long FAULT_PHASE_NS = 12 * Scheduler.SECOND_NS;

  /** The share of runs whose workload has evolving requests, which cost several times as much. */
  static final double EVOLVING_PROBABILITY = 0.3;

  private static final long IDLE_THINK_TIME_NS = 10 * Scheduler.SECOND_NS;

  /** By how much the fault phase and the intervals between faults are longer in an idle run. */
  private static final int IDLE_TIME_FACTOR = 8;

  final SimulatedCluster cluster;
  final Clients clients;
  final FaultInjector faults;

  final Consumers consumers;
  private final IndexOperator indexOperator;

  /** Starts the cluster, its clients and its consumers. */
  Simulation(Scheduler scheduler, Profile profile, Coverage coverage) {
    this(new SimulatedCluster(scheduler, profile, coverage));
  }

  Simulation(SimulatedCluster cluster) {
    this(cluster, Clients.DEFAULT_THINK_TIME_NS);
    consumers.startShardConsumers();
  }

  private Simulation(SimulatedCluster cluster, long thinkTimeNs) {
    this.cluster = cluster;
    cluster.logEvent(cluster.profile.toString());
    clients = new Clients(cluster);
    faults = new FaultInjector(cluster);
    consumers = new Consumers(cluster, clients.history);
    clients.startLoad(thinkTimeNs);
    indexOperator = new IndexOperator(cluster, thinkTimeNs);
  }

  /** Runs {@code seed} and returns its {@link Scheduler#getTraceHash}, or throws what it found. */
  static long runSeed(
      long seed,
      Coverage coverage,
      boolean hasIndex,
      List<Fault> frequentFaultChoices,
      double evolvingProbability) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler, hasIndex);
    if (!frequentFaultChoices.isEmpty()) {
      profile = profile.withFrequentFault(scheduler.drawElement(frequentFaultChoices));
    }
    try (Simulation simulation = new Simulation(scheduler, profile, coverage)) {
      AttributionOperator attribution =
          scheduler.drawChance(0.5) ? new AttributionOperator(simulation.cluster) : null;
      simulation.diversifyLoad(evolvingProbability);
      if (scheduler.drawChance(0.2)) {
        simulation.startReusedIdProbe();
      }
      simulation.faults.startRandomFaults();
      scheduler.runFor(FAULT_PHASE_NS);
      simulation.healAndCheck();
      if (attribution != null) {
        attribution.checkChanges(simulation.clients.history);
      }
      coverage.add("simulator.events", scheduler.getEventCount());
      simulation.cluster.observer.getEntries(0).stream()
          .filter(entry -> entry.type() == Entry.COMMAND)
          .forEach(entry -> coverage.increment("shard_0.entries.format_" + entry.payload()[0]));
      return scheduler.getTraceHash();
    }
  }

  /** Only a minority of the machines has faults, so every shard must make progress throughout. */
  static void runMinoritySeed(long seed, Coverage coverage, boolean hasIndex) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile =
        Stream.generate(() -> Profile.draw(scheduler, hasIndex))
            .filter(drawn -> drawn.replicaCount() > 1)
            .findFirst()
            .orElseThrow();
    // MESSAGE_DELAY in the profile would make clients abandon requests.
    profile = profile.withFaults(profile.faultIntervalNs(), List.of(Fault.CRASH));
    try (Simulation simulation = new Simulation(scheduler, profile, coverage)) {
      SimulatedCluster cluster = simulation.cluster;
      simulation.diversifyLoad(EVOLVING_PROBABILITY);
      List<Machine> machines = new ArrayList<>(cluster.getMachines());
      Collections.shuffle(machines, scheduler.getRandom());
      int faultyCount = profile.replicaCount() / 2;
      List<Machine> healthyMachines = machines.subList(faultyCount, machines.size());
      List<ProgressProbe> probes =
          IntStream.range(0, profile.shardCount())
              .mapToObj(
                  shard -> new ProgressProbe(cluster, simulation.clients, healthyMachines, shard))
              .toList();
      probes.forEach(ProgressProbe::start);
      simulation.startReusedIdProbe();
      scheduler.runFor(Scheduler.SECOND_NS);
      simulation.faults.startFaultsOn(machines.subList(0, faultyCount));
      scheduler.runFor(FAULT_PHASE_NS);
      probes.forEach(ProgressProbe::stop);
      simulation.healAndCheck();
    }
  }

  static void runBarrierSeed(long seed, Coverage coverage, boolean hasIndex) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    try (Simulation simulation =
        new Simulation(scheduler, Profile.drawForBarriers(scheduler, hasIndex), coverage)) {
      simulation.startReusedIdProbe();
      simulation.faults.startRandomFaults();
      scheduler.runFor(FAULT_PHASE_NS);
      simulation.healAndCheck();
    }
  }

  private void startReusedIdProbe() {
    ReusedIdProbe probe = new ReusedIdProbe(cluster);
    probe.start();
    cluster.scheduler.schedule(FAULT_PHASE_NS, probe::stop);
  }

  void diversifyLoad(double evolvingProbability) {
    Scheduler scheduler = cluster.scheduler;
    if (scheduler.drawChance(evolvingProbability)) {
      clients.workload.addEvolvingRequests(
          cluster.profile.shardCount(), scheduler.getTrueTimeMs() + TimeUnit.HOURS.toMillis(1));
    }
    if (scheduler.drawChance(0.5)) {
      clients.varyLoad();
    }
    if (scheduler.drawChance(0.3)) {
      clients.varyPolicies();
    }
    if (scheduler.drawChance(0.5)) {
      clients.workload.addLifecycleWrites();
    }
    if (scheduler.drawChance(0.4)) {
      clients.workload.addSourceWrites();
    }
    if (scheduler.drawChance(0.3)) {
      consumers.startGroup();
    }
  }

  /** Consumers keep their nodes active, so they start after the fault phase. */
  static void runIdleSeed(long seed, Coverage coverage, boolean hasIndex) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    Profile profile = Profile.draw(scheduler, hasIndex);
    profile = profile.withFaults(IDLE_TIME_FACTOR * profile.faultIntervalNs(), profile.faults());
    try (Simulation simulation =
        new Simulation(new SimulatedCluster(scheduler, profile, coverage), IDLE_THINK_TIME_NS)) {
      simulation.faults.startRandomFaults();
      scheduler.runFor(IDLE_TIME_FACTOR * FAULT_PHASE_NS);
      simulation.consumers.startShardConsumers();
      simulation.healAndCheck();
    }
  }

  void healAndCheck() {
    faults.healCluster();
    consumers.stopDisruptions();
    clients.stopLoad();
    indexOperator.stopLoad();
    faults.awaitLongPauses();
    clients.workload.createWritesOfAllVertices().forEach(clients::sendUntilSuccessful);
    Convergence.awaitConvergence(cluster, clients, this::findUnmetConditions);
    for (Consistency consistency : List.of(Consistency.LEADER, Consistency.FOLLOWER)) {
      clients.workload.createReadsOfAllElements(consistency).forEach(clients::sendUntilSuccessful);
    }
    Convergence.awaitConvergence(cluster, clients, this::findUnmetConditions);
    Convergence.awaitScrub(cluster);
    Convergence.awaitConvergence(cluster, clients, this::findUnmetConditions);
    indexOperator.checkIndexes(clients, this::findUnmetConditions);
    Convergence.checkInternalErrors(cluster);
    HistoryChecker.checkHistory(clients.history, cluster.observer.getChangesByShard());
    Convergence.checkDigests(cluster);
    Convergence.checkSegments(cluster);
    if (faults.damage.getDamageCount() == 0
        && Convergence.sumCounters(cluster, "raftgraph.retention.history.losses") > 0) {
      throw new PromiseViolation("P4", "retained changes were lost without disk damage");
    }
  }

  private List<String> findUnmetConditions() {
    List<String> unmetConditions = new ArrayList<>();
    if (cluster.observer.getUnmirroredChangeCount() != 0) {
      unmetConditions.add(
          cluster.observer.getUnmirroredChangeCount() + " edge changes have no mirror");
    }
    unmetConditions.addAll(consumers.findUnmetConditions());
    return unmetConditions;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
