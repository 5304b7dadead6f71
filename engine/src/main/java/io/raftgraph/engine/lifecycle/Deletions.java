package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.MutationSummary;
import io.raftgraph.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** One loop's part in {@code delete_vertex} and {@code delete_edges}. */
public final class Deletions {
  /** Request: an {@link EdgeDeleteBatch}. The empty reply follows when both halves are saved. */
  static final MessageType DELETE_BATCH = new MessageType(62);

  /** The timeout of a {@link #DELETE_BATCH} call. */
  static final long STEP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

  private final Mirrors mirrors;
  private final LeaderScope<DeletionQueue> queues;

  public Deletions(Replicas replicas, Mirrors mirrors) {
    this.mirrors = mirrors;
    queues =
        new LeaderScope<>(
            replicas, leader -> new DeletionQueue(leader, mirrors), DeletionQueue::close);
    LeaderCalls.register(replicas, DELETE_BATCH, this::deleteBatch);
  }

  /**
   * Runs {@code waiter} when no applied deletion of {@code request} remains, or aborts it when
   * leadership ends. After {@code deadlineNs} it may be dropped without notice.
   */
  public void awaitRequest(Replica leader, RequestKey request, long deadlineNs, Waiter waiter) {
    queues.get(leader).awaitCompletion(Deletion.getKeyPrefix(request), deadlineNs, waiter);
  }

  static TaskGuard createGuard(Replica leader) {
    return new TaskGuard(leader, "a stepwise delete");
  }

  private void deleteBatch(Replica leader, Caller caller, WireReader request) {
    WireReader copy = new WireReader(request.array(), request.position(), request.remaining());
    BitSet targets =
        MutationSummary.read(copy, new MutationView(), leader.getState()).targetShards();
    MirrorSender sender = mirrors.getSender(leader);
    long deadlineNs = leader.getLoop().getNowNs() + STEP_TIMEOUT_NS;
    if (!createGuard(leader)
        .runStep(() -> leader.getEvaluator().deleteEdgesAtVersions(request), caller)) {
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
