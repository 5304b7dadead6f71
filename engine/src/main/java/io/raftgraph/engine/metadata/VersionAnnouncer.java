package io.raftgraph.engine.metadata;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.raft.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The metadata leader's announcement of its version to every node. Runs on the control loop. */
public final class VersionAnnouncer implements EntryListener {
  private static final long PING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final EngineLoop loop;

  /** When this leader first pinged each node, which is when its probes began. */
  private final Map<Integer, Long> firstPingNsByNode = new HashMap<>();

  private @Nullable Replica leaderReplica;
  private long lastPingNs;

  VersionAnnouncer(EngineLoop loop, MetadataSync sync) {
    this.loop = loop;
    loop.getMessenger()
        .register(
            MessageType.METADATA_PING,
            (leader, _, _, body) -> {
              lastPingNs = loop.getNowNs();
              sync.onVersionAnnounced(leader, body.readLong());
            });

    loop.scheduleRepeating(PING_INTERVAL_NS, this::sendPings);
    loop.scheduleRepeating(
        PING_INTERVAL_NS,
        () -> {
          if (loop.getNowNs() - lastPingNs > 2 * PING_INTERVAL_NS) {
            sync.announceCachedVersion();
          }
        });
  }

  /** Returns the metadata replica while it leads. */
  public @Nullable Replica getLeaderReplica() {
    return leaderReplica;
  }

  /** Returns how long {@code nodeId} has not answered this leader. */
  public long getSilenceNs(int nodeId) {
    long nowNs = loop.getNowNs();
    return Math.min(
        nowNs - firstPingNsByNode.getOrDefault(nodeId, nowNs),
        loop.getNode().getPeerHealth().getSilenceNs(nodeId, nowNs));
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (replica.isMetadataGroup()) {
      leaderReplica = replica.isLeader() ? replica : null;
      if (leaderReplica == null) {
        firstPingNsByNode.clear();
      }
      sendPings();
    }
  }

  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    if (replica.isMetadataGroup()) {
      sendPings();
    }
  }

  private void sendPings() {
    Replica replica = leaderReplica;
    if (replica == null) {
      return;
    }
    List<Integer> nodeIds =
        loop.getTopology().getClusterMap().getNodesList().stream().map(NodeInfo::getId).toList();
    firstPingNsByNode.keySet().retainAll(Set.copyOf(nodeIds));
    for (int nodeId : nodeIds) {
      firstPingNsByNode.putIfAbsent(nodeId, loop.getNowNs());
      loop.getMessenger()
          .sendToShard(nodeId, replica.getShard(), MessageType.METADATA_PING)
          .writeLong(MetadataSync.getVersion(replica));
    }
  }
}
