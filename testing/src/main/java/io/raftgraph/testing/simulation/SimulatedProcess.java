package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.NodeConfig;
import io.raftgraph.engine.runtime.NodeFailures;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a node. Loop cycles, WAL writes, WAL syncs and background tasks are separate events
 * with random delays, which stands for the scheduling of the real threads.
 */
final class SimulatedProcess implements Platform {

  private static final long WAKE_DELAY_NS = 40 * Scheduler.MICROSECOND_NS;

  /** The server pauses a busy loop between cycles, also while a deferred batch waits. */
  private static final long BUSY_PAUSE_NS = 500 * Scheduler.MICROSECOND_NS;

  private static final double PAGE_EVICTION_CHANCE = 0.01;
  private static final long NOT_SCHEDULED = Long.MAX_VALUE;

  final Machine machine;
  final SimulatedPageCache pageCache;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  private final Set<Runnable> exitListeners = new LinkedHashSet<>();
  private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
  private final List<Runnable> pendingFrees = new ArrayList<>();
  private final long[] wakeTimesNs;
  private final long[] timerTimesNs;
  boolean isBusy;
  double utilization;
  private long monotonicOffsetNs;
  private @Nullable Engine engine;
  private @Nullable Throwable haltCause;
  private boolean exited;
  private boolean walWriterBusy;
  private int pauseCount;
  private boolean isRunningAction;

  /** The CPU time of the running action. The process and its output are delayed by it. */
  private long actionCpuNs;

  /** The bytes of all batches for peers, except those on bulk links. */
  long sentLiveBytes;

  SimulatedProcess(SimulatedCluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
    scheduler = cluster.scheduler;
    monotonicOffsetNs =
        scheduler.getRandom().nextLong(100 * Scheduler.SECOND_NS) - scheduler.getNowNs();
    wakeTimesNs = new long[scheduler.getRandom().nextInt(1, 3)];
    Arrays.fill(wakeTimesNs, NOT_SCHEDULED);
    timerTimesNs = wakeTimesNs.clone();
    // Scripted tests have no random faults, and expect the latency of an idle node.
    isBusy = !cluster.profile.faults().isEmpty() && scheduler.drawChance(0.3);
    pageCache = new SimulatedPageCache(monotonicOffsetNs);
    boolean lacksMemory = !cluster.profile.faults().isEmpty() && monotonicOffsetNs % 3 == 0;
    pageCache.isPartial = lacksMemory || machine.hasPartialCache;
    pageCache.evictionChance = lacksMemory ? PAGE_EVICTION_CHANCE : 0;
  }

  NodeConfig createConfig() {
    return new NodeConfig(
        machine.nodeId,
        wakeTimesNs.length,
        Objects.requireNonNullElse(machine.settings, cluster.settings),
        machine.featureRange);
  }

  void startEngine(Supplier<Engine> factory) {
    runOnNode(
        () -> {
          engine = factory.get();
          cluster.engineListener.accept(this);
          cluster.confirmations.recordStart(machine, getEngine().getStorage().getDiskState());
          for (EngineLoop loop : getLoops()) {
            getEngine().getReplicas(loop).addListener(cluster.observer);
            getEngine().getReplicas(loop).addListener(cluster.confirmations);
            // A scripted test may store any system value.
            if (!cluster.profile.faults().isEmpty()) {
              getEngine().getReplicas(loop).addListener(cluster.formatChecker);
            }
            observeMap(loop.getTopology());
            getEngine().getMetadataStore(loop).addListener(() -> observeMap(loop.getTopology()));
            wakeLoop(loop.getIndex());
          }
        });
  }

  private void observeMap(Topology topology) {
    cluster.observer.observePlans(topology.getClusterMap());
    cluster.highestFeatureLevel = Math.max(cluster.highestFeatureLevel, topology.getFeatureLevel());
  }

  Engine getEngine() {
    return requireNonNull(engine);
  }

  List<EngineLoop> getLoops() {
    return getEngine().getNode().getLoops();
  }

  Topology getTopology() {
    return getEngine().getNode().getControlLoop().getTopology();
  }

  @Nullable Replica findReplica(int shard) {
    return getEngine().getReplicas(getEngine().getNode().getShardLoop(shard)).get(shard);
  }

  boolean isPaused() {
    return pauseCount > 0;
  }

  void forEachReplica(Consumer<Replica> action) {
    getLoops().forEach(loop -> getEngine().getReplicas(loop).getAll().forEach(action));
  }

  boolean hasReplicaMatching(int shard, Predicate<Replica> condition) {
    Replica replica = findReplica(shard);
    return replica != null && condition.test(replica);
  }

  /** Returns false once nothing that the engine does may have an effect outside it. */
  boolean isAlive() {
    return !exited && haltCause == null;
  }

  /** Returns the listeners that run when the process ends, which is when its connections break. */
  Set<Runnable> getExitListeners() {
    return exitListeners;
  }

  void pause(long durationNs) {
    pauseCount++;
    scheduler.schedule(
        durationNs,
        () -> {
          pauseCount--;
          while (pauseCount == 0 && !deferredActions.isEmpty()) {
            runOnNode(deferredActions.remove());
          }
        });
  }

  /** Advances the monotonic clock at once, as a stall within a loop's cycle does. */
  void advanceClock(long durationNs) {
    monotonicOffsetNs += durationNs;
  }

  /** Runs engine code now, after the pause in progress, or never if the process has ended. */
  void runOnNode(Runnable action) {
    if (!isAlive()) {
      return;
    }
    if (pauseCount > 0) {
      deferredActions.add(action);
      return;
    }
    cluster.setLogContext(machine);
    isRunningAction = true;
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      halt(e);
    }
    isRunningAction = false;
    if (actionCpuNs > 0) {
      pause(actionCpuNs);
      actionCpuNs = 0;
    }
    if (haltCause != null && !exited) {
      cluster.onHalted(machine, haltCause);
    }
  }

  /** Like {@link #runOnNode}, for input that arrives on a socket of {@code loop}. */
  void runOnLoop(EngineLoop loop, Runnable action) {
    runOnNode(
        () -> {
          loop.refreshClock();
          action.run();
          recordLastIndexes(loop);
          wakeLoop(loop.getIndex());
        });
  }

  void exit() {
    exited = true;
    machine.disk.scheduleCrash(0);
    if (engine != null) {
      forEachReplica(cluster.logCopies::recordLastIndex);
      forEachReplica(cluster.logCopies::recordRange);
      engine.close();
    }
    // The operating system would reclaim this memory.
    while (!pendingFrees.isEmpty()) {
      pendingFrees.removeLast().run();
    }
    cluster.internalErrorCount += (long) meterRegistry.counter(NodeFailures.COUNTER_NAME).count();
    meterRegistry.forEachMeter(
        meter -> {
          if (meter instanceof Counter counter) {
            StringBuilder name = new StringBuilder(meter.getId().getName());
            for (Tag tag : meter.getId().getTags()) {
              name.append('.').append(tag.getValue());
            }
            cluster.coverage.add(name.toString(), (long) counter.count());
          }
        });
    List.copyOf(exitListeners).forEach(Runnable::run);
  }

  @Override
  public long getMonotonicTimeNs() {
    if (isRunningAction) {
      actionCpuNs += machine.cpuStepNs + machine.extraCpuStepNs;
    }
    return scheduler.getNowNs() + monotonicOffsetNs + actionCpuNs;
  }

  @Override
  public double getUtilization() {
    return utilization;
  }

  @Override
  public boolean isBusy() {
    return isBusy;
  }

  @Override
  public boolean isWarmingUp() {
    return machine.isWarmingUp || machine.extraCpuStepNs > 0;
  }

  @Override
  public long getWallTimeMs() {
    cluster.hasReadWrongClock |= machine.wallClockOffsetMs != 0;
    return scheduler.getTrueTimeMs() + machine.wallClockOffsetMs;
  }

  @Override
  public RandomGenerator createSecureRandom() {
    return createRandom();
  }

  @Override
  public RandomGenerator createRandom() {
    return scheduler.getRandom().split();
  }

  @Override
  public SimulatedFileSystem getFileSystem() {
    return machine.disk;
  }

  @Override
  public SimulatedFileSystem getWitnessFileSystem() {
    return machine.witnessDisk;
  }

  @Override
  public PageCache getPageCache() {
    return pageCache;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public void send(int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length) {
    if (isAlive()) {
      sentLiveBytes += isBulk ? 0 : length;
      cluster.network.sendBatch(machine.nodeId, nodeId, Arrays.copyOf(batch, length), actionCpuNs);
    }
  }

  @Override
  public void wakeLoop(int loopIndex) {
    if (wakeTimesNs[loopIndex] == NOT_SCHEDULED) {
      // Now and then one thread is descheduled while the others of its node run.
      long meanNs = scheduler.drawChance(0.002) ? 200 * WAKE_DELAY_NS : WAKE_DELAY_NS;
      scheduleCycle(wakeTimesNs, loopIndex, scheduler.drawDelayNs(meanNs));
    }
  }

  @Override
  public void wakeWalWriter() {
    if (!walWriterBusy) {
      walWriterBusy = true;
      scheduler.scheduleRandomly(WAKE_DELAY_NS, () -> runOnNode(this::writeWalBatch));
    }
  }

  @Override
  public void runInBackground(Pool pool, Runnable task) {
    long meanDelayNs =
        machine.diskDelayNs
            + (pool == Pool.IO || pool == Pool.PAGES ? 0 : 4 * cluster.profile.diskDelayNs());
    scheduler.scheduleRandomly(
        meanDelayNs,
        () ->
            runAfterStall(
                () ->
                    machine.stallsBackgroundTasks
                        || (machine.stallsBulkTasks && pool == Pool.BULK)
                        || (machine.stallsPreloads && pool == Pool.PRELOAD),
                () -> {
                  pageCache.isInBackground = true;
                  task.run();
                  pageCache.isInBackground = false;
                }));
  }

  @Override
  public void freeInBackground(Runnable task) {
    pendingFrees.add(task);
    runInBackground(
        Pool.BULK,
        () -> {
          pendingFrees.remove(task);
          task.run();
        });
  }

  @Override
  public void pauseBackgroundTask(long durationNs) {
    // A task is one event; its random delay already stands for its duration.
  }

  @Override
  public void halt(Throwable cause) {
    if (haltCause == null) {
      haltCause = cause;
      machine.disk.scheduleCrash(0);
    }
  }

  private void scheduleCycle(long[] scheduledTimesNs, int loopIndex, long delayNs) {
    long timeNs = scheduler.getNowNs() + delayNs;
    if (timeNs >= scheduledTimesNs[loopIndex]) {
      return;
    }
    scheduledTimesNs[loopIndex] = timeNs;
    scheduler.schedule(
        delayNs,
        () -> {
          if (scheduledTimesNs[loopIndex] == timeNs) {
            // As on a real thread, one cycle serves all wake-ups that precede it.
            runOnNode(
                () -> {
                  scheduledTimesNs[loopIndex] = NOT_SCHEDULED;
                  runCycle(loopIndex);
                });
          }
        });
  }

  private void runCycle(int loopIndex) {
    EngineLoop loop = getLoops().get(loopIndex);
    if (isBusy && !cluster.profile.faults().isEmpty() && scheduler.drawChance(0.3)) {
      // A poll between two cycles.
      loop.handleInput();
      loop.endCycle();
      loop.measureDelay();
      recordLastIndexes(loop);
      scheduleCycle(timerTimesNs, loopIndex, BUSY_PAUSE_NS);
      return;
    }
    long idleNs = loop.runCycle();
    recordLastIndexes(loop);
    scheduleCycle(
        timerTimesNs,
        loopIndex,
        Math.max(idleNs, isBusy ? BUSY_PAUSE_NS : Scheduler.MICROSECOND_NS));
  }

  private void recordLastIndexes(EngineLoop loop) {
    getEngine().getReplicas(loop).getAll().forEach(cluster.logCopies::recordLastIndex);
  }

  private void runAfterStall(BooleanSupplier isStalled, Runnable task) {
    if (isStalled.getAsBoolean()) {
      scheduler.schedule(Scheduler.MILLISECOND_NS, () -> runAfterStall(isStalled, task));
    } else {
      runOnNode(task);
    }
  }

  private void writeWalBatch() {
    walWriterBusy = getEngine().getWal().writeBatch();
    if (walWriterBusy) {
      scheduler.scheduleRandomly(
          machine.diskDelayNs,
          () -> runAfterStall(() -> machine.stallsWalSyncs, this::syncWalBatch));
    }
  }

  private void syncWalBatch() {
    getEngine().getWal().syncBatch();
    writeWalBatch();
  }
}
