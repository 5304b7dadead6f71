package io.raftgraph.engine.membership;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.HistoryQuery;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Finds out when the destination of a move holds the retained log and the pinned snapshots. It
 * starts from a snapshot, so removing the old replica earlier could delete the last copy of changes
 * that tokens still name.
 */
final class HistoryCheck {
  /** The destination can lose its disk at any time, so a confirmation expires. */
  private static final long CONFIRMATION_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

  /** The body of both messages. {@code queryTimeNs} is the leader's monotonic time. */
  private final Map<Integer, HistoryQuery> confirmedQueriesByShard = new HashMap<>();

  private final EngineLoop loop;

  /** Creates a check that passes the shard of each confirmation to {@code onConfirmed}. */
  HistoryCheck(EngineLoop loop, Replicas replicas, IntConsumer onConfirmed) {
    this.loop = loop;
    Messenger messenger = loop.getMessenger();
    messenger.register(
        MessageType.HISTORY_QUERY,
        (leaderId, _, shard, body) -> {
          Replica replica = replicas.get(shard);
          if (replica != null
              && replica.isCurrent()
              && !replica.getRaft().isRepairing()
              && hasRetainedLog(replica)) {
            messenger
                .sendToShard(leaderId, shard, MessageType.HISTORY_CONFIRMATION)
                .writeMessage(body.readMessage(HistoryQuery.parser()));
          }
        });
    messenger.register(
        MessageType.HISTORY_CONFIRMATION,
        (_, _, shard, body) -> {
          confirmedQueriesByShard.put(shard, body.readMessage(HistoryQuery.parser()));
          onConfirmed.accept(shard);
        });
  }

  /**
   * Returns whether {@code replica} holds every retained entry, without known damage, and every
   * pinned snapshot that it can obtain.
   */
  static boolean hasRetainedLog(Replica replica) {
    long floorIndex = RetentionFloor.read(replica.getState()).index();
    return !RetentionFloor.needsBackfill(replica)
        && hasPinnedFiles(replica.getAppliedState())
        && replica.getLog().getCorruptRanges().stream()
            .allMatch(range -> range.end().index() < floorIndex);
  }

  private static boolean hasPinnedFiles(AppliedState applied) {
    return applied.getSettledPinIndexes().containsAll(applied.listSupersededPinIndexes());
  }

  /** Asks the joining node of {@code placement} for a confirmation. */
  void queryDestination(int shard, ShardPlacement placement) {
    loop.getMessenger()
        .sendToShard(placement.getJoiningNode(), shard, MessageType.HISTORY_QUERY)
        .writeMessage(
            HistoryQuery.newBuilder()
                .setPlacementVersion(placement.getVersion())
                .setQueryTimeNs(loop.getNowNs())
                .build());
  }

  /** Returns whether the joining node of {@code placement} has confirmed a recent query. */
  boolean isConfirmed(int shard, ShardPlacement placement) {
    HistoryQuery query = confirmedQueriesByShard.get(shard);
    return query != null
        && query.getPlacementVersion() == placement.getVersion()
        && Math.abs(loop.getNowNs() - query.getQueryTimeNs()) < CONFIRMATION_LIFETIME_NS;
  }
}
