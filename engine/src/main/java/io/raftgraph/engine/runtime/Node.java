package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The state that all loops of a node share. Thread-safe. */
public final class Node {
  /** How long the node stays active after {@link #markActive}, at least and at most. */
  private static final long MIN_ACTIVE_TIME_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long MAX_ACTIVE_TIME_NS = TimeUnit.MILLISECONDS.toNanos(450);

  private final NodeConfig config;
  private final Platform platform;
  private final List<EngineLoop> loops = new ArrayList<>();
  private final int[] loopIndexByShard;
  private final Routes routes;
  private final NodeFailures failures;
  private final List<Supplier<List<Problem>>> problemSources = new CopyOnWriteArrayList<>();
  private final ClusterLoad load = new ClusterLoad();
  private final PeerHealth peerHealth;
  private final DiskStalls diskStalls;
  private final IndexNodes indexNodes;
  private volatile long activeUntilNs;
  private volatile String boltAddress = "";
  private volatile boolean isStopping;
  private volatile boolean isFenced;
  private volatile LongSupplier clusterTimeMs = () -> 0;

  public Node(NodeConfig config, Platform platform, ClusterMap clusterMap) {
    this.config = config;
    this.platform = platform;
    this.failures = new NodeFailures(config.nodeId(), platform);
    addProblemSource(failures::listProblems);
    this.peerHealth = new PeerHealth(config.nodeId(), platform, load);
    addProblemSource(peerHealth::listProblems);
    addProblemSource(this::listShutdownProblems);
    this.indexNodes = new IndexNodes(peerHealth, platform);
    this.diskStalls = new DiskStalls(config.nodeId());
    addProblemSource(diskStalls::listProblems);

    this.loopIndexByShard = assignLoops(config, new Topology(clusterMap));
    for (int index = 0; index < config.loopCount(); index++) {
      loops.add(new EngineLoop(this, index, new Topology(clusterMap)));
    }
    routes = new Routes(platform);
  }

  /**
   * Starts to probe the peers. Those that share a shard are probed at least every {@code
   * idleIntervalNs}.
   */
  public void startProbes(long idleIntervalNs) {
    EngineLoop loop = loops.getFirst();
    new PeerProber(loop, peerHealth, new RelaySelector(loop, routes, peerHealth), idleIntervalNs)
        .start();
  }

  public ClusterLoad getLoad() {
    return load;
  }

  public PeerHealth getPeerHealth() {
    return peerHealth;
  }

  /**
   * Gives each shard the loop that is least loaded on the shard's nodes. Nodes that start from the
   * same map with equally many loops agree, so a shard's Raft messages arrive on the loop that owns
   * it.
   */
  private static int[] assignLoops(NodeConfig config, Topology topology) {
    int[] loopIndexes = new int[topology.getMetadataShard() + 1];
    Map<Integer, int[]> loadsByNode = new HashMap<>();
    for (int shard = 0; shard < loopIndexes.length; shard++) {
      List<int[]> loads =
          topology.getPlacement(shard).getNodesList().stream()
              .map(node -> loadsByNode.computeIfAbsent(node, _ -> new int[config.loopCount()]))
              .collect(Collectors.toCollection(ArrayList::new));
      // The preferred leader counts twice.
      loads.add(loads.getFirst());
      int loopIndex =
          IntStream.range(0, config.loopCount())
              .boxed()
              .min(
                  Comparator.comparingInt(
                      loop -> loads.stream().mapToInt(load -> load[loop]).sum()))
              .orElseThrow();
      loads.forEach(load -> load[loopIndex]++);
      loopIndexes[shard] = loopIndex;
    }
    return loopIndexes;
  }

  public NodeConfig getConfig() {
    return config;
  }

  public Platform getPlatform() {
    return platform;
  }

  public void setClusterTimeSource(LongSupplier clusterTimeMs) {
    this.clusterTimeMs = clusterTimeMs;
  }

  /** Returns the cluster time that clients are told, which is 0 while it is unknown. */
  long getClusterTimeMs() {
    return clusterTimeMs.getAsLong();
  }

  public NodeFailures getFailures() {
    return failures;
  }

  public IndexNodes getIndexNodes() {
    return indexNodes;
  }

  public DiskStalls getDiskStalls() {
    return diskStalls;
  }

  /** Adds the problems of {@code source} to {@code status}. The control loop calls it. */
  public void addProblemSource(Supplier<List<Problem>> source) {
    problemSources.add(source);
  }

  public List<Problem> listProblems() {
    return problemSources.stream().flatMap(source -> source.get().stream()).toList();
  }

  /** Returns the advertised Bolt address, which is not in the cluster map. Empty without one. */
  public String getBoltAddress() {
    return boltAddress;
  }

  public void setBoltAddress(String boltAddress) {
    this.boltAddress = boltAddress;
  }

  /** Records that a planned stop has begun, which cannot be cancelled. */
  public void markStopping() {
    isStopping = true;
  }

  public boolean isStopping() {
    return isStopping;
  }

  /** Sets whether a recovery plan has continued the cluster without this node. */
  public void setFenced(boolean isFenced) {
    this.isFenced = isFenced;
  }

  public boolean isFenced() {
    return isFenced;
  }

  private List<Problem> listShutdownProblems() {
    if (!isStopping) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.WARNING)
            .setDescription("Node %d is shutting down.".formatted(config.nodeId()))
            .setRemedy("Run `raftgraph admin safe-to-stop` before stopping another node.")
            .build());
  }

  public List<EngineLoop> getLoops() {
    return loops;
  }

  /**
   * Returns the loop that owns the replica of {@code shard}, or would own it. Fixed until the node
   * stops.
   */
  public EngineLoop getShardLoop(int shard) {
    return loops.get(loopIndexByShard[shard]);
  }

  /** Returns the loop of the metadata group, which also runs work that exists once per node. */
  public EngineLoop getControlLoop() {
    return getShardLoop(loopIndexByShard.length - 1);
  }

  /** Runs {@code action} on every loop. */
  public void broadcast(Consumer<EngineLoop> action) {
    for (EngineLoop loop : loops) {
      loop.execute(() -> action.accept(loop));
    }
  }

  long getActiveUntilNs() {
    return activeUntilNs;
  }

  void markActive(long nowNs) {
    if (activeUntilNs - nowNs < MIN_ACTIVE_TIME_NS) {
      activeUntilNs = nowNs + MAX_ACTIVE_TIME_NS;
      // A loop may be blocked until a deferred deadline.
      loops.forEach(loop -> platform.wakeLoop(loop.getIndex()));
    }
  }

  int getShardLoopIndex(int shard) {
    return loopIndexByShard[shard];
  }

  public Routes getRoutes() {
    return routes;
  }
}
