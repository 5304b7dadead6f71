package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Maintains, during one term of leadership, a target shard's logged set of the sources that make
 * {@link EarlyAcknowledgements}. A source leaves the set once it has withdrawn its notice and its
 * outbox is saved, so that deletes do not need it forever.
 */
public final class EarlySources {
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

  private final Replica leader;
  private final long term;

  /** By source shard. A notice may overtake the reply that withdraws an earlier one. */
  private final long[] noticeCounts;

  EarlySources(Replica leader) {
    this.leader = leader;
    term = leader.getTerm();
    noticeCounts = new long[leader.getState().getShardCount()];
  }

  /** Returns the shards that may have acknowledged edges that the evaluator's shard lacks. */
  public static BitSet readShards(Evaluator evaluator) {
    SystemValue value = evaluator.getSystemValue(SystemKeys.EARLY_ACKNOWLEDGEMENT_SOURCES);
    return value == null ? new BitSet() : BitSet.valueOf(value.bytes());
  }

  void handleNotice(Caller caller, WireReader request) {
    int sourceShard = request.readVarint32();
    noticeCounts[sourceShard]++;
    logMembership(sourceShard, true);
    // The commit proves that no later leader has removed the source.
    leader.getEvaluator().openEntry();
    LeaderCalls.awaitCommit(leader, caller, caller::reply);
  }

  /** Asks each source in the set to withdraw its notice. */
  void requestWithdrawals() {
    readShards(leader.getEvaluator()).stream().forEach(this::requestWithdrawal);
  }

  private void requestWithdrawal(int sourceShard) {
    long noticeCount = noticeCounts[sourceShard];
    ShardCall call =
        ShardCall.of(
            request -> request.writeVarint(leader.getShard()),
            reply -> {
              if (reply.readBoolean()
                  && noticeCounts[sourceShard] == noticeCount
                  && leader.isWritable()
                  && leader.getTerm() == term) {
                logMembership(sourceShard, false);
              }
            },
            _ -> {});
    EngineLoop loop = leader.getLoop();
    loop.getCalls()
        .callLeader(
            sourceShard,
            MessageType.WITHDRAW_EARLY_ACKNOWLEDGEMENTS,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            call);
  }

  private void logMembership(int sourceShard, boolean isMember) {
    BitSet sourceShards = readShards(leader.getEvaluator());
    if (sourceShards.get(sourceShard) != isMember) {
      sourceShards.set(sourceShard, isMember);
      leader
          .getEvaluator()
          .setSystemValue(
              SystemKeys.EARLY_ACKNOWLEDGEMENT_SOURCES,
              sourceShards.isEmpty() ? null : sourceShards.toByteArray());
    }
  }
}
