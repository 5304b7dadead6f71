package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells every node about this loop's leaders, after an election and when a peer connects. A lost
 * notice costs a redirect.
 */
final class LeaderNotices implements ReplicaListener, Topology.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderNotices.class);

  private final EngineLoop loop;
  private final Replicas replicas;
  private final Map<Integer, Long> announcedTermByShard = new HashMap<>();

  private LeaderNotices(EngineLoop loop, Replicas replicas) {
    this.loop = loop;
    this.replicas = replicas;
  }

  static void install(EngineLoop loop, Replicas replicas) {
    LeaderNotices notices = new LeaderNotices(loop, replicas);
    replicas.addListener(notices);
    loop.getTopology().addListener(notices);
    loop.getMessenger()
        .register(
            MessageType.LEADER_NOTICE,
            (leader, _, shard, body) -> {
              long term = body.readVarint();
              loop.getNode()
                  .broadcast(target -> target.getTopology().updateLeader(shard, leader, term));
            });
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (replica.getRaft().isLeader()
        && announcedTermByShard.getOrDefault(replica.getShard(), 0L) != replica.getTerm()) {
      announcedTermByShard.put(replica.getShard(), replica.getTerm());
      LOG.debug("Leading shard {} in term {}", replica.getShard(), replica.getTerm());
      loop.getMeterRegistry().counter("raftgraph.elections").increment();
      loop.getTopology()
          .getClusterMap()
          .getNodesList()
          .forEach(node -> sendNotice(node.getId(), replica));
    }
  }

  @Override
  public void onPeerConnected(int nodeId) {
    for (Replica replica : replicas.getAll()) {
      if (replica.getRaft().isLeader()) {
        sendNotice(nodeId, replica);
      }
    }
  }

  private void sendNotice(int nodeId, Replica replica) {
    loop.getMessenger()
        .sendToShard(nodeId, replica.getShard(), MessageType.LEADER_NOTICE)
        .writeVarint(replica.getTerm());
  }
}
