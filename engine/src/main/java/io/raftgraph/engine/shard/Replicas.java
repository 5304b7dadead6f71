package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Envelope;
import io.raftgraph.raft.HardState;
import io.raftgraph.storage.LoopStorage;
import io.raftgraph.storage.PeerGenerations;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.StorageFullException;
import io.raftgraph.storage.wal.ShardIntegrity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one loop. Opens and deletes them as the cluster map says. */
public final class Replicas implements Topology.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  /** Like {@link io.raftgraph.engine.runtime.CallHandler}, for calls that need a local replica. */
  @FunctionalInterface
  public interface ReplicaCallHandler {
    void onCall(Replica replica, Caller caller, WireReader request);
  }

  /** Above this much unwritten log on the node, each replica is limited to an equal share. */
  private static final long MAX_NODE_UNWRITTEN_BYTES = 128 << 20;

  private static final long FULL_DISK_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The loads of one loop that are in the node's pool. Without a limit, the loops would get their
   * replicas one after the other, and repair them so too.
   */
  private static final int MAX_RUNNING_LOAD_COUNT = 2;

  private final EngineLoop loop;
  private final Topology topology;
  private final Platform platform;
  private final LoopStorage storage;
  private final RaftMessageCodec codec;
  private final RaftInbox inbox;
  private final PageLoader pageLoader;
  private final RemovalCheck removalCheck;
  private final ReplicaDeletion deletion;
  private final @Nullable Replica[] replicasByShard;
  private final List<Replicas> replicasByLoop;
  private final List<ReplicaListener> listeners = new ArrayList<>();
  private final List<EntryListener> entryListeners = new ArrayList<>();

  /** The shards whose files a background task is loading or deleting. */
  private final BitSet busyShards = new BitSet();

  /** The busy shards whose load has not started. */
  private final BitSet waitingLoads = new BitSet();

  private int runningLoadCount;

  /** Replaced on each change, so that a callback may close a replica during an iteration. */
  private List<Replica> openReplicas = List.of();

  private final CommitLatency commitLatency = new CommitLatency();

  /** Null until {@link #start}, because some of them are constructed from this object. */
  private @Nullable ReplicaDependencies dependencies;

  private final CommitLatency leaderCommitLatency = new CommitLatency();

  /** The unwritten log of this loop's replicas at the last tick. */
  private long unwrittenBytes;

  private boolean isWalFlushRequested;
  private boolean hasPostponedDeletion;
  private volatile boolean isLoopCatchingUp;
  private BooleanSupplier leadershipGuard = () -> true;
  private boolean hasPassedRollbackCheck;

  Replicas(
      EngineLoop loop,
      LoopStorage storage,
      PeerGenerationFile generationFile,
      List<Replicas> replicasByLoop) {
    this.replicasByLoop = replicasByLoop;
    this.inbox = new RaftInbox(generationFile);
    PeerGenerations peerGenerations = generationFile.getGenerations();
    this.codec =
        new RaftMessageCodec(peerGenerations::getGeneration, peerGenerations::recordGeneration);
    this.loop = loop;
    this.pageLoader = new PageLoader(loop);
    this.topology = loop.getTopology();
    this.platform = loop.getNode().getPlatform();
    this.storage = storage;
    this.removalCheck = new RemovalCheck(loop, this, this::deleteIfUnassigned);
    this.deletion = new ReplicaDeletion(loop, storage, this::requestWalFlush);
    this.replicasByShard = new Replica[topology.getMetadataShard() + 1];
    loop.getMessenger()
        .register(MessageType.RAFT_MESSAGE, (_, _, shard, body) -> onRaftMessage(shard, body));
  }

  public @Nullable Replica get(int shard) {
    return replicasByShard[shard];
  }

  /** Lets this loop ask for its preferred leaderships only while {@code guard} holds. */
  public void setLeadershipGuard(BooleanSupplier guard) {
    leadershipGuard = guard;
  }

  boolean allowsLeadershipRequest() {
    return leadershipGuard.getAsBoolean();
  }

  /** See {@link RollbackCheck}. */
  void passRollbackCheck() {
    hasPassedRollbackCheck = true;
    openReplicas.stream()
        .filter(RollbackCheck::isAwaitingCheck)
        .forEach(replica -> replica.getRaft().campaign());
  }

  boolean hasPassedRollbackCheck() {
    return hasPassedRollbackCheck;
  }

  public CommitLatency getCommitLatency() {
    return commitLatency;
  }

  CommitLatency getLeaderCommitLatency() {
    return leaderCommitLatency;
  }

  public PageLoader getPageLoader() {
    return pageLoader;
  }

  public List<Replica> getAll() {
    return openReplicas;
  }

  /**
   * Returns whether any replica of this node was loading its files or being repaired at its last
   * tick.
   */
  public boolean isCatchingUp() {
    return replicasByLoop.stream().anyMatch(other -> other.isLoopCatchingUp);
  }

  /** Returns whether a replica of this loop is being loaded or deleted. */
  public boolean isLoading() {
    return !busyShards.isEmpty();
  }

  /** Returns the assigned shards of this loop whose replicas are not open yet. */
  IntStream listLoadingShards() {
    return busyShards.stream().filter(this::isAssigned);
  }

  private void tick() {
    if (hasPostponedDeletion) {
      hasPostponedDeletion = false;
      onMapChanged();
    }
    openReplicas.forEach(Replica::tick);
    unwrittenBytes = 0;
    for (Replica replica : openReplicas) {
      unwrittenBytes += replica.getLog().getUnwrittenBytes();
    }
    isLoopCatchingUp =
        isLoading() || openReplicas.stream().anyMatch(replica -> replica.getRaft().isRepairing());
    if (isLoopCatchingUp) {
      loop.markActive();
    }
  }

  public void addListener(ReplicaListener listener) {
    listeners.add(listener);
    if (listener instanceof EntryListener entryListener) {
      entryListeners.add(entryListener);
    }
  }

  /** Registers {@code handler}. A call for a shard without an open replica here is redirected. */
  public void registerCallHandler(MessageType type, ReplicaCallHandler handler) {
    loop.getCalls()
        .register(
            type,
            (caller, request) -> {
              Replica replica = get(caller.getShard());
              if (replica == null) {
                caller.redirect();
              } else {
                handler.onCall(replica, caller, request);
              }
            });
  }

  /** Hands the loop's WAL appends to the WAL writer once the present input is handled. */
  void requestWalFlush() {
    if (!isWalFlushRequested) {
      isWalFlushRequested = true;
      loop.runAfterInput(
          () -> {
            isWalFlushRequested = false;
            storage.flush();
          });
    }
  }

  /**
   * Closes {@code replica}, quarantines its damaged files, and opens an empty, recovering replica.
   */
  void quarantine(Replica replica, CorruptFileException cause) {
    close(replica, () -> quarantineFiles(replica.getShard(), cause));
  }

  @Override
  public void onMapChanged() {
    for (int shard = 0; shard < replicasByShard.length; shard++) {
      reconcile(shard);
    }
  }

  @Override
  public void onPeerDisconnected(int nodeId) {
    openReplicas.forEach(replica -> replica.getRaft().onPeerDisconnected(nodeId));
  }

  void start(boolean isNewCluster, ReplicaDependencies dependencies) {
    this.dependencies = dependencies;
    topology.addListener(this);
    loop.markActive();
    loop.scheduleRepeating(
        loop.getSettings().get(ShardSettings.HEARTBEAT_INTERVAL).toNanos() / 2, this::tick);
    for (int shard = 0; isNewCluster && shard < replicasByShard.length; shard++) {
      if (isAssigned(shard)) {
        Replica replica = open(AppliedState.createEmpty(shard, topology.getShardCount()));
        if (topology.getPlacement(shard).getNodes(0) == loop.getNodeId()) {
          replica.getRaft().campaign();
        }
      }
    }
    onMapChanged();
    for (int shard : storage.getShardIds()) {
      if (isAssigned(shard)) {
        continue;
      }
      HardState hardState = ReplicaRaftHost.readHardState(storage.getShard(shard));
      // An interrupted deletion leaves a suspect log.
      boolean mayBeLastCopy = storage.getShard(shard).getIntegrity() != ShardIntegrity.SUSPECT;
      if (hardState.stage() != HardState.Stage.DISCARDED
          && removalCheck.isRequired(hardState.term(), mayBeLastCopy)) {
        load(shard);
      } else {
        deleteFiles(shard, hardState.term());
      }
    }
  }

  /** Makes every replica recover, open or not, and submits that to the WAL before it returns. */
  void restartRecovery() {
    storage.getShardIds().forEach(shard -> storage.getShard(shard).markNotCurrent());
    openReplicas.forEach(replica -> replica.getRaft().restartRecovery());
    storage.flush();
  }

  private void onRaftMessage(int shard, WireReader body) {
    Replica replica = get(shard);
    if (replica != null) {
      int sizeBytes = body.remaining();
      inbox.receiveMessage(replica, codec.decode(body), sizeBytes);
    }
  }

  void sendRaftMessage(Replica sender, int nodeId, Envelope envelope) {
    codec.encode(
        envelope,
        sender.getRaft().configuration(),
        loop.getMessenger().sendToShard(nodeId, sender.getShard(), MessageType.RAFT_MESSAGE));
  }

  void onGenerationsSaved() {
    inbox.onGenerationsSaved();
  }

  int getMeanReplicasPerNode() {
    ClusterMap map = topology.getClusterMap();
    return topology.getShardCount() * map.getReplicaCount() / map.getNodesCount();
  }

  /** Returns the unwritten log bytes that the node's limit leaves to one replica of this loop. */
  long getUnwrittenShareBytes() {
    long loopLimitBytes = MAX_NODE_UNWRITTEN_BYTES / replicasByLoop.size();
    return unwrittenBytes > loopLimitBytes
        ? loopLimitBytes / Math.max(1, openReplicas.size())
        : loopLimitBytes;
  }

  long getSyncedPosition() {
    return storage.getSyncedPosition();
  }

  void onDurable(long position) {
    deletion.onDurable(position);
    for (Replica replica : openReplicas) {
      replica.onDurable(position);
    }
  }

  List<EntryListener> getEntryListeners() {
    return entryListeners;
  }

  void notifyListeners(Consumer<ReplicaListener> notification) {
    listeners.forEach(notification);
  }

  /**
   * Deletes all data of {@code replica}, and remembers the epoch of {@code term}. An empty replica
   * follows if the map still assigns the shard here.
   */
  void delete(Replica replica, long term) {
    close(replica, () -> deleteFiles(replica.getShard(), term));
  }

  private boolean isAssigned(int shard) {
    return loop.getNode().getShardLoop(shard).getIndex() == loop.getIndex()
        && topology.getReplicaNodes(shard).contains(loop.getNodeId());
  }

  private void deleteIfUnassigned(Replica replica) {
    if (!isAssigned(replica.getShard())) {
      delete(replica, replica.getTerm());
    }
  }

  private void reconcile(int shard) {
    Replica replica = get(shard);
    if (replica != null && !isAssigned(shard)) {
      boolean mayBeLastCopy = replica.getRaft().leaderId() == Configuration.NO_NODE;
      if (removalCheck.isRequired(replica.getTerm(), mayBeLastCopy)) {
        removalCheck.queryPeers(shard);
        hasPostponedDeletion = true;
      } else {
        delete(replica, replica.getTerm());
      }
    } else if (replica == null && !busyShards.get(shard) && isAssigned(shard)) {
      load(shard);
    }
  }

  private void load(int shard) {
    busyShards.set(shard);
    HardState hardState = ReplicaRaftHost.readHardState(storage.getShard(shard));
    if (hardState.stage() == HardState.Stage.DISCARDED) {
      // A crash may have interrupted the deletion.
      deletion.deleteShard(
          shard,
          hardState.term(),
          () -> deletion.markJoining(shard, hardState.term(), () -> load(shard)));
      return;
    }
    waitingLoads.set(shard);
    startLoads();
  }

  private void startLoads() {
    while (runningLoadCount < MAX_RUNNING_LOAD_COUNT && !waitingLoads.isEmpty()) {
      int metadataShard = topology.getMetadataShard();
      int shard = waitingLoads.get(metadataShard) ? metadataShard : waitingLoads.nextSetBit(0);
      waitingLoads.clear(shard);
      runningLoadCount++;
      startLoad(shard);
    }
  }

  private void finishLoad() {
    runningLoadCount--;
    startLoads();
  }

  private void startLoad(int shard) {
    ShardLog log = storage.getShard(shard);
    // An only replica cannot be repaired, so it must acknowledge no write on a damaged snapshot.
    boolean isLazy = topology.getClusterMap().getReplicaCount() > 1;
    loop.runInBackground(
        Platform.Pool.BULK,
        () -> AppliedState.load(platform, log, shard, topology.getShardCount(), isLazy),
        applied -> {
          finishLoad();
          LOG.info(
              "Loaded shard {} from index {} to {}",
              shard,
              applied.getSnapshotId().index(),
              applied.getIndex());
          open(applied);
          finishBackgroundWork(shard);
        },
        failure -> {
          finishLoad();
          if (failure instanceof CorruptFileException corruption) {
            quarantineFiles(shard, corruption);
          } else {
            platform.halt(failure);
          }
        });
  }

  private Replica open(AppliedState applied) {
    int shard = applied.getState().getShard();
    Replica replica =
        new Replica(
            this, loop, storage.getShard(shard), applied, Objects.requireNonNull(dependencies));
    setReplica(shard, replica);
    notifyListeners(listener -> listener.onOpened(replica));
    replica.getRaft().start();

    return replica;
  }

  private void close(Replica replica, Runnable onStopped) {
    if (!replica.isClosed()) {
      busyShards.set(replica.getShard());
      setReplica(replica.getShard(), null);
      replica.close(onStopped);
    }
  }

  private void setReplica(int shard, @Nullable Replica replica) {
    replicasByShard[shard] = replica;
    openReplicas =
        Arrays.stream(replicasByShard)
            .filter(Objects::nonNull)
            .map(Objects::requireNonNull)
            .toList();
  }

  private void quarantineFiles(int shard, CorruptFileException cause) {
    if (topology.getClusterMap().getReplicaCount() == 1) {
      platform.halt(cause);
      return;
    }
    LOG.warn(
        "Shard {} has a damaged file and will be repaired from peers: {}",
        shard,
        cause.getMessage());
    loop.getNode().getFailures().recordDamage(cause.getPath());
    loop.getMeterRegistry().counter("raftgraph.replicas.quarantined").increment();
    renameDamagedFiles(shard);
  }

  /** A rename needs a directory entry, for which a full disk may have no space. */
  private void renameDamagedFiles(int shard) {
    ShardLog log = storage.getShard(shard);
    loop.runInBackground(
        Platform.Pool.BULK,
        Executors.callable(log::quarantineFiles, shard),
        _ -> {
          log.clear();
          requestWalFlush();
          // Also without an assignment: after a rebuild, the group may need this voter.
          load(shard);
        },
        failure -> {
          if (failure instanceof StorageFullException) {
            loop.schedule(FULL_DISK_RETRY_DELAY_NS, () -> renameDamagedFiles(shard));
          } else {
            platform.halt(failure);
          }
        });
  }

  private void deleteFiles(int shard, long term) {
    busyShards.set(shard);
    deletion.deleteShard(shard, term, () -> finishBackgroundWork(shard));
  }

  private void finishBackgroundWork(int shard) {
    busyShards.clear(shard);
    reconcile(shard);
  }
}
