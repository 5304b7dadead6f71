package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.LookupProbe;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayDeque;

/**
 * Receives the mirror batches of a shard during one term of leadership.
 *
 * <p>One bulk request sends a few kilobytes to every other shard, and an entry of that size costs
 * more in messages and compression than in changes. So a bulk batch waits while earlier entries
 * commit, and shares an entry with those that follow. A small batch never waits, and takes the
 * waiting ones along.
 */
final class MirrorReceiver {
  private static final int MIN_BULK_BATCH_BYTES = 1 << 10;
  private static final int MAX_WAITING_BYTES = 192 << 10;

  private record WaitingBatch(Caller caller, WireReader request) {}

  private record BatchReply(Replica leader, Caller caller, boolean isAccepted) implements Runnable {
    @Override
    public void run() {
      caller
          .reply()
          .writeVarint(BookmarkPositions.getAppliedPosition(leader))
          .writeBoolean(isAccepted);
    }
  }

  private final Replica leader;

  private final ArrayDeque<WaitingBatch> waitingBatches = new ArrayDeque<>();
  private int waitingBytes;
  private boolean isReleaseScheduled;

  MirrorReceiver(Replica leader) {
    this.leader = leader;
  }

  static void probeBatch(ShardState state, WireReader request, MissingPages pages) {
    var _ = MirrorBatchHeader.decode(request);
    LookupProbe.probeMirrors(state, request, pages);
  }

  /** Handles a {@link MessageType#MIRROR_BATCH} call on a writable leader. */
  void receiveBatch(Caller caller, WireReader request) {
    boolean canWait =
        request.remaining() >= MIN_BULK_BATCH_BYTES
            && waitingBytes + request.remaining() <= MAX_WAITING_BYTES
            && !leader.getEvaluator().hasOpenEntry()
            && leader.getLastEvaluatedIndex() > leader.getAppliedIndex();
    if (!canWait && waitingBytes == 0) {
      acceptBatch(leader, caller, request);
      return;
    }
    waitingBytes += request.remaining();
    waitingBatches.add(
        new WaitingBatch(caller, new WireReader(request.readRaw(request.remaining()))));
    if (!canWait) {
      releaseBatches();
    } else if (!isReleaseScheduled) {
      isReleaseScheduled = true;
      leader.awaitCommit(Waiter.of(this::releaseAtCycleEnd, this::releaseAtCycleEnd));
    }
  }

  /** A waiter runs within a callback of Raft, where no entry may be proposed. */
  private void releaseAtCycleEnd() {
    isReleaseScheduled = false;
    leader.getLoop().runAtCycleEnd(this::releaseBatches);
  }

  private void releaseBatches() {
    waitingBytes = 0;
    while (!waitingBatches.isEmpty()) {
      WaitingBatch batch = waitingBatches.remove();
      LeaderCalls.dispatchCall(this::acceptBatch, leader, batch.caller, batch.request);
    }
  }

  /** Applies no admission control: two shards with full outboxes would deadlock. */
  private void acceptBatch(Replica leader, Caller caller, WireReader request) {
    boolean isAccepted =
        leader.getEvaluator().acceptMirrors(MirrorBatchHeader.decode(request), request);
    LeaderCalls.awaitCommit(leader, caller, new BatchReply(leader, caller, isAccepted));
  }
}
