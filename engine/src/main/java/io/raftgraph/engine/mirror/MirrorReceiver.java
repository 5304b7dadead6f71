package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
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

  private final Replica leader;
  private final Mirrors mirrors;
  private final ArrayDeque<WaitingBatch> waitingBatches = new ArrayDeque<>();
  private int waitingBytes;
  private boolean isReleaseScheduled;

  MirrorReceiver(Replica leader, Mirrors mirrors) {
    this.mirrors = mirrors;
    this.leader = leader;
  }

  /** Handles a {@link Mirrors#MIRROR_BATCH} call on a writable leader. */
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
    MirrorBatchHeader header = MirrorBatchHeader.decode(request);
    long sourceTerm = leader.getLoop().getTopology().getLeaderTerm(header.sourceShard());
    if (header.sourceEpoch() < HistoryEpochs.getHistoryNumber(sourceTerm)) {
      // The repair of half edges may already have passed these edges.
      caller.fail(
          ErrorCode.UNAVAILABLE,
          "an override has replaced epoch %d of shard %d"
              .formatted(header.sourceEpoch(), header.sourceShard()));
      return;
    }

    Evaluator evaluator = leader.getEvaluator();
    long senderEpoch = evaluator.getMirrorSenderEpoch(header.sourceShard());
    if (header.sourceEpoch() < senderEpoch
        && HistoryEpochs.areConcurrent(
            sourceTerm, HistoryEpochs.getFirstTermOfHistory(senderEpoch))) {
      evaluator.switchMirrorSender(header);
    }
    boolean isAccepted = evaluator.acceptMirrors(header, request);
    if (header.sourceEpoch() > 0) {
      PeerHistories histories = mirrors.getPeerHistories(leader);
      histories.observeLeader(header.sourceShard(), header.sourceEpoch(), header.sourceIndex());
      histories.logPosition(header.sourceShard());
    }
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () -> Mirrors.writePosition(leader, caller.reply()).writeBoolean(isAccepted));
  }
}
