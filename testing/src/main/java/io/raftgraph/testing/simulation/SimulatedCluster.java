package io.raftgraph.testing.simulation;

import com.google.common.base.Throwables;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.engine.runtime.NodeConfig;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.storage.file.StorageFullException;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machines of a run. Starts and stops their processes as a supervisor would. */
final class SimulatedCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final long SUPERVISION_INTERVAL_NS = 30 * Scheduler.MILLISECOND_NS;
  private static final long HALT_DOWNTIME_NS = 500 * Scheduler.MILLISECOND_NS;

  final Scheduler scheduler;
  final long creationTimeNs;
  final Profile profile;
  final Settings settings;
  final Coverage coverage;

  /** Whether writes have a principal, as with authentication. */
  boolean hasPrincipals;

  final Network network;
  final CommitObserver observer;
  final LogCopies logCopies;

  final FormatChecker formatChecker = new FormatChecker(this);
  final DiskConfirmations confirmations = new DiskConfirmations(this);

  /** The highest feature level that a node has had in its map. */
  int highestFeatureLevel;

  /** Whether a node has read a wall clock that differed from true time. */
  boolean hasReadWrongClock;

  /** The unexpected exceptions that the processes survived which have ended since. */
  long internalErrorCount;

  /** Until when a {@link Fault#LOW_DISK_SPACE} fault lasts. */
  long lowDiskEndNs = Long.MIN_VALUE;

  /** The processes that have ended. */
  long exitCount;

  /** The request ids that those processes did not check. */
  private long uncheckedRequestIdCount;

  /** Learns of each node whose release has refused a feature level, at its start or later. */
  BiConsumer<Machine, RaftGraphException> levelRefusalListener =
      (machine, error) -> {
        throw new AssertionError(machine + " refused to run: " + error, error);
      };

  /** Runs once the engine of a process exists, before its first cycle. */
  Consumer<SimulatedProcess> engineListener = _ -> {};

  private final List<Machine> machines = new ArrayList<>();
  private final boolean logsEvents = LOG.isInfoEnabled();

  SimulatedCluster(Scheduler scheduler, Profile profile, Coverage coverage) {
    this(scheduler, profile, coverage, SimulatedCluster::createDefaultMap);
  }

  /** {@code createMap} runs before the nodes start, and may prepare their disks. */
  SimulatedCluster(
      Scheduler scheduler,
      Profile profile,
      Coverage coverage,
      BiFunction<SimulatedCluster, List<NodeInfo>, ClusterMap> createMap) {
    this.scheduler = scheduler;
    creationTimeNs = scheduler.getNowNs();
    this.profile = profile;
    this.coverage = coverage;
    settings = overrideSettings(Map.of());

    network = new Network(this, scheduler);
    observer = new CommitObserver(scheduler, profile.shardCount(), coverage);
    logCopies = new LogCopies(this);
    List<NodeInfo> nodes = Stream.generate(this::addMachine).limit(profile.nodeCount()).toList();
    ClusterMap map = createMap.apply(this, nodes);
    for (Machine machine : machines) {
      SimulatedProcess process = new SimulatedProcess(this, machine);
      startProcess(process, () -> Engine.create(process.createConfig(), process, map));
    }
    superviseMachines();
    new SuspensionChecker(this).start();
  }

  /** Has the highest feature level, like the map of {@code admin init}. */
  ClusterMap createDefaultMap(List<NodeInfo> nodes) {
    return createMap(nodes, FeatureRange.SUPPORTED.max());
  }

  ClusterMap createMap(List<NodeInfo> nodes, int featureLevel) {
    return Placement.createMap(
            nodes, profile.shardCount(), profile.replicaCount(), scheduler.getRandom())
        .toBuilder()
        .setFeatureLevel(featureLevel)
        .build();
  }

  /** Returns the profile's settings, with {@code overrides}. */
  Settings overrideSettings(Map<String, String> overrides) {
    // The smallest cache evicts all the time.
    Map<String, String> values = new HashMap<>(Map.of("query.list_cache.size", "1KiB"));
    values.putAll(profile.settings());
    values.putAll(overrides);
    return new Settings(values, Engine.SETTINGS);
  }

  /** Adds a machine, whose node starts once a cluster map names it. */
  NodeInfo addMachine() {
    int nodeId = machines.size() + 1;
    machines.add(new Machine(nodeId, profile.diskDelayNs()));
    return describeNode(nodeId);
  }

  NodeInfo describeNode(int nodeId) {
    return NodeInfo.newBuilder()
        .setId(nodeId)
        .setRack("rack-" + nodeId % profile.replicaCount())
        .setGrpcAddress("node-" + nodeId + ".invalid:1")
        .setHttpAddress("node-" + nodeId + ".invalid:2")
        .setPeerAddress("node-" + nodeId + ".invalid:3")
        .build();
  }

  List<Machine> getMachines() {
    return machines;
  }

  Machine getMachine(int nodeId) {
    return machines.get(nodeId - 1);
  }

  List<Machine> getOtherMachines(Machine machine) {
    return machines.stream().filter(other -> other.nodeId != machine.nodeId).toList();
  }

  List<SimulatedProcess> getProcesses() {
    return machines.stream().flatMap(machine -> Stream.ofNullable(machine.process)).toList();
  }

  /** Counts the writes of the whole run that went on without the check for a reused id. */
  long countUncheckedRequestIds() {
    return uncheckedRequestIdCount
        + getProcesses().stream().mapToLong(SimulatedCluster::countUncheckedRequestIds).sum();
  }

  private static long countUncheckedRequestIds(SimulatedProcess process) {
    return (long)
        process.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids").count();
  }

  /** Returns the topology with the newest cluster map among the running nodes. */
  Optional<Topology> findNewestTopology() {
    return getProcesses().stream()
        .map(SimulatedProcess::getTopology)
        .max(Comparator.comparingLong(topology -> topology.getClusterMap().getVersion()));
  }

  /** Kills the node's process, if it runs. The node restarts after {@code downtimeNs}. */
  void crashNode(Machine machine, long downtimeNs) {
    stopProcess(machine, downtimeNs, false);
  }

  void cutPower(Machine machine, long downtimeNs) {
    stopProcess(machine, downtimeNs, true);
    machine.disk.losePower(scheduler.getRandom());
    machine.witnessDisk.wipe();
  }

  /** Fails the run unless an injected fault explains {@code cause}. */
  void onHalted(Machine machine, Throwable cause) {
    if (cause instanceof RaftGraphException error
        && error.getDetail().getMessage().contains("feature level")) {
      crashNode(machine, 0);
      levelRefusalListener.accept(machine, error);
      return;
    }
    List<Throwable> causes = Throwables.getCausalChain(cause);
    boolean interrupted = causes.getLast() instanceof SimulatedCrashError;
    boolean ioFailed = machine.expectsIoFailure && causes.getLast() instanceof IOException;
    boolean diskFull = causes.stream().anyMatch(StorageFullException.class::isInstance);
    if (!interrupted && !ioFailed && !diskFull) {
      throw new AssertionError(machine + " halted: " + cause, cause);
    }
    logEvent(machine + " halted: " + cause);
    coverage.increment(
        interrupted ? "halt.interrupted" : diskFull ? "halt.full_disk" : "halt.failed_fsync");
    if (interrupted && scheduler.drawChance(0.5)) {
      cutPower(machine, scheduler.drawDelayNs(HALT_DOWNTIME_NS));
    } else {
      crashNode(machine, scheduler.drawDelayNs(HALT_DOWNTIME_NS));
    }
  }

  void logEvent(String description) {
    setLogContext("simulator");
    LOG.info("{}", description);
  }

  /** Puts the simulated time and {@code source} where log lines show the thread's name. */
  void setLogContext(Object source) {
    if (logsEvents) {
      Thread.currentThread().setName("%,d ns, %s".formatted(scheduler.getNowNs(), source));
    }
  }

  @Override
  public void close() {
    machines.forEach(machine -> crashNode(machine, 0));
  }

  private void stopProcess(Machine machine, long downtimeNs, boolean silently) {
    SimulatedProcess process = machine.process;
    machine.process = null;
    if (process != null) {
      exitCount++;
      uncheckedRequestIdCount += countUncheckedRequestIds(process);
      process.exit();
      network.announceChange(machine, silently);
    }
    machine.disk.crashProcess();
    machine.witnessDisk.crashProcess();
    machine.expectsIoFailure = false;
    machine.downUntilNs = scheduler.getNowNs() + downtimeNs;
  }

  private void superviseMachines() {
    for (Machine machine : machines) {
      if (machine.process == null
          && !machine.isRemoved
          && machine.downUntilNs <= scheduler.getNowNs()) {
        restartNode(machine);
      }
    }
    scheduler.scheduleRandomly(SUPERVISION_INTERVAL_NS, this::superviseMachines);
  }

  /** Like the server, a node without a stored map takes that of any peer whose map names it. */
  private void restartNode(Machine machine) {
    SimulatedProcess process = new SimulatedProcess(this, machine);
    NodeConfig config = process.createConfig();
    SimulatedProcess seed = scheduler.drawElement(machines).process;
    boolean hasStoredMap;
    try {
      hasStoredMap = Engine.loadClusterMap(config, process).isPresent();
    } catch (RaftGraphException e) {
      levelRefusalListener.accept(machine, e);
      return;
    }
    if (hasStoredMap) {
      startProcess(process, () -> Engine.open(config, process));
    } else if (seed != null && !seed.getEngine().getNode().isFenced()) {
      ClusterMap map = seed.getTopology().getClusterMap();
      if (map.getNodesList().stream().anyMatch(node -> node.getId() == machine.nodeId)) {
        startProcess(process, () -> Engine.join(config, process, map));
      }
    }
  }

  private void startProcess(SimulatedProcess process, Supplier<Engine> factory) {
    logEvent("starting " + process.machine);
    process.machine.process = process;
    process.startEngine(factory);
    network.announceChange(process.machine, false);
  }
}
