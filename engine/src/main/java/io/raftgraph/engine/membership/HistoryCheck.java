package io.raftgraph.engine.membership;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds out when the destination of a move holds the retained log. It starts from a snapshot, so
 * removing the old replica earlier could delete the last copy of changes that tokens still name.
 */
final class HistoryCheck {
  private static final MessageType QUERY = new MessageType(42);
  private static final MessageType CONFIRMATION = new MessageType(43);

  private final Map<Integer, Long> confirmedVersionByShard = new HashMap<>();
  private final Messenger messenger;

  HistoryCheck(EngineLoop loop, Replicas replicas) {
    messenger = loop.getMessenger();
    messenger.register(
        QUERY,
        (leaderId, _, shard, body) -> {
          Replica replica = replicas.get(shard);
          if (replica != null
              && replica.isCurrent()
              && replica.getLog().getFirstIndex()
                  <= RetentionFloor.read(replica.getState()).index()) {
            long placementVersion = body.readVarint();
            messenger.sendToShard(leaderId, shard, CONFIRMATION).writeVarint(placementVersion);
          }
        });
    messenger.register(
        CONFIRMATION,
        (_, _, shard, body) -> confirmedVersionByShard.merge(shard, body.readVarint(), Math::max));
  }

  /** Returns whether the joining node of {@code placement} has confirmed, and otherwise asks it. */
  boolean pollDestination(Replica leader, ShardPlacement placement) {
    if (confirmedVersionByShard.getOrDefault(leader.getShard(), 0L) == placement.getVersion()) {
      return true;
    }
    messenger
        .sendToShard(placement.getJoiningNode(), leader.getShard(), QUERY)
        .writeVarint(placement.getVersion());
    return false;
  }
}
