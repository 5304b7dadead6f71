package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftNode;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's override for a shard that has lost its majority. */
final class LeaderOverride {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderOverride.class);
  private static final MessageType FORCE_LEADER = new MessageType(123);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private LeaderOverride() {}

  static void install(EngineLoop loop, Replicas replicas) {
    loop.getEndpoints()
        .register(ForceLeaderRequest.class, (request, context) -> forward(loop, request, context));
    replicas.registerCallHandler(FORCE_LEADER, LeaderOverride::forceLeadership);
  }

  private static void forward(EngineLoop loop, ForceLeaderRequest request, RequestContext context) {
    Topology topology = loop.getTopology();
    int shard = request.getShard();
    if (shard < 0
        || shard > topology.getMetadataShard()
        || !topology.getReplicaNodes(shard).contains(request.getNode())) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT,
          "node %d holds no replica of shard %d".formatted(request.getNode(), shard));
    } else if (!request.getAcceptDataLoss()) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT,
          "accept_data_loss must be true: the override can lose saved writes");
    } else {
      callReplica(loop, request, context, loop.getNowNs() + TIMEOUT_NS);
    }
  }

  /**
   * Repeats an attempt that had no effect, because a node that just started opens its replicas
   * later.
   */
  private static void callReplica(
      EngineLoop loop, ForceLeaderRequest request, RequestContext context, long deadlineNs) {
    loop.getCalls()
        .callNode(
            request.getNode(),
            request.getShard(),
            FORCE_LEADER,
            deadlineNs,
            new ShardCall() {
              @Override
              protected void writeRequest(WireWriter output) {
                output.writeVarint(loop.getTopology().getLeaderTerm(request.getShard()));
              }

              @Override
              protected void onReply(WireReader reply) {
                context.respond(
                    ForceLeaderResponse.newBuilder().setLastIndex(reply.readVarint()).build());
              }

              @Override
              protected void onFailure(ErrorDetail error) {
                if (error.getCode() == ErrorCode.UNAVAILABLE
                    && !hasAmbiguousAttempt()
                    && loop.getNowNs() + RETRY_DELAY_NS < deadlineNs) {
                  loop.schedule(
                      RETRY_DELAY_NS, () -> callReplica(loop, request, context, deadlineNs));
                } else {
                  context.fail(error);
                }
              }
            });
  }

  private static void forceLeadership(Replica replica, Caller caller, WireReader request) {
    EngineLoop loop = replica.getLoop();
    RaftNode raft = replica.getRaft();
    // Either node may know of an earlier override that the replica has missed.
    long knownTerm =
        Math.max(
            request.readVarint(),
            Math.max(
                loop.getTopology().getLeaderTerm(replica.getShard()), raft.getHighestSeenTerm()));
    long lastIndex = raft.lastIndex();
    if (raft.leaderId() != Configuration.NO_NODE) {
      caller.fail(
          ErrorCode.CONDITION_FAILED,
          "node %d leads shard %d, so it needs no override"
              .formatted(raft.leaderId(), replica.getShard()));
    } else if (!HistoryEpochs.hasNextEpoch(knownTerm)) {
      caller.fail(
          ErrorCode.LIMIT_EXCEEDED,
          "shard %d has reached its limit of overrides; restore a backup"
              .formatted(replica.getShard()));
    } else if (raft.forceLeadership(knownTerm)) {
      LOG.warn(
          "An operator made this replica the only voter of shard {}; entries after {} are lost",
          replica.getShard(),
          lastIndex);
      // Until its entry is applied, a crash can undo the override.
      replica.awaitApplied(
          lastIndex + 1,
          loop.getNowNs() + TIMEOUT_NS,
          Waiter.of(
              () -> caller.reply().writeVarint(lastIndex),
              () ->
                  caller.fail(
                      ErrorCode.OUTCOME_UNKNOWN,
                      "the override has not become durable; check the shard's status")));
    } else {
      caller.fail(
          ErrorCode.UNAVAILABLE, "the replica is being repaired; retry when that has ended");
    }
  }
}
