package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.MutationSummary;
import io.raftgraph.graph.state.SelectedEdgeCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** One loop's part in {@code delete_vertex} and {@code delete_edges}. */
public final class Deletions {
  /** The timeout of a {@link MessageType#DELETE_EDGE_BATCH} call. */
  static final long STEP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

  private static final long MAX_QUEUE_BYTES = 4 << 20;
  private static final int MAX_SAMPLED_EDGES = 64;

  private final Mirrors mirrors;
  private final BiConsumer<Replica, BitSet> outboxCheck;
  private final LeaderScope<DeletionQueue> queues;

  /** {@code outboxCheck} throws if a leader's outboxes for the given target shards are full. */
  public Deletions(Replicas replicas, Mirrors mirrors, BiConsumer<Replica, BitSet> outboxCheck) {
    this.outboxCheck = outboxCheck;
    this.mirrors = mirrors;
    queues =
        new LeaderScope<>(
            replicas, leader -> new DeletionQueue(leader, mirrors), DeletionQueue::close);
    LeaderCalls.register(replicas, MessageType.DELETE_EDGE_BATCH, this::deleteBatch);
  }

  /**
   * Runs {@code waiter} when no applied deletion of {@code request} remains, or aborts it when
   * leadership ends. After {@code deadlineNs} it may be dropped without notice.
   */
  public void awaitRequest(Replica leader, RequestKey request, long deadlineNs, Waiter waiter) {
    queues.get(leader).awaitCompletion(Deletion.getKeyPrefix(request), deadlineNs, waiter);
  }

  /**
   * Returns whether the queue admits deletions of {@code vertices}. If suspended deletions fill it,
   * it still admits those that need no blocked shard.
   */
  public boolean hasCapacity(Replica leader, Set<Slice> vertices) {
    long queueBytes = leader.getEvaluator().getDeletionBytes();
    if (queueBytes < MAX_QUEUE_BYTES) {
      return true;
    }
    DeletionQueue queue = queues.get(leader);
    return queueBytes - queue.getSuspendedBytes() < MAX_QUEUE_BYTES
        && queue.getSuspendedBytes() < 4 * MAX_QUEUE_BYTES
        && vertices.stream().noneMatch(vertex -> hasBlockedNeighbor(leader, queue, vertex));
  }

  /** Reads only the first edges, which are spread over the shards like the others. */
  private static boolean hasBlockedNeighbor(Replica leader, DeletionQueue queue, Slice vertex) {
    SelectedEdgeCursor cursor =
        new SelectedEdgeCursor(
            leader.getState().getGraph(),
            DeleteEdges.newBuilder()
                .setVertex(vertex.parseMessage(VertexId.parser()))
                .setDirection(DeleteEdges.Direction.BOTH)
                .build());
    for (int count = 0; count < MAX_SAMPLED_EDGES && cursor.next(); count++) {
      if (queue.isBlocked(leader.getState().getShardOf(cursor.edge().neighbor()))) {
        return true;
      }
    }
    return false;
  }

  static TaskGuard createGuard(Replica leader) {
    return new TaskGuard(leader, "a stepwise delete");
  }

  /** The caller may have ended, or the request may be a late copy, so locks expire. */
  private static void deleteEdges(Replica leader, Slice origin, WireReader request) {
    Evaluator evaluator = leader.getEvaluator();
    List<Slice> lockedEdges = evaluator.deleteEdgesAtVersions(origin, request);
    if (!lockedEdges.isEmpty()) {
      leader.getLoop().schedule(STEP_TIMEOUT_NS, () -> evaluator.unlockEdges(lockedEdges));
    }
  }

  private void deleteBatch(Replica leader, Caller caller, WireReader request) {
    Slice origin = new Slice().readDelimited(request);
    WireReader copy = new WireReader(request.array(), request.position(), request.remaining());
    BitSet targets =
        MutationSummary.read(copy, new MutationView(), leader.getState()).targetShards();
    outboxCheck.accept(leader, targets);
    MirrorSender sender = mirrors.getSender(leader);
    long deadlineNs = leader.getLoop().getNowNs() + STEP_TIMEOUT_NS;
    if (!createGuard(leader).runStep(() -> deleteEdges(leader, origin, request), caller)) {
      return;
    }
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () ->
            sender.awaitSaved(
                targets, deadlineNs, Waiter.of(caller::reply, caller::redirectAmbiguous)));
  }
}
