package io.raftgraph.server;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.membership.MemberIds;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.server.config.NodeDirectories;
import io.raftgraph.server.loop.LoadMonitor;
import io.raftgraph.server.loop.MemoryThread;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.loop.ThreadScheduling;
import io.raftgraph.server.peer.PeerSockets;
import io.raftgraph.server.peer.PeerTransport;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.LocalFileSystem;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real clocks, files, threads and network of a node. */
final class ServerPlatform implements Platform {
  private static final Logger LOG = LoggerFactory.getLogger(ServerPlatform.class);
  private static final int MIN_POOL_THREADS = 4;

  /**
   * Short, because a yield forfeits the rest of the slice. Longer than that of a loop, which a
   * waking task would otherwise preempt.
   */
  private static final long MAINTENANCE_TIME_SLICE_US = 1000;

  /** Busier loops leave too little idle time for a task that yields to them. */
  private static final double MAX_YIELD_UTILIZATION = 0.85;

  private static final long WARM_UP_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A full second of the wall clock, so that the timers of all nodes expire together. A heartbeat
   * then arrives while its receiver is awake. Only the CPU time of an idle node depends on this.
   */
  private final long originNs = System.nanoTime() - Instant.now().get(ChronoField.NANO_OF_SECOND);

  private final SecureRandom seedSource = new SecureRandom();
  private final ServerLoops loops;
  private final FileSystem dataFiles;
  private final FileSystem witnessFiles;
  private final MeterRegistry registry;

  private final Map<Pool, Executor> pools = new EnumMap<>(Pool.class);
  private final WalThread walThread;
  private final SystemPageCache pageCache = new SystemPageCache();
  private final CompilerActivity compilerActivity = new CompilerActivity();
  private volatile @Nullable PeerTransport transport;
  private volatile List<RecoveryPlan> recoveryPlans = List.of();
  private volatile BooleanSupplier isCatchingUp = () -> true;

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it; see conf/jvm.options.
  ServerPlatform(ServerLoops loops, NodeDirectories directories, MeterRegistry registry) {
    this.loops = loops;
    this.dataFiles = new LocalFileSystem(directories.getDataDirectory(), this::yieldBeforeRead);
    this.witnessFiles = new LocalFileSystem(directories.getWitnessDirectory());
    this.registry = registry;
    this.walThread = new WalThread(registry, loops.get(0).getPacer());

    // A restart loads and replays in these pools, also on the cores that have no loop.
    int threadCount =
        Math.max(
            MIN_POOL_THREADS,
            Math.clamp(Runtime.getRuntime().availableProcessors(), loops.size(), 2 * loops.size()));
    for (Pool pool : Pool.values()) {
      boolean hasShortSlice = pool == Pool.MAINTENANCE || pool == Pool.INDEX_BUILD;
      ThreadFactory factory =
          Thread.ofPlatform()
              .name(pool.name().toLowerCase(Locale.ROOT) + "-", 0)
              .daemon()
              .priority(
                  pool == Pool.BULK || hasShortSlice ? Thread.MIN_PRIORITY : Thread.NORM_PRIORITY)
              .factory();
      // The engine bounds the number of tasks that it has in progress.
      pools.put(
          pool,
          Executors.newFixedThreadPool(
              threadCount,
              worker ->
                  factory.newThread(
                      () -> {
                        ThreadScheduling.unbind();
                        if (hasShortSlice) {
                          ThreadScheduling.setTimeSliceKeepingPriority(MAINTENANCE_TIME_SLICE_US);
                        }
                        worker.run();
                      })));
    }
  }

  /** Returns the recovery plans that the node has followed. */
  List<RecoveryPlan> getRecoveryPlans() {
    return recoveryPlans;
  }

  /** Connects {@code engine} to its peers, and starts to drive its loops and its WAL. */
  void startEngine(Engine engine, PeerSockets sockets) {
    Topology topology = engine.getNode().getControlLoop().getTopology();
    PeerTransport peers =
        new PeerTransport(loops, sockets, topology.getClusterMap(), createPeerListener(engine));
    topology.addListener(
        new Topology.Listener() {
          @Override
          public void onMapChanged() {
            recoveryPlans = topology.getClusterMap().getRecoveryPlansList();
            peers.updateMap(topology.getClusterMap());
          }
        });
    transport = peers;
    recoveryPlans = topology.getClusterMap().getRecoveryPlansList();
    FunctionCounter.builder(
            "raftgraph.peer.dropped.batches", sockets.getDroppedFrames(), LongAdder::sum)
        .register(registry);
    FunctionCounter.builder("raftgraph.peer.batches", sockets.getSentFrames(), LongAdder::sum)
        .register(registry);

    engine
        .getNode()
        .getLoops()
        .getFirst()
        .scheduleRepeating(LoadMonitor.SAMPLE_INTERVAL_NS, loops.getLoad()::takeSample);
    walThread.start(engine.getWal());
    MemoryThread.start();
    pageCache.startMonitor();
    // No call may be sent to a peer before its connect notice, because it would be lost silently.
    for (NodeInfo peer : topology.getClusterMap().getNodesList()) {
      if (peer.getId() != engine.getNode().getConfig().nodeId()) {
        engine.onPeerDisconnected(peer.getId());
      }
    }
    engine.getNode().getLoops().forEach(loop -> loops.get(loop.getIndex()).attach(engine));
    peers.start();
    isCatchingUp = engine.getReplicas(engine.getNode().getControlLoop())::isCatchingUp;
    HeapWarmUp.start(isCatchingUp);
    EngineLoop controlLoop = engine.getNode().getControlLoop();
    controlLoop.execute(() -> lowerCompilerPriorityWhenWarm(controlLoop));
  }

  /** Until then, a backlog of retries would starve the compiler, and so prolong itself. */
  private void lowerCompilerPriorityWhenWarm(EngineLoop loop) {
    if (loop.getNode().getPeerHealth().isCold(loop.getNodeId())) {
      loop.schedule(WARM_UP_POLL_INTERVAL_NS, () -> lowerCompilerPriorityWhenWarm(loop));
    } else {
      runInBackground(Pool.IO, ThreadScheduling::lowerCompilerPriority);
    }
  }

  @Override
  public long getMonotonicTimeNs() {
    return System.nanoTime() - originNs;
  }

  @Override
  public double getUtilization() {
    return loops.getLoad().getUtilization();
  }

  @Override
  public boolean isBusy() {
    return loops.get(0).getPacer().isBusy(System.nanoTime());
  }

  @Override
  public boolean isWarmingUp() {
    if (isCatchingUp.getAsBoolean()) {
      // The code that serves requests runs only afterwards.
      compilerActivity.assumeBacklog();
    }
    // Null with -Xint.
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return compiler != null
        && compilerActivity.isCompiling(getMonotonicTimeNs(), compiler.getTotalCompilationTime());
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator createSecureRandom() {
    return new SecureRandom();
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom(seedSource.nextLong());
  }

  @Override
  public FileSystem getFileSystem() {
    return dataFiles;
  }

  @Override
  public FileSystem getWitnessFileSystem() {
    return witnessFiles;
  }

  @Override
  public PageCache getPageCache() {
    return pageCache;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return registry;
  }

  @Override
  public void send(int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
    requireNonNull(transport).send(loopIndex, nodeId, isBulk, batch, length);
  }

  @Override
  public void wakeLoop(int loopIndex) {
    loops.get(loopIndex).wake();
  }

  @Override
  public void wakeWalWriter() {
    walThread.wake();
  }

  @Override
  public void runInBackground(Pool pool, Runnable task) {
    requireNonNull(pools.get(pool)).execute(task);
  }

  @Override
  public void pauseBackgroundTask(long durationNs) {
    LockSupport.parkNanos(durationNs);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  public void yieldBackgroundTask() {
    if (isBusy() && getUtilization() < MAX_YIELD_UTILIZATION) {
      Thread.yield();
    }
  }

  /**
   * Repairs, index builds and the scrub read megabytes in a row; see journal/tail-latency.md. Other
   * pools serve requests.
   */
  private void yieldBeforeRead() {
    if (Thread.currentThread().getPriority() == Thread.MIN_PRIORITY) {
      yieldBackgroundTask();
    }
  }

  @Override
  public void halt(Throwable cause) {
    try {
      LOG.error("stopping the node after a failure that it cannot continue from", cause);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static PeerTransport.Listener createPeerListener(Engine engine) {
    List<EngineLoop> engineLoops = engine.getNode().getLoops();
    return new PeerTransport.Listener() {
      @Override
      public void onBatch(int loopIndex, int senderNode, byte[] batch, int length) {
        engineLoops.get(loopIndex).receive(senderNode, batch, 0, length);
      }

      @Override
      public void onConnected(int nodeId) {
        engine.onPeerConnected(nodeId);
      }

      @Override
      public void onDisconnected(int nodeId) {
        engine.onPeerDisconnected(nodeId);
      }

      @Override
      public boolean isFenced() {
        return engine.getNode().isFenced();
      }

      @Override
      public CompletableFuture<Set<Integer>> readMemberIds() {
        return MemberIds.readIds(engine.getNode().getControlLoop());
      }
    };
  }
}
