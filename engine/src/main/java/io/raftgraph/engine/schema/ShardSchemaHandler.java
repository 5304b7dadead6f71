package io.raftgraph.engine.schema;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.RolloutStep;
import io.raftgraph.engine.wire.proto.RolloutStepReply;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Logs the steps of a {@link Rollout} in the shards that one loop leads. */
final class ShardSchemaHandler {
  private static final long MIRROR_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private ShardSchemaHandler() {}

  static void install(Replicas replicas, SchemaCache cache, Mirrors mirrors) {
    LeaderCalls.register(
        replicas,
        MessageType.INSTALL_SCHEMA,
        (leader, caller, request) ->
            installRevision(leader, caller, SchemaState.decode(request), mirrors));
    LeaderCalls.register(
        replicas, MessageType.PREPARE_SCHEMA, ShardSchemaHandler::prepareCandidate);
    var _ = new LeaderScope<>(replicas, leader -> adoptCachedState(leader, cache), _ -> {});
  }

  /**
   * Reads a revision and a history epoch from {@code request}, and returns the shard's rules.
   *
   * @throws RaftGraphException CONDITION_FAILED if the shard has another revision or epoch
   */
  static ShardSchema readRules(Replica leader, RolloutStep request) {
    ShardSchema rules = leader.getEvaluator().getSchema();
    if (request.getRevision() != rules.state().revision()
        || request.getEpoch() != HistoryEpochs.getEpoch(leader.getTerm())) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED, "the shard has another schema revision or history epoch");
    }
    return rules;
  }

  /** Restores the schema before the first write of a shard that was recovered from an old log. */
  private static Replica adoptCachedState(Replica leader, SchemaCache cache) {
    if (cache.getState().revision() > leader.getEvaluator().getSchema().state().revision()) {
      leader.awaitWritable(Waiter.of(() -> logIfNewer(leader, cache.getState()), () -> {}));
    }
    return leader;
  }

  private static void logIfNewer(Replica leader, SchemaState state) {
    if (state.revision() > leader.getEvaluator().getSchema().state().revision()) {
      leader.getEvaluator().setSchema(ShardSchema.of(state));
    }
  }

  private static void installRevision(
      Replica leader, Caller caller, SchemaState state, Mirrors mirrors) {
    logIfNewer(leader, state);
    int epoch = HistoryEpochs.getEpoch(leader.getTerm());
    Runnable sendReply = () -> caller.reply().writeVarint(epoch);
    LeaderCalls.awaitCommit(
        leader,
        caller,
        state.candidate() == null
            ? sendReply
            : () -> awaitMirrors(leader, mirrors, Waiter.of(sendReply, caller::redirect)));
  }

  /** The mirror of an unchecked write could otherwise arrive after the scan of its target. */
  private static void awaitMirrors(Replica leader, Mirrors mirrors, Waiter waiter) {
    BitSet targets = new BitSet();
    for (int shard = 0; shard < leader.getState().getShardCount(); shard++) {
      targets.set(shard, leader.getState().findLink(shard) != null);
    }
    mirrors
        .getSender(leader)
        .awaitSaved(targets, leader.getLoop().getNowNs() + MIRROR_TIMEOUT_NS, waiter);
  }

  private static void prepareCandidate(Replica leader, Caller caller, WireReader request) {
    ShardSchema rules = readRules(leader, request.readMessage(RolloutStep.parser()));
    if (!rules.violation().isEmpty()) {
      SchemaViolation violation =
          SchemaViolation.newBuilder()
              .setDescription("in a write during the validation, " + rules.violation())
              .build();
      LeaderCalls.awaitCommit(
          leader,
          caller,
          () ->
              caller
                  .reply()
                  .writeMessage(RolloutStepReply.newBuilder().addViolations(violation).build()));
      return;
    }
    if (!rules.isPrepared()) {
      leader.getEvaluator().setSchema(new ShardSchema(rules.state(), true, ""));
    }
    LeaderCalls.awaitCommit(
        leader, caller, () -> caller.reply().writeMessage(RolloutStepReply.getDefaultInstance()));
  }
}
