package io.raftgraph.engine;

import io.raftgraph.engine.activity.ActivityService;
import io.raftgraph.engine.admission.AdmissionSettings;
import io.raftgraph.engine.admission.BackgroundShare;
import io.raftgraph.engine.admission.RequestScheduler;
import io.raftgraph.engine.archive.ArchiveEndpoints;
import io.raftgraph.engine.archive.RestoreFounding;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.index.IndexReads;
import io.raftgraph.engine.index.IndexService;
import io.raftgraph.engine.index.IndexSettings;
import io.raftgraph.engine.lifecycle.EdgeExpiry;
import io.raftgraph.engine.lifecycle.EdgeSearchPage;
import io.raftgraph.engine.lifecycle.ImportBatches;
import io.raftgraph.engine.lifecycle.RestoreStates;
import io.raftgraph.engine.membership.MembershipService;
import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.query.Queries;
import io.raftgraph.engine.recovery.RecoveryService;
import io.raftgraph.engine.repair.RepairService;
import io.raftgraph.engine.repair.RepairSettings;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.retention.DiskSpace;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.retention.RetentionService;
import io.raftgraph.engine.retention.RetentionSettings;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.NodeConfig;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.schema.Schemas;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.stream.subscription.StreamService;
import io.raftgraph.engine.upgrade.UpgradeService;
import io.raftgraph.engine.verify.Verification;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.engine.write.ChangeBudget;
import io.raftgraph.engine.write.MemoryLimit;
import io.raftgraph.engine.write.Writes;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.raft.HardState;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node without threads or sockets. Its {@link Platform} drives the loops and the WAL writer.
 * Thread-safe.
 */
public final class Engine implements AutoCloseable {
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              ShardSettings.SETTINGS,
              AdmissionSettings.SETTINGS,
              Queries.SETTINGS,
              ActivityService.SETTINGS,
              Writes.SETTINGS,
              EdgeExpiry.SETTINGS,
              Schemas.SETTINGS,
              IndexSettings.SETTINGS,
              MembershipService.SETTINGS,
              StreamSettings.SETTINGS,
              RepairSettings.SETTINGS,
              ArchiveEndpoints.SETTINGS,
              RetentionSettings.SETTINGS)
          .flatMap(List::stream)
          .toList();

  /** Quiescent groups rely on these probes for failure detection. */
  private static final int PROBES_PER_ELECTION_TIMEOUT = 3;

  private final Node node;
  private final NodeReplicas replicas;
  private final ClusterClock clock;
  private final ControlPlane controlPlane;
  private final IndexService indexService;
  private final ActivityService activity;
  private final Schemas schemas;
  private final BackgroundShare backgroundShare;
  private final List<StreamService> streamsByLoop;
  private final List<RequestScheduler> schedulersByLoop;

  private Engine(
      NodeConfig config, Platform platform, MetadataImage image, @Nullable HardState founderState) {
    config.featureRange().requireLevel("the cluster", FeatureRange.getLevel(image.clusterMap()));
    boolean isNewCluster = HardState.NEW_GROUP.equals(founderState);
    node = new Node(config, platform, image.clusterMap());
    node.startProbes(
        Math.ceilDiv(
            config.settings().get(ShardSettings.ELECTION_TIMEOUT).toNanos(),
            PROBES_PER_ELECTION_TIMEOUT));
    backgroundShare = new BackgroundShare(node);
    BackgroundScheduler scheduler = new BackgroundScheduler(platform, backgroundShare::getShare);
    schedulersByLoop = RequestScheduler.createSchedulers(node);
    replicas = new NodeReplicas(node, scheduler);
    if (founderState != null) {
      // In this order, a node that restarts with the map also remembers that it is a founder.
      replicas.recordFounding(founderState);
      image.store(platform.getFileSystem(), config.nodeId());
    }
    RestoreFounding.deleteState(platform.getFileSystem());
    clock = ClusterClock.install(node, founderState != null && !founderState.isRecovering());
    ArchiveEndpoints.install(node, replicas, clock, scheduler);
    controlPlane = new ControlPlane(node, replicas, clock, image, RetentionFloor::needsBackfill);
    DiskSpace diskSpace = new DiskSpace(node, replicas.getStorage());
    activity = new ActivityService(node);
    MemoryLimit memoryLimit = new MemoryLimit(node);
    ChangeBudget changeBudget = new ChangeBudget(node);
    List<RetentionService> retentionByLoop =
        RetentionService.install(
            node,
            replicas,
            controlPlane,
            clock,
            diskSpace,
            memoryLimit,
            RepairService.install(node, replicas, scheduler, diskSpace));
    Function<EngineLoop, ClusterCapacity> getCapacity =
        loop -> retentionByLoop.get(loop.getIndex()).getCapacity();
    schemas = new Schemas(node, controlPlane.getStore(node.getControlLoop()), scheduler);
    indexService =
        new IndexService(
            node,
            replicas,
            scheduler,
            clock.getUptime(),
            schemas::getIndexLayout,
            loop -> retentionByLoop.get(loop.getIndex()).getPolicies().getPolicy().getTimeMs(),
            diskSpace::measureBytesAboveReserves);
    Queries.install(node, replicas, indexService, schemas::getSchema);
    for (EngineLoop loop : node.getLoops()) {
      Replicas loopReplicas = replicas.get(loop);
      Mirrors mirrors = new Mirrors(loop, loopReplicas);
      Writes.install(
          loop,
          loopReplicas,
          clock,
          mirrors,
          getCapacity.apply(loop),
          memoryLimit,
          changeBudget,
          activity.getLoad(loop));
      EdgeExpiry.install(loop, loopReplicas, clock, controlPlane.getStore(loop), mirrors);
      RestoreStates.install(loop);
      ImportBatches.install(loop);
      EdgeSearchPage.install(loop, loopReplicas);
      schemas.install(loop, loopReplicas, mirrors);
      activity.install(loop);
      Verification.install(loop, loopReplicas, mirrors);
      MembershipService.install(loop, loopReplicas, controlPlane, getCapacity.apply(loop));
      UpgradeService.install(loop, loopReplicas, controlPlane.getStatusService(loop));
    }
    RecoveryService.install(node, replicas, controlPlane, clock);
    streamsByLoop =
        StreamService.install(
            node, replicas, clock, scheduler, loop -> retentionByLoop.get(loop.getIndex()));
    replicas.start(isNewCluster, clock, getCapacity::apply);
  }

  /**
   * Returns the cluster map in the data directory; empty if the node has not joined a cluster or
   * lost its disk. Blocks.
   *
   * @throws RaftGraphException if this release does not support the directory's feature level
   */
  public static Optional<ClusterMap> loadClusterMap(NodeConfig config, Platform platform) {
    Optional<ClusterMap> map =
        MetadataImage.load(platform.getFileSystem(), config.nodeId())
            .map(MetadataImage::clusterMap);
    UpgradeService.checkDataDirectory(platform.getFileSystem(), map, config.featureRange());
    return map;
  }

  /**
   * Starts a founding node of a new cluster, whose empty replicas vote at once. Must never be
   * repeated for one {@code map} and node. Blocks.
   */
  public static Engine create(NodeConfig config, Platform platform, ClusterMap map) {
    return foundCluster(config, platform, map, UnaryOperator.identity());
  }

  /**
   * Like {@link #create}, for a node whose disk may be a copy from before an earlier call. Its
   * replicas recover, like those of a founder that rebooted before its first election. Blocks.
   */
  public static Engine resumeCreation(NodeConfig config, Platform platform, ClusterMap map) {
    return foundCluster(config, platform, map, HardState::toRecovering);
  }

  private static Engine foundCluster(
      NodeConfig config, Platform platform, ClusterMap map, UnaryOperator<HardState> adjustState) {
    return RestoreFounding.prepareReplicas(platform.getFileSystem(), config.settings(), map)
        .map(state -> new Engine(config, platform, MetadataImage.of(map), adjustState.apply(state)))
        .orElseGet(() -> join(config, platform, map));
  }

  /**
   * Starts a node without a stored map in the existing cluster that {@code map} describes. Blocks.
   */
  public static Engine join(NodeConfig config, Platform platform, ClusterMap map) {
    RestoreFounding.discardFiles(platform.getFileSystem());
    return new Engine(config, platform, storeMap(config, platform, map), null);
  }

  /** Restarts a node for which {@link #loadClusterMap} finds a map. Blocks. */
  public static Engine open(NodeConfig config, Platform platform) {
    return new Engine(
        config,
        platform,
        MetadataImage.load(platform.getFileSystem(), config.nodeId()).orElseThrow(),
        null);
  }

  public Node getNode() {
    return node;
  }

  public ClusterClock getClock() {
    return clock;
  }

  public ActivityService getActivity() {
    return activity;
  }

  public BackgroundShare getBackgroundShare() {
    return backgroundShare;
  }

  /** Returns the newest accepted schema that the node knows. */
  public CompiledSchema getSchema() {
    return schemas.getSchema();
  }

  public Replicas getReplicas(EngineLoop loop) {
    return replicas.get(loop);
  }

  public MetadataStore getMetadataStore(EngineLoop loop) {
    return controlPlane.getStore(loop);
  }

  public RequestScheduler getRequestScheduler(EngineLoop loop) {
    return schedulersByLoop.get(loop.getIndex());
  }

  public StreamService getStreamService(EngineLoop loop) {
    return streamsByLoop.get(loop.getIndex());
  }

  public ReplicaViews getReplicaViews() {
    return replicas.getViews();
  }

  public IndexReads getIndexReads(EngineLoop loop) {
    return indexService.getReads(loop);
  }

  public NodeStorage getStorage() {
    return replicas.getStorage();
  }

  public WriteAheadLog getWal() {
    return getStorage().getWal();
  }

  public void onPeerConnected(int nodeId) {
    node.broadcast(loop -> loop.getTopology().markConnected(nodeId));
  }

  /**
   * Reports a closed connection. No call is sent to {@code nodeId} until {@link #onPeerConnected}.
   */
  public void onPeerDisconnected(int nodeId) {
    node.broadcast(loop -> loop.getTopology().markDisconnected(nodeId));
  }

  /** Transfers all leaderships before a planned stop, and then runs {@code onDone} on some loop. */
  public void handOverLeadership(Runnable onDone) {
    replicas.handOverLeadership(onDone);
  }

  /** Frees files and memory, and writes nothing. The loops and the WAL writer must have stopped. */
  @Override
  public void close() {
    indexService.close();
    replicas.close();
  }

  private static MetadataImage storeMap(NodeConfig config, Platform platform, ClusterMap map) {
    config.featureRange().requireLevel("the cluster", FeatureRange.getLevel(map));
    MetadataImage image = MetadataImage.of(map);
    image.store(platform.getFileSystem(), config.nodeId());
    return image;
  }
}
