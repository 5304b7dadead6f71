package io.raftgraph.engine.write;

import io.raftgraph.engine.lifecycle.Deletions;
import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.mutation.ResultReader;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.state.DeletionVersions;
import io.raftgraph.graph.state.MutationSummary;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * A leader's reply to one part of a request, sent once the outcome is saved, its deletions have
 * ended and the target shards of its summary have saved their in halves. A duplicate or a no-op
 * waits like a first attempt, because the change that it relies on may still be in the outbox.
 */
final class PendingReply implements Waiter {
  private enum Stage {
    COMMIT,
    DELETIONS,
    MIRRORS
  }

  private final Replica leader;
  private final MirrorSender sender;
  private final Caller caller;
  private final RequestIdentity identity;
  private final RequestOutcome outcome;
  private final MutationSummary summary;
  private final long deadlineNs;
  private final Deletions deletions;
  private Slice results;
  private Stage stage = Stage.COMMIT;
  private long mirrorsStartNs;

  PendingReply(
      Replica leader,
      MirrorSender sender,
      Caller caller,
      RequestIdentity identity,
      RequestOutcome outcome,
      MutationSummary summary,
      long deadlineNs,
      Deletions deletions) {
    this.deletions = deletions;
    this.leader = leader;
    this.sender = sender;
    this.caller = caller;
    this.identity = identity;
    this.outcome = outcome;
    this.results = outcome.results();
    this.summary = summary;
    this.deadlineNs = deadlineNs;
  }

  @Override
  public void onReady() {
    switch (stage) {
      case COMMIT -> onCommitted();
      case DELETIONS -> {
        results = DeletionVersions.completeResults(leader.getState(), outcome);
        summary.targetShards().or(sender.findUnsavedDeletes(summary.deletionSelectors()));
        awaitMirrors();
      }
      case MIRRORS ->
          sendReply(summary.hasDeletion() ? findLinkedShards() : summary.targetShards());
    }
  }

  @Override
  public void onAborted() {
    caller.redirectAmbiguous();
  }

  private void onCommitted() {
    if (ResultReader.isRejection(outcome.results())) {
      sendReply(new BitSet());
    } else if (summary.hasDeletion()) {
      stage = Stage.DELETIONS;
      deletions.awaitRequest(leader, identity.key(), deadlineNs, this);
    } else {
      awaitMirrors();
    }
  }

  private void awaitMirrors() {
    stage = Stage.MIRRORS;
    mirrorsStartNs = leader.getLoop().getNowNs();
    sender.awaitSaved(summary.targetShards(), deadlineNs, this);
  }

  /** A deletion does not record which shards it changed, so its bookmark covers all neighbors. */
  private BitSet findLinkedShards() {
    BitSet shards = new BitSet();
    for (int shard = 0; shard < leader.getState().getShardCount(); shard++) {
      shards.set(shard, sender.getPeerIndex(shard) > 0);
    }
    return shards;
  }

  private void sendReply(BitSet peerShards) {
    long[] bookmarkPairs = sender.createBookmarkPairs(peerShards);
    boolean isDuplicate = outcome.identity().submissionId() != identity.submissionId();
    long inHalfWaitNs = stage == Stage.MIRRORS ? leader.getLoop().getNowNs() - mirrorsStartNs : 0;

    WireWriter reply = caller.reply();
    new ShardWriteReply.Saved(
            isDuplicate, TimeUnit.NANOSECONDS.toMicros(inHalfWaitNs), bookmarkPairs)
        .encode(reply);
    results.writeTo(reply);
  }
}
