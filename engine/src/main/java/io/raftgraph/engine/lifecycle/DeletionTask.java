package io.raftgraph.engine.lifecycle;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.SelectedEdgeCursor;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Cause;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One attempt to run a {@link Deletion}. Each step asks the source shards of a few edges to delete
 * them, and waits for both halves. Progress is not logged: a later attempt scans what is left.
 */
final class DeletionTask {
  private static final int MAX_STEP_EDGES = 512;

  /** A step ends at this many consecutive lists without a match. */
  private static final int MAX_SKIPPED_LISTS = 32;

  private final DeletionQueue queue;
  private final Replica leader;
  private final EngineLoop loop;
  private final String key;
  private final Deletion deletion;
  private final SelectedEdgeCursor cursor;
  private final Mirrors mirrors;

  /** The shards of the neighbors in the current step. */
  private final BitSet stepShards = new BitSet();

  /** The blocked shards whose edges this attempt has left. */
  private final BitSet skippedShards = new BitSet();

  private boolean isScanComplete;
  private boolean hasFailedCall;
  private int pendingCallCount;

  DeletionTask(DeletionQueue queue, Replica leader, String key, Mirrors mirrors) {
    this.mirrors = mirrors;
    this.queue = queue;
    this.leader = leader;
    this.loop = leader.getLoop();
    this.key = key;
    deletion = Deletion.decode(requireNonNull(leader.getState().getSystemValue(key)).bytes());
    cursor = new SelectedEdgeCursor(leader.getState().getGraph(), deletion.getSelector());
  }

  void runStep() {
    if (queue.isClosed()) {
      return;
    }
    if (hasFailedCall) {
      queue.blockShards(stepShards);
      failAttempt();
    } else if (isScanComplete && !skippedShards.isEmpty()) {
      queue.suspendTask(key, skippedShards.nextSetBit(0));
    } else if (isScanComplete) {
      finishDeletion();
    } else if (!Deletions.createGuard(leader).runStep(this::deleteNextEdges)) {
      failAttempt();
    }
  }

  private void deleteNextEdges() {
    SortedMap<Integer, EdgeDeleteBatch> batches = scanEdges();
    pendingCallCount = batches.size();
    batches.forEach(this::sendBatch);
    if (batches.isEmpty()) {
      loop.runNextCycle(this::runStep);
    }
  }

  private SortedMap<Integer, EdgeDeleteBatch> scanEdges() {
    SortedMap<Integer, EdgeDeleteBatch> batchesBySourceShard = new TreeMap<>();
    stepShards.clear();
    int byteCount = 0;
    for (int count = 0;
        count < MAX_STEP_EDGES && byteCount < EdgeDeleteBatch.MAX_STEP_BYTES;
        count++) {
      if (!cursor.nextWithin(MAX_SKIPPED_LISTS)) {
        isScanComplete = cursor.isComplete();
        break;
      }
      EdgeCursor edge = cursor.edge();
      boolean isOut = cursor.direction() == EdgeDirection.OUT;
      Slice source = isOut ? cursor.vertex() : edge.neighbor();
      Slice target = isOut ? edge.neighbor() : cursor.vertex();
      int sourceShard = leader.getState().getShardOf(source);
      if (!deletion.includesVersion(sourceShard, edge.version())) {
        continue;
      }
      int neighborShard = leader.getState().getShardOf(edge.neighbor());
      if (queue.isBlocked(neighborShard)) {
        skippedShards.set(neighborShard);
      } else {
        stepShards.set(neighborShard);
        // The source's shard knows only its own erasures.
        Cause cause =
            !isOut && leader.getEvaluator().isInHalfBeingErased(target, cursor.label(), edge)
                ? Cause.ERASURE
                : deletion.getEdgeCause();
        byteCount +=
            batchesBySourceShard
                    .computeIfAbsent(sourceShard, _ -> new EdgeDeleteBatch(cause))
                    .setCause(cause)
                    .addEdge(source, cursor.label(), target, edge)
                + deletion.getOrigin().length();
      }
    }
    return batchesBySourceShard;
  }

  private void sendBatch(int sourceShard, EdgeDeleteBatch batch) {
    ShardCall call =
        ShardCall.of(
            request -> {
              deletion.getOrigin().writeDelimited(request);
              batch.writeTo(request);
            },
            _ -> onCallEnded(false),
            _ -> onCallEnded(true));
    loop.getCalls()
        .callLeader(
            sourceShard,
            MessageType.DELETE_EDGE_BATCH,
            loop.getNowNs() + Deletions.STEP_TIMEOUT_NS,
            call);
  }

  private void onCallEnded(boolean isFailure) {
    hasFailedCall |= isFailure;
    if (--pendingCallCount == 0) {
      runStep();
    }
  }

  /** An earlier attempt may have deleted out halves whose in halves are still in the outbox. */
  private void finishDeletion() {
    MirrorSender sender = mirrors.getSender(leader);
    BitSet targets = sender.findUnsavedDeletes(List.of(deletion.getSelector()));
    OptionalInt blockedShard = targets.stream().filter(queue::isBlocked).findFirst();
    if (blockedShard.isPresent()) {
      queue.suspendTask(key, blockedShard.getAsInt());
      return;
    }
    Waiter lastStep = Waiter.of(this::logLastStep, this::failAttempt);
    sender.awaitSaved(
        targets,
        loop.getNowNs() + Deletions.STEP_TIMEOUT_NS,
        Waiter.of(
            () -> leader.awaitWritable(lastStep),
            () -> {
              queue.blockShards(targets);
              failAttempt();
            }));
  }

  private void logLastStep() {
    if (!queue.isClosed()) {
      leader.getEvaluator().finishDeletion(key);
      queue.onTaskEnded();
    }
  }

  private void failAttempt() {
    queue.onTaskFailed(key);
  }
}
