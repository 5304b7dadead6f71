package io.raftgraph.engine.repair;

import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftNode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's override for a shard that has lost its majority. */
public final class LeaderOverride {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderOverride.class);
  private static final MessageType FORCE_LEADER = new MessageType(123);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The target refuses a call whose survey is older: its operator may have abandoned it. */
  private static final long MAX_SURVEY_AGE_NS = TimeUnit.SECONDS.toNanos(2);

  private LeaderOverride() {}

  public static void install(EngineLoop loop, Replicas replicas, ControlPlane controlPlane) {
    OverrideSurvey.install(loop, replicas, controlPlane.getStore(loop));
    loop.getEndpoints()
        .register(ForceLeaderRequest.class, (request, context) -> forward(loop, request, context));
    replicas.registerCallHandler(
        FORCE_LEADER,
        (replica, caller, request) -> checkPreconditions(controlPlane, replica, caller, request));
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
      startAttempt(loop, request, context, loop.getNowNs() + TIMEOUT_NS);
    }
  }

  private static void startAttempt(
      EngineLoop loop, ForceLeaderRequest request, RequestContext context, long deadlineNs) {
    // An attempt that had no effect is repeated, because a node that just started opens its
    // replicas later.
    Consumer<ErrorDetail> onRefused =
        error -> {
          if (loop.getNowNs() + RETRY_DELAY_NS < deadlineNs && !context.isCancelled()) {
            loop.schedule(RETRY_DELAY_NS, () -> startAttempt(loop, request, context, deadlineNs));
          } else {
            context.fail(error);
          }
        };
    OverrideSurvey.queryNodes(
        loop,
        request.getShard(),
        request.getNode(),
        survey -> {
          if (survey.hasBlockingLeader(request.getNode())) {
            context.fail(createLeaderError(survey.leaderId, request.getShard()));
          } else if (context.isCancelled() || loop.hasRecentStall()) {
            context.fail(ErrorCode.UNAVAILABLE, "the request may have been abandoned; repeat it");
          } else if (survey.targetTimeNs.isEmpty()) {
            onRefused.accept(
                Errors.createDetail(
                    ErrorCode.UNAVAILABLE, "node " + request.getNode() + " did not answer"));
          } else {
            loop.getCalls()
                .callNode(
                    request.getNode(),
                    request.getShard(),
                    FORCE_LEADER,
                    Math.max(deadlineNs, loop.getNowNs() + MAX_SURVEY_AGE_NS),
                    createCall(survey, context, onRefused));
          }
        });
  }

  private static ShardCall createCall(
      OverrideSurvey survey, RequestContext context, Consumer<ErrorDetail> onRefused) {
    return new ShardCall() {
      @Override
      protected void writeRequest(WireWriter output) {
        output
            .writeLong(survey.targetTimeNs.orElseThrow())
            .writeVarint(survey.metadataNodeId)
            .writeLong(survey.metadataVersion)
            .writeVarint(survey.highestTerm);
      }

      @Override
      protected void onReply(WireReader reply) {
        context.respond(ForceLeaderResponse.newBuilder().setLastIndex(reply.readVarint()).build());
      }

      @Override
      protected void onFailure(ErrorDetail error) {
        if (hasAmbiguousAttempt()) {
          context.fail(
              ErrorCode.OUTCOME_UNKNOWN,
              "the node did not confirm the override; check the shard's status");
        } else if (error.getCode() == ErrorCode.UNAVAILABLE) {
          onRefused.accept(error);
        } else {
          context.fail(error);
        }
      }
    };
  }

  private static ErrorDetail createLeaderError(int leaderId, int shard) {
    return Errors.createDetail(
        ErrorCode.CONDITION_FAILED,
        "node %d leads shard %d, so it needs no override".formatted(leaderId, shard));
  }

  private static void checkPreconditions(
      ControlPlane controlPlane, Replica replica, Caller caller, WireReader request) {
    long surveyTimeNs = request.readLong();
    if (Math.abs(replica.getLoop().getNowNs() - surveyTimeNs) > MAX_SURVEY_AGE_NS) {
      caller.fail(ErrorCode.UNAVAILABLE, "the override was delayed and has not run; repeat it");
      return;
    }
    int metadataNodeId = request.readVarint32();
    long metadataVersion = request.readLong();
    if (replica.isMetadataGroup() && !controlPlane.pollCache(metadataNodeId, metadataVersion)) {
      caller.fail(
          ErrorCode.UNAVAILABLE,
          "the node is copying newer metadata from node " + metadataNodeId + "; retry");
    } else {
      forceLeadership(replica, caller, request.readVarint());
    }
  }

  private static void forceLeadership(Replica replica, Caller caller, long surveyedTerm) {
    EngineLoop loop = replica.getLoop();
    RaftNode raft = replica.getRaft();
    // Another node may know of an earlier override that the replica has missed.
    long knownTerm =
        Math.max(
            surveyedTerm,
            Math.max(
                loop.getTopology().getLeaderTerm(replica.getShard()), raft.getHighestSeenTerm()));
    long lastIndex = raft.lastIndex();
    if (OverrideSurvey.isBlockingLeader(
        raft.leaderId(), raft.term(), loop.getNodeId(), knownTerm)) {
      caller.fail(createLeaderError(raft.leaderId(), replica.getShard()));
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
