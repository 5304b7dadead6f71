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
import io.raftgraph.graph.state.UpdatedEdges;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Cause;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One attempt to run a {@link Deletion}. Each step asks the source shards of a few edges to delete
 * them, and waits for both halves. Progress is not logged: a later attempt scans what is left. One
 * that covers updates also deletes its {@link UpdatedEdges}, and ends when a step finds none.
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

  /** By updated edge: the version whose delete this attempt has last requested. */
  private final Map<UpdatedEdges.Edge, Long> requestedVersions = new HashMap<>();

  private boolean isScanComplete;
  private boolean isComplete;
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
    } else if (isComplete && !skippedShards.isEmpty()) {
      queue.suspendTask(key, skippedShards.nextSetBit(0));
    } else if (isComplete) {
      finishDeletion();
    } else if (!Deletions.createGuard(leader).runStep(this::deleteNextEdges)) {
      failAttempt();
    }
  }

  private void deleteNextEdges() {
    SortedMap<Integer, EdgeDeleteBatch> batches = new TreeMap<>();
    stepShards.clear();
    if (deletion.coversUpdates()) {
      addUpdatedEdges(batches);
    }
    if (!isScanComplete) {
      scanEdges(batches);
    }
    // A source replies after the mirrors of its updates, which the next step therefore sees.
    isComplete = isScanComplete && (batches.isEmpty() || !deletion.coversUpdates());
    pendingCallCount = batches.size();
    batches.forEach(this::sendBatch);
    if (batches.isEmpty()) {
      loop.runNextCycle(this::runStep);
    }
  }

  private void addUpdatedEdges(SortedMap<Integer, EdgeDeleteBatch> batchesBySourceShard) {
    Set<UpdatedEdges.Edge> edges = leader.getEvaluator().getUpdatedEdges(key);
    requestedVersions.keySet().retainAll(edges);
    int byteCount = 0;
    for (UpdatedEdges.Edge edge : edges) {
      int sourceShard = leader.getState().getShardOf(edge.source());
      if (queue.isBlocked(sourceShard)) {
        skippedShards.set(sourceShard);
        continue;
      }
      long version = leader.getEvaluator().findInHalfVersion(cursor.vertex(), edge);
      // A version that outlasts its delete has no out half, which only a restored disk causes.
      if (version != 0 && !Objects.equals(requestedVersions.put(edge, version), version)) {
        stepShards.set(sourceShard);
        byteCount +=
            batchesBySourceShard
                    .computeIfAbsent(sourceShard, _ -> createBatch())
                    .setCause(getInEdgeCause(edge))
                    .addEdge(edge.source(), edge.label(), cursor.vertex(), edge.key(), version)
                + deletion.getOrigin().length();
      }
      if (byteCount >= EdgeDeleteBatch.MAX_STEP_BYTES) {
        return;
      }
    }
  }

  private void scanEdges(SortedMap<Integer, EdgeDeleteBatch> batchesBySourceShard) {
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
        Cause cause =
            isOut
                ? deletion.getEdgeCause()
                : getInEdgeCause(new UpdatedEdges.Edge(source, cursor.label(), edge.key()));
        byteCount +=
            batchesBySourceShard
                    .computeIfAbsent(sourceShard, _ -> createBatch())
                    .setCause(cause)
                    .addEdge(source, cursor.label(), target, edge)
                + deletion.getOrigin().length();
      }
    }
  }

  private EdgeDeleteBatch createBatch() {
    return new EdgeDeleteBatch(deletion.getEdgeCause())
        .setLocksOnMismatch(deletion.coversUpdates() && !deletion.isErasure());
  }

  /** The source's shard knows only its own erasures. */
  private Cause getInEdgeCause(UpdatedEdges.Edge edge) {
    return deletion.isErasure() || leader.getEvaluator().isInHalfBeingErased(cursor.vertex(), edge)
        ? Cause.ERASURE
        : deletion.getEdgeCause();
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
