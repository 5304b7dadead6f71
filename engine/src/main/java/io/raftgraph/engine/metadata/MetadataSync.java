package io.raftgraph.engine.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.FetchMetadataReply;
import io.raftgraph.engine.wire.proto.FetchMetadataRequest;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's cache current: when the metadata leader announces a newer version, fetches what
 * changed. Runs on the control loop.
 */
final class MetadataSync {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataSync.class);
  private static final long FETCH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long STORE_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int STALLED_STORE_CHECK_COUNT = 3;
  static final int EPOCH_SHIFT = 48;

  private final EngineLoop loop;
  private final Replicas replicas;
  private final List<MetadataStore> storesByLoop;
  private MetadataImage image;

  /** The recovery plans that the image has or is about to get. */
  private List<RecoveryPlan> plans;

  private long announcedVersion;
  private int announcingNode;
  private boolean isUpdating;
  private boolean isStoring;
  private boolean isImageDurable = true;
  private int storeCheckCount;

  MetadataSync(
      EngineLoop loop, MetadataImage image, Replicas replicas, List<MetadataStore> storesByLoop) {
    this.replicas = replicas;
    this.storesByLoop = storesByLoop;
    this.loop = loop;
    this.image = image;
    this.plans = image.clusterMap().getRecoveryPlansList();
    loop.getCalls().register(MessageType.FETCH_METADATA, this::onFetch);
    loop.getMessenger()
        .register(
            MessageType.CACHED_METADATA_VERSION,
            (nodeId, _, _, body) -> onCachedVersion(nodeId, body.readLong()));
  }

  /**
   * Returns the version of the values that the metadata replica holds. It also rises across a
   * rebuild.
   */
  static long getVersion(Replica replica) {
    return ((long) HistoryEpochs.getEpoch(replica.getAppliedState().getTerm()) << EPOCH_SHIFT)
        | replica.getAppliedIndex();
  }

  /**
   * Runs {@code onStall} once for each image that the disk has not stored within seconds, and
   * retries a failed store.
   */
  void monitorStores(Runnable onStall) {
    // A node without replicas writes no WAL.
    loop.getNode()
        .getDiskStalls()
        .addSource(() -> isStoring ? storeCheckCount * STORE_CHECK_INTERVAL_NS : 0);
    loop.scheduleRepeating(
        STORE_CHECK_INTERVAL_NS,
        () -> {
          if (isStoring && ++storeCheckCount == STALLED_STORE_CHECK_COUNT) {
            onStall.run();
          }
          if (!isImageDurable && !isUpdating) {
            isUpdating = true;
            storeImage(image);
          }
        });
  }

  /** Returns the version of the values that this node gives to others. */
  long getOfferedVersion() {
    Replica replica = findNewerReplica();
    return replica == null ? image.version() : getVersion(replica);
  }

  /**
   * Stores the image with {@code newPlans}, and then publishes it. Must be repeated after a
   * failure.
   */
  void adoptPlans(List<RecoveryPlan> newPlans) {
    plans = newPlans;
    fetchIfOutdated();
  }

  /**
   * Returns the local replica if its values are newer than the cache, and from no unfinished
   * rebuild.
   */
  private @Nullable Replica findNewerReplica() {
    Replica replica = replicas.get(loop.getTopology().getMetadataShard());
    if (replica == null || getVersion(replica) <= image.version()) {
      return null;
    }
    // A replica that is copying a new epoch can hold entries that the old one replaced at the same
    // version.
    long epoch = getVersion(replica) >>> EPOCH_SHIFT;
    return epoch == HistoryEpochs.getEpoch(replica.getTerm())
            && (replica.isCurrent() || epoch == image.version() >>> EPOCH_SHIFT)
        ? replica
        : null;
  }

  void onVersionAnnounced(int nodeId, long version) {
    announcedVersion = version;
    announcingNode = nodeId;
    fetchIfOutdated();
  }

  /**
   * Offers this node's cache to the members of the metadata group. A member with an old map may not
   * know that it is one, and the group may be unable to elect a leader without it. The other
   * connected nodes get the offer too, because only equal caches confirm each other's credentials.
   */
  void announceCachedVersion() {
    int shard = loop.getTopology().getMetadataShard();
    Set<Integer> nodeIds = new LinkedHashSet<>(loop.getTopology().getReplicaNodes(shard));
    for (NodeInfo node : image.clusterMap().getNodesList()) {
      if (node.getId() != loop.getNodeId() && loop.getTopology().isConnected(node.getId())) {
        nodeIds.add(node.getId());
      }
    }
    for (int nodeId : nodeIds) {
      loop.getMessenger()
          .sendToShard(nodeId, shard, MessageType.CACHED_METADATA_VERSION)
          .writeLong(image.version());
    }
  }

  private void onCachedVersion(int nodeId, long version) {
    if (version < image.version()) {
      // No leader informs a node that a rebuild has dropped from the map, so it would keep its
      // replicas.
      loop.getMessenger()
          .sendToShard(
              nodeId, loop.getTopology().getMetadataShard(), MessageType.CACHED_METADATA_VERSION)
          .writeLong(image.version());
    } else {
      onVersionAnnounced(nodeId, version);
    }
  }

  private void fetchIfOutdated() {
    if (!isUpdating && plans.size() > image.clusterMap().getRecoveryPlansCount()) {
      isUpdating = true;
      storeImage(
          new MetadataImage(
              image.version(),
              RecoveryPlans.applyPlans(image.clusterMap(), plans),
              image.values()));
    }
    if (isUpdating || announcedVersion <= image.version()) {
      return;
    }
    isUpdating = true;
    long lastValueVersion =
        image.values().values().stream().mapToLong(SystemValue::version).max().orElse(0);
    loop.getCalls()
        .callNode(
            announcingNode,
            loop.getTopology().getMetadataShard(),
            MessageType.FETCH_METADATA,
            loop.getNowNs() + FETCH_TIMEOUT_NS,
            ShardCall.of(
                output ->
                    output.writeMessage(
                        FetchMetadataRequest.newBuilder()
                            .setImageVersion(image.version())
                            .setLastValueVersion(lastValueVersion)
                            .build()),
                reply -> onFetched(reply.readMessage(FetchMetadataReply.parser())),
                _ -> isUpdating = false));
  }

  private void onFetch(Caller caller, WireReader body) {
    FetchMetadataRequest request = body.readMessage(FetchMetadataRequest.parser());
    Replica replica = findNewerReplica();
    long version = getOfferedVersion();
    Map<String, SystemValue> values =
        replica == null ? image.values() : replica.getState().listSystemValues("");
    boolean isSameEpoch = request.getImageVersion() >>> EPOCH_SHIFT == version >>> EPOCH_SHIFT;
    long knownValueVersion = isSameEpoch ? request.getLastValueVersion() : 0;
    FetchMetadataReply.Builder reply = FetchMetadataReply.newBuilder().setImageVersion(version);
    values.forEach(
        (key, value) -> {
          if (value.version() > knownValueVersion) {
            reply
                .addChangedValuesBuilder()
                .setKey(key)
                .setVersion(value.version())
                .setContent(ByteString.copyFrom(value.bytes()));
          } else {
            reply.addUnchangedKeys(key);
          }
        });
    caller.reply().writeMessage(reply.build());
  }

  private void onFetched(FetchMetadataReply reply) {
    long version = reply.getImageVersion();
    if (version <= image.version()) {
      isUpdating = false;
      return;
    }
    NavigableMap<String, SystemValue> values = new TreeMap<>();
    for (FetchMetadataReply.Value value : reply.getChangedValuesList()) {
      values.put(
          value.getKey(), new SystemValue(value.getContent().toByteArray(), value.getVersion()));
    }
    for (String key : reply.getUnchangedKeysList()) {
      values.put(key, requireNonNull(image.values().get(key)));
    }
    ClusterMap map =
        MetadataImage.decodeMap(values.get(SystemKeys.CLUSTER_MAP), image.clusterMap());
    storeImage(new MetadataImage(version, map, values));
  }

  private void storeImage(MetadataImage newImage) {
    isStoring = true;
    storeCheckCount = 0;
    // Stored before it is used: a restart with an older map would delete a replica that moved here.
    loop.runInBackground(
        Platform.Pool.IO,
        Executors.callable(
            () -> newImage.store(loop.getNode().getPlatform().getFileSystem(), loop.getNodeId()),
            newImage),
        _ -> publish(newImage, true),
        failure -> {
          isStoring = false;
          if (isImageDurable) {
            LOG.warn("Cannot store the metadata cache: {}", failure.getMessage());
          }
          if (assignsNewReplica(newImage.clusterMap())
              || RecoveryPlans.getPlanId(newImage.clusterMap())
                  != RecoveryPlans.getPlanId(image.clusterMap())) {
            isUpdating = false;
          } else {
            publish(newImage, false);
          }
        });
  }

  private boolean assignsNewReplica(ClusterMap map) {
    int nodeId = loop.getNodeId();
    for (int shard = 0; shard <= map.getShardsCount(); shard++) {
      ShardPlacement placement =
          shard < map.getShardsCount() ? map.getShards(shard) : map.getMetadataGroup();
      if ((placement.getJoiningNode() == nodeId || placement.getNodesList().contains(nodeId))
          && !loop.getTopology().getReplicaNodes(shard).contains(nodeId)) {
        return true;
      }
    }
    return false;
  }

  private void publish(MetadataImage newImage, boolean isDurable) {
    isImageDurable = isDurable;
    isStoring = false;
    image = newImage;
    loop.getNode()
        .broadcast(target -> storesByLoop.get(target.getIndex()).update(newImage, isDurable));
    isUpdating = false;
    fetchIfOutdated();
  }
}
