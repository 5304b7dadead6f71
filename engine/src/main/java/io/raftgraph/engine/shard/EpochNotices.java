package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Relays the last known leader of each overridden shard, and stops the replicas of earlier epochs.
 * Without this, they would resume the replaced history while the overriding replica is down.
 */
final class EpochNotices implements Topology.Listener {
  /**
   * Holds a leader, its term, and whether that leader corrects a notice of a concurrent history.
   */
  private static final MessageType EPOCH_NOTICE = MessageType.createUnprobed(15);

  private static final long RESEND_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final EngineLoop loop;
  private final Topology topology;
  private final Replicas replicas;

  private EpochNotices(EngineLoop loop, Replicas replicas) {
    this.loop = loop;
    this.topology = loop.getTopology();
    this.replicas = replicas;
  }

  static void install(EngineLoop loop, Replicas replicas) {
    EpochNotices notices = new EpochNotices(loop, replicas);
    loop.getTopology().addListener(notices);
    loop.getMessenger()
        .register(
            EPOCH_NOTICE,
            (senderId, _, shard, body) ->
                notices.onNotice(
                    senderId, shard, body.readVarint32(), body.readVarint(), body.readBoolean()));
    loop.scheduleRepeating(RESEND_INTERVAL_NS, notices::resendNotices);
  }

  @Override
  public void onLeaderChanged(int shard) {
    Replica replica = replicas.get(shard);
    if (replica != null) {
      replica.getRaft().observeLeaderTerm(topology.getLeaderTerm(shard));
    }
  }

  /** Every loop sends all notices, so that they travel with that loop's first calls. */
  @Override
  public void onPeerConnected(int nodeId) {
    listOverriddenShards().forEach(shard -> sendNotice(nodeId, shard));
  }

  private void onNotice(int senderId, int shard, int leader, long term, boolean isCorrection) {
    Replica replica = replicas.get(shard);
    if (isCorrection) {
      loop.getNode().broadcast(target -> target.getTopology().switchHistory(shard, leader, term));
    } else if (replica != null && HistoryEpochs.areConcurrent(term, replica.getTerm())) {
      if (replica.isLeader()) {
        loop.getMessenger()
            .sendToShard(senderId, shard, EPOCH_NOTICE)
            .writeVarint(loop.getNodeId())
            .writeVarint(replica.getTerm())
            .writeBoolean(true);
      }
    } else if (topology.isLaterTerm(shard, term)) {
      topology.updateLeader(shard, leader, term);
      loop.getNode().broadcast(target -> target.getTopology().updateLeader(shard, leader, term));
    }
  }

  /** Covers a lost notice, and an epoch that became known after the peer connected. */
  private void resendNotices() {
    listOverriddenShards()
        .filter(shard -> loop.getNode().getShardLoop(shard).getIndex() == loop.getIndex())
        .forEach(
            shard -> topology.getReplicaNodes(shard).forEach(nodeId -> sendNotice(nodeId, shard)));
  }

  private IntStream listOverriddenShards() {
    return IntStream.rangeClosed(0, topology.getMetadataShard())
        .filter(shard -> HistoryEpochs.getEpoch(topology.getLeaderTerm(shard)) > 0);
  }

  private void sendNotice(int nodeId, int shard) {
    WireWriter body = loop.getMessenger().sendToShard(nodeId, shard, EPOCH_NOTICE);
    topology.writeLeader(shard, body);
    body.writeBoolean(false);
  }
}
