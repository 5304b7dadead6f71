package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.function.Consumer;

/**
 * Decides when a replica that the cluster map no longer assigns may be deleted, if its shard has
 * been rebuilt. Its move may have finished in the old history, while the new one needs its data or
 * its vote. The same holds for a replica that knows no leader: the shard may have lost all others.
 */
final class RemovalCheck {
  private final EngineLoop loop;
  private final Replicas replicas;

  /** {@code onRemoved} receives a replica that a peer's committed configuration has removed. */
  RemovalCheck(EngineLoop loop, Replicas replicas, Consumer<Replica> onRemoved) {
    this.loop = loop;
    this.replicas = replicas;
    loop.getMessenger()
        .register(MessageType.MEMBERS_QUERY, (nodeId, _, shard, _) -> sendReport(nodeId, shard));
    loop.getMessenger()
        .register(
            MessageType.MEMBERS_REPORT,
            (_, _, shard, body) -> {
              Replica replica = replicas.get(shard);
              if (replica != null
                  && isRemoved(
                      replica, body.readVarint32(), Configuration.decode(body.readBytes()))) {
                onRemoved.accept(replica);
              }
            });
  }

  /** A rebuild of the metadata group can return to a map from before a finished move. */
  boolean isRequired(long replicaTerm, boolean mayBeLastCopy) {
    return mayBeLastCopy
        || HistoryEpochs.getEpoch(replicaTerm) > 0
        || HistoryEpochs.getEpoch(loop.getTopology().getClusterMap().getVersion()) > 0;
  }

  void queryPeers(int shard) {
    for (int nodeId : loop.getTopology().getReplicaNodes(shard)) {
      loop.getMessenger().sendToShard(nodeId, shard, MessageType.MEMBERS_QUERY);
    }
  }

  private void sendReport(int nodeId, int shard) {
    Replica replica = replicas.get(shard);
    if (replica != null && replica.isCurrent()) {
      AppliedState applied = replica.getAppliedState();
      loop.getMessenger()
          .sendToShard(nodeId, shard, MessageType.MEMBERS_REPORT)
          .writeVarint(HistoryEpochs.getEpoch(applied.getTerm()))
          .writeBytes(applied.getConfiguration().encode());
    }
  }

  private boolean isRemoved(Replica replica, int peerEpoch, Configuration peerConfiguration) {
    int epoch = HistoryEpochs.getEpoch(replica.getTerm());
    return !peerConfiguration.isMember(loop.getNodeId())
        && (peerEpoch > epoch
            || (peerEpoch == epoch
                && peerConfiguration.index()
                    >= replica.getRaft().committedConfiguration().index()));
  }
}
