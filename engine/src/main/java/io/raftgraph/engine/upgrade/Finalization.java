package io.raftgraph.engine.upgrade;

import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.ShardCalls;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.CompareAndSetRequest;
import io.raftgraph.engine.wire.proto.LevelPromise;
import io.raftgraph.engine.wire.proto.RaiseLevelRequest;
import io.raftgraph.engine.write.WriterFences;
import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@code FinalizeUpgrade} request, which any node coordinates. It keeps no state, so after a
 * failure the operator repeats it.
 *
 * <ol>
 *   <li>Every node reports its highest level. A refusal at this step changes nothing.
 *   <li>Every node stores a promise, after which it cannot be rolled back.
 *   <li>From level 1, every shard fences the {@link UnsaltedMerges}.
 *   <li>The metadata group raises the level in the cluster map, unless the map has another node.
 * </ol>
 */
final class Finalization {
  private static final Logger LOG = LoggerFactory.getLogger(Finalization.class);
  private static final long STEP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final ShardCalls calls;
  private final int metadataShard;
  private final LongSupplier nowNs;
  private final RequestContext context;
  private final RaiseLevelRequest.Builder raise = RaiseLevelRequest.newBuilder();
  private int unfencedShardCount;
  private boolean hasFailed;

  Finalization(ShardCalls calls, int metadataShard, LongSupplier nowNs, RequestContext context) {
    this.calls = calls;
    this.metadataShard = metadataShard;
    this.nowNs = nowNs;
    this.context = context;
  }

  void start(StatusResponse status) {
    int level =
        status.getNodesList().stream().mapToInt(NodeStatus::getMaxFeatureLevel).max().orElse(0);
    List<Integer> unreachableNodes = selectNodes(status, node -> !node.getReachable());
    List<Integer> outdatedNodes = selectNodes(status, node -> node.getMaxFeatureLevel() < level);
    if (!unreachableNodes.isEmpty()) {
      context.fail(
          ErrorCode.CONDITION_FAILED,
          "the nodes "
              + unreachableNodes
              + " are unreachable; start them, or remove them with 'raftgraph admin remove-node'");
    } else if (!outdatedNodes.isEmpty()) {
      context.fail(
          ErrorCode.CONDITION_FAILED,
          "the nodes %s run a release that does not support feature level %d; upgrade them first"
              .formatted(outdatedNodes, level));
    } else if (level <= status.getFeatureLevel()) {
      sendResponse(status.getFeatureLevel());
    } else if (context.isCancelled()) {
      context.fail(ErrorCode.UNAVAILABLE, "the request was abandoned; repeat it");
    } else {
      raise.setLevel(level);
      unfencedShardCount =
          status.getFeatureLevel() < CypherConditions.FEATURE_LEVEL ? metadataShard : 0;
      status.getNodesList().forEach(node -> requestPromise(node.getId(), status.getNodesCount()));
    }
  }

  private static List<Integer> selectNodes(StatusResponse status, Predicate<NodeStatus> filter) {
    return status.getNodesList().stream().filter(filter).map(NodeStatus::getId).toList();
  }

  private void requestPromise(int nodeId, int nodeCount) {
    LevelPromise promise = LevelPromise.newBuilder().setLevel(raise.getLevel()).build();
    calls.callAnyLoop(
        nodeId,
        MessageType.PROMISE_FEATURE_LEVEL,
        nowNs.getAsLong() + STEP_TIMEOUT_NS,
        ShardCall.of(
            request -> request.writeMessage(promise),
            _ -> {
              if (raise.addPromisedNodes(nodeId).getPromisedNodesCount() == nodeCount) {
                fenceShards();
              }
            },
            error -> fail(error, "node " + nodeId + " has not promised it")));
  }

  private void fenceShards() {
    if (unfencedShardCount == 0) {
      raiseLevel();
    } else {
      IntStream.range(0, metadataShard).forEach(this::fenceShard);
    }
  }

  private void fenceShard(int shard) {
    CompareAndSetRequest fence =
        WriterFences.createFence(UnsaltedMerges.WRITER_ID, UnsaltedMerges.WRITER_EPOCH + 1);
    calls.callLeader(
        shard,
        MessageType.COMPARE_AND_SET_VALUE,
        nowNs.getAsLong() + STEP_TIMEOUT_NS,
        ShardCall.of(
            request -> request.writeMessage(fence),
            _ -> {
              if (--unfencedShardCount == 0) {
                raiseLevel();
              }
            },
            error -> fail(error, "shard " + shard + " has not confirmed it")));
  }

  private void raiseLevel() {
    calls.callLeader(
        metadataShard,
        MessageType.RAISE_FEATURE_LEVEL,
        nowNs.getAsLong() + STEP_TIMEOUT_NS,
        ShardCall.of(
            request -> request.writeMessage(raise.build()),
            _ -> {
              LOG.info(
                  "Raised the feature level to {}: principal='{}'",
                  raise.getLevel(),
                  context.getPrincipal());
              sendResponse(raise.getLevel());
            },
            error -> fail(error, "the metadata group has not confirmed it")));
  }

  private void sendResponse(int level) {
    context.respond(FinalizeUpgradeResponse.newBuilder().setFeatureLevel(level).build());
  }

  private void fail(ErrorDetail error, String reason) {
    if (!hasFailed) {
      hasFailed = true;
      context.fail(
          error.getCode(),
          "the finalization of feature level %d is incomplete, because %s (%s); some nodes may already refuse a rollback, so repeat it"
              .formatted(raise.getLevel(), reason, error.getMessage()));
    }
  }
}
