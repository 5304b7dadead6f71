package io.raftgraph.engine.schema;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.RolloutStep;
import io.raftgraph.engine.wire.proto.RolloutStepReply;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Takes all shards through the phases of one committed revision. A phase starts when every shard
 * has completed the one before, and each call is idempotent.
 *
 * <ol>
 *   <li>Install: a shard logs the revision. With a candidate, it then records the first write that
 *       violates it, and answers once its earlier mirrors are saved. Without one, this is all.
 *   <li>Scan: a shard checks its stored rows. Every row that has changed since phase 1 stems from a
 *       write that was checked.
 *   <li>Prepare: a shard that has recorded no violation stops admitting such writes.
 * </ol>
 *
 * <p>Without a candidate, every replica then builds the summaries of the {@code window_aggregates},
 * and completes its property indexes.
 */
final class Rollout {
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long ANNOUNCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_SUMMARY_ATTEMPT_COUNT = 3;

  /** Outlasts an election and the restart of a node. */
  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final EngineLoop loop;
  private final SchemaState state;
  private final Consumer<List<SchemaViolation>> onValidated;

  /** By shard: the history epoch in which it installed the revision. */
  private final int[] shardEpochs;

  /** By shard: the start of its first call after the last successful one, if that has failed. */
  private final Map<Integer, Long> failingSinceNs = new HashMap<>();

  private final Set<SchemaViolation> violations = new LinkedHashSet<>();
  private Runnable onPhaseEnded = () -> {};
  private int pendingCount;

  /** Whether a shard has lost the revision or its data was rolled back, which voids the scan. */
  private boolean needsRestart;

  private boolean isEnforced;
  private boolean isCancelled;

  /** {@code onValidated} receives examples, or none if all shards have prepared the candidate. */
  Rollout(EngineLoop loop, SchemaState state, Consumer<List<SchemaViolation>> onValidated) {
    this.loop = loop;
    this.state = state;
    this.onValidated = onValidated;
    shardEpochs = new int[loop.getTopology().getShardCount()];
  }

  void installRevision() {
    needsRestart = false;
    runPhase(this::installInShard, this::announceRevision);
  }

  void cancel() {
    isCancelled = true;
  }

  /** Returns whether all shards, and the nodes that answer, have the accepted schema. */
  boolean isEnforced() {
    return isEnforced;
  }

  int getMaxShardEpoch() {
    return Arrays.stream(shardEpochs).max().orElseThrow();
  }

  BitSet findStalledShards() {
    BitSet shards = new BitSet();
    failingSinceNs.forEach(
        (shard, sinceNs) -> shards.set(shard, loop.getNowNs() - sinceNs > STALL_TIMEOUT_NS));
    return shards;
  }

  private void installInShard(int shard) {
    callShard(
        shard,
        MessageType.INSTALL_SCHEMA,
        state::encode,
        reply -> {
          shardEpochs[shard] = reply.readVarint32();
          completeStep();
        });
  }

  /** A node that misses this gets the revision with its next copy of the metadata. */
  private void announceRevision() {
    List<NodeInfo> nodes = loop.getTopology().getClusterMap().getNodesList();
    pendingCount = nodes.size();
    onPhaseEnded = this::onInstalled;
    for (NodeInfo node : nodes) {
      loop.getCalls()
          .callAnyLoop(
              node.getId(),
              MessageType.ANNOUNCE_SCHEMA,
              loop.getNowNs() + ANNOUNCE_TIMEOUT_NS,
              ShardCall.of(state::encode, _ -> completeStep(), _ -> completeStep()));
    }
  }

  private void onInstalled() {
    if (state.candidate() != null) {
      isEnforced = true;
      runPhase(
          shard -> scanPage(shard, new byte[0]),
          () -> runPhase(this::prepareShard, () -> onValidated.accept(List.of())));
    } else if (state.accepted().getWindowAggregates().isEmpty()
        && state.accepted().getPropertyIndexes().isEmpty()) {
      isEnforced = true;
    } else {
      runPhase(this::buildSummaries, () -> isEnforced = true);
    }
  }

  private void buildSummaries(int shard) {
    List<Integer> nodeIds = loop.getTopology().getReplicaNodes(shard);
    pendingCount += nodeIds.size() - 1;
    nodeIds.forEach(nodeId -> buildSummaryPage(nodeId, shard, ByteString.EMPTY, 1));
  }

  /** Gives up on a replica that is down or behind: it builds what it needs by itself. */
  private void buildSummaryPage(int nodeId, int shard, ByteString position, int attemptNumber) {
    if (isCancelled) {
      return;
    }
    Consumer<WireReader> onReply =
        reply -> {
          ByteString nextPosition = reply.readMessage(RolloutStepReply.parser()).getNextPosition();
          if (nextPosition.isEmpty()) {
            completeStep();
          } else {
            buildSummaryPage(nodeId, shard, nextPosition, 1);
          }
        };
    Consumer<ErrorDetail> onFailure =
        _ -> {
          if (attemptNumber == MAX_SUMMARY_ATTEMPT_COUNT) {
            completeStep();
          } else {
            loop.schedule(
                RETRY_DELAY_NS, () -> buildSummaryPage(nodeId, shard, position, attemptNumber + 1));
          }
        };
    RolloutStep step = createStep(shard).setPosition(position).build();
    loop.getCalls()
        .callNode(
            nodeId,
            shard,
            MessageType.BUILD_SUMMARIES_PAGE,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            ShardCall.of(request -> request.writeMessage(step), onReply, onFailure));
  }

  private void scanPage(int shard, byte[] position) {
    callShard(
        shard,
        MessageType.VALIDATE_SCHEMA_PAGE,
        request ->
            request.writeMessage(
                createStep(shard).setPosition(ByteString.copyFrom(position)).build()),
        body -> {
          RolloutStepReply reply = body.readMessage(RolloutStepReply.parser());
          byte[] nextPosition = reply.getNextPosition().toByteArray();
          violations.addAll(reply.getViolationsList());
          if (nextPosition.length == 0 || isPhaseAborted()) {
            completeStep();
          } else {
            scanPage(shard, nextPosition);
          }
        });
  }

  private void prepareShard(int shard) {
    callShard(
        shard,
        MessageType.PREPARE_SCHEMA,
        request -> request.writeMessage(createStep(shard).build()),
        reply -> {
          violations.addAll(reply.readMessage(RolloutStepReply.parser()).getViolationsList());
          completeStep();
        });
  }

  private RolloutStep.Builder createStep(int shard) {
    return RolloutStep.newBuilder().setRevision(state.revision()).setEpoch(shardEpochs[shard]);
  }

  private void runPhase(IntConsumer startShard, Runnable onSucceeded) {
    pendingCount = shardEpochs.length;
    onPhaseEnded = onSucceeded;
    for (int shard = 0; shard < shardEpochs.length; shard++) {
      startShard.accept(shard);
    }
  }

  private boolean isPhaseAborted() {
    return needsRestart || !violations.isEmpty();
  }

  private void completeStep() {
    if (--pendingCount > 0 || isCancelled) {
      return;
    }
    if (!violations.isEmpty()) {
      onValidated.accept(violations.stream().limit(ValidationPage.MAX_VIOLATION_COUNT).toList());
    } else if (needsRestart) {
      loop.schedule(RETRY_DELAY_NS, this::installRevision);
    } else {
      onPhaseEnded.run();
    }
  }

  /** Repeats the call until it is answered, the phase is aborted or the rollout is cancelled. */
  private void callShard(
      int shard, MessageType type, Consumer<WireWriter> request, Consumer<WireReader> onReply) {
    if (isCancelled) {
      return;
    }
    long startNs = loop.getNowNs();
    Consumer<ErrorDetail> onFailure =
        error -> {
          failingSinceNs.putIfAbsent(shard, startNs);
          needsRestart |= error.getCode() == ErrorCode.CONDITION_FAILED;
          if (isPhaseAborted()) {
            completeStep();
          } else {
            loop.schedule(RETRY_DELAY_NS, () -> callShard(shard, type, request, onReply));
          }
        };
    Consumer<WireReader> onSuccess =
        reply -> {
          failingSinceNs.remove(shard);
          onReply.accept(reply);
        };
    loop.getCalls()
        .callLeader(
            shard, type, startNs + CALL_TIMEOUT_NS, ShardCall.of(request, onSuccess, onFailure));
  }
}
