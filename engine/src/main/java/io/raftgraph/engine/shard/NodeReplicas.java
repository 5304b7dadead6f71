package io.raftgraph.engine.shard;

import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.LoopStorage;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.StorageHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Opens a node's storage and installs {@link Replicas} and their services on each loop. */
public final class NodeReplicas implements StorageHost, AutoCloseable {
  private final Node node;
  private final NodeStorage storage;
  private final PinnedFiles pinnedFiles = new PinnedFiles();
  private final ReplicaViews views;
  private final Checkpointer.Resources checkpointResources;
  private final List<Replicas> replicasByLoop = new ArrayList<>();
  private final List<LeaderBalancer> balancersByLoop = new ArrayList<>();

  /** Recovers the data directory. Blocks. */
  public NodeReplicas(Node node, BackgroundScheduler scheduler) {
    this.node = node;
    Platform platform = node.getPlatform();
    int replicaCount = node.getControlLoop().getTopology().getClusterMap().getReplicaCount();
    storage =
        NodeStorage.open(
            platform.getFileSystem(),
            platform.getWitnessFileSystem(),
            ShardSettings.createStorageOptions(node.getConfig().settings(), replicaCount),
            platform.createRandom(),
            this);
    storage.getDamagedPaths().forEach(node.getFailures()::recordDamage);
    views = new ReplicaViews(node);
    checkpointResources =
        Checkpointer.Resources.create(
            node.getConfig().settings(), scheduler, new SnapshotRecycler(node, pinnedFiles));
    node.getControlLoop()
        .scheduleRepeating(TimeUnit.SECONDS.toNanos(1), storage::retryStalledWrites);
    node.getControlLoop()
        .scheduleRepeating(
            Math.max(
                TimeUnit.MILLISECONDS.toNanos(100),
                node.getConfig().settings().get(ShardSettings.WAL_PURGE_INTERVAL).toNanos()),
            storage.getWal()::purgeFiles);
    PeerGenerationFile generationFile =
        new PeerGenerationFile(
            node.getLoops().getFirst(),
            storage.getPeerGenerations(),
            () -> node.broadcast(loop -> get(loop).onGenerationsSaved()));
    generationFile.start();

    LeadershipRamp ramp = new LeadershipRamp(node.getLoops().size());
    for (EngineLoop loop : node.getLoops()) {
      Replicas replicas =
          new Replicas(loop, storage.getLoop(loop.getIndex()), generationFile, replicasByLoop);
      replicasByLoop.add(replicas);
      LeaderNotices.install(loop, replicas);

      balancersByLoop.add(LeaderBalancer.install(loop, replicas, ramp));
      SystemValueCalls.install(loop, replicas);
      DiskConfirmation.install(loop, replicasByLoop, storage.getWal()::getWitnessGeneration);
    }
    new WitnessCheck(node, storage, replicasByLoop).install();
    if (replicaCount == 1) {
      new RollbackCheck(node, replicasByLoop).install();
    }
    WalStallMonitor.install(node, storage.getWal());
  }

  public Replicas get(EngineLoop loop) {
    return replicasByLoop.get(loop.getIndex());
  }

  public NodeStorage getStorage() {
    return storage;
  }

  public ReplicaViews getViews() {
    return views;
  }

  public PinnedFiles getPinnedFiles() {
    return pinnedFiles;
  }

  /**
   * Durably marks this node's replicas as founders of their groups. Blocks; call it before any loop
   * runs. A group whose placement has changed gets no founder, because its first voters are
   * unknown.
   */
  public void recordFounding(HardState founderState) {
    Topology topology = node.getControlLoop().getTopology();
    for (int shard = 0; shard <= topology.getMetadataShard(); shard++) {
      if (topology.getReplicaNodes(shard).contains(node.getConfig().nodeId())
          && topology.getPlacement(shard).getVersion() <= 1) {
        LoopStorage loopStorage = storage.getLoop(getLoopIndex(shard));
        loopStorage.getShard(shard).appendHardState(founderState.encode());
        loopStorage.flush();
      }
    }
    while (storage.getWal().writeBatch()) {
      storage.getWal().syncBatch();
    }
  }

  /**
   * Makes each loop open its replicas in its first cycle, so every listener must be added before
   * this call.
   */
  public void start(
      boolean isNewCluster,
      ClusterClock clock,
      Function<EngineLoop, ElectionSpaceCheck> getSpaceCheck) {
    node.broadcast(
        loop ->
            get(loop)
                .start(
                    isNewCluster,
                    new ReplicaDependencies(
                        views, checkpointResources, clock, getSpaceCheck.apply(loop))));
  }

  /** Transfers all leaderships, and then runs {@code onDone} on some loop. */
  public void handOverLeadership(Runnable onDone) {
    node.markStopping();
    AtomicInteger remainingLoops = new AtomicInteger(node.getLoops().size());
    Runnable onLoopDone =
        () -> {
          if (remainingLoops.decrementAndGet() == 0) {
            onDone.run();
          }
        };
    node.broadcast(loop -> balancersByLoop.get(loop.getIndex()).handOver(onLoopDone));
  }

  @Override
  public int getLoopCount() {
    return node.getLoops().size();
  }

  @Override
  public int getLoopIndex(int shard) {
    return node.getShardLoop(shard).getIndex();
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    node.getLoops().get(loopIndex).execute(task);
  }

  @Override
  public void runInBackground(Runnable task) {
    node.getPlatform().runInBackground(Platform.Pool.IO, task);
  }

  @Override
  public void runBulkTask(Runnable task) {
    node.getPlatform().runInBackground(Platform.Pool.BULK, task);
  }

  @Override
  public int getEpoch(long term) {
    return HistoryEpochs.getEpoch(term);
  }

  @Override
  public long getWallTimeMs() {
    return node.getPlatform().getWallTimeMs();
  }

  @Override
  public void wakeWalWriter() {
    node.getPlatform().wakeWalWriter();
  }

  @Override
  public void onDurable(int loopIndex, long position) {
    replicasByLoop.get(loopIndex).onDurable(position);
  }

  @Override
  public void halt(Throwable cause) {
    node.getPlatform().halt(cause);
  }

  /** Frees files and memory, and writes nothing. The loops must have stopped. */
  @Override
  public void close() {
    replicasByLoop.forEach(replicas -> replicas.getAll().forEach(Replica::freeMemory));
    views.getListCache().close();
    storage.close();
  }
}
