package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.LossReport;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.RaftNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the retention floor past entries that no replica holds, so that streams from before them
 * get {@code TOKEN_EXPIRED} instead of retrying forever. Any replica reports such an entry, because
 * the leader's own backfill may be far from it.
 */
public final class HistoryLosses {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryLosses.class);

  private final EngineLoop loop;
  private final Replicas replicas;

  public HistoryLosses(EngineLoop loop, Replicas replicas) {
    this.replicas = replicas;
    this.loop = loop;
    loop.getMessenger()
        .register(
            MessageType.LOSS_REPORT,
            (_, _, shard, body) -> raiseFloor(shard, body.readMessage(LossReport.parser())));
  }

  /** Tells the leader that no member holds the entry {@code index}. The report may be lost. */
  public void reportLostEntry(Replica replica, long index) {
    RaftNode raft = replica.getRaft();
    int leaderId = raft.leaderId();
    if (leaderId == Configuration.NO_NODE || raft.isRepairing() || !replica.isCurrent()) {
      return;
    }
    long term = raft.term();
    long configurationIndex = raft.configuration().index();
    FloorAdvancer.searchFloor(
        replica,
        position -> position.index() <= index,
        floor ->
            loop.getMessenger()
                .sendToShard(leaderId, replica.getShard(), MessageType.LOSS_REPORT)
                .writeMessage(
                    LossReport.newBuilder()
                        .setTerm(term)
                        .setConfigurationIndex(configurationIndex)
                        .setFloorIndex(floor.index())
                        .setFloorSequence(floor.sequence())
                        .setFloorExpiredTimeMs(floor.expiredTimeMs())
                        .build()),
        _ -> {});
  }

  private void raiseFloor(int shard, LossReport report) {
    RetentionFloor floor =
        new RetentionFloor(
            report.getFloorIndex(), report.getFloorSequence(), report.getFloorExpiredTimeMs());
    Replica leader = replicas.get(shard);
    // A reporter with another configuration has not asked every member.
    if (leader == null
        || !leader.isWritable()
        || leader.getTerm() != report.getTerm()
        || leader.getRaft().configuration().index() != report.getConfigurationIndex()) {
      return;
    }
    Evaluator evaluator = leader.getEvaluator();
    if (floor.index()
        > RetentionFloor.decode(evaluator.getSystemValue(SystemKeys.RETENTION_FLOOR)).index()) {
      LOG.warn(
          "No replica of shard {} holds entry {}; tokens before it expire",
          shard,
          floor.index() - 1);
      loop.getMeterRegistry().counter("raftgraph.retention.history.losses").increment();
      evaluator.setSystemValue(SystemKeys.RETENTION_FLOOR, floor.encode());
    }
  }
}
