package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.MirrorLink.OutboxPosition;
import io.raftgraph.graph.state.UnsavedDeletes;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends one outbox to its target shard, with a window of pipelined batches. After a gap or a
 * failure it restarts from the last acknowledged mirror.
 *
 * <p>The bytes in flight have a window, which a failed call shrinks and each acknowledged byte
 * grows. Otherwise all shards would send their backlogs again and again to a target that is
 * returning from an outage; see journal/bugs/mirror-retries-flood-a-returning-shard.md.
 *
 * <p>The target would skip or refuse new mirrors if its last one is from another history of this
 * shard. So the channel asks for that version before its first batch if the shard has one replica,
 * whose disk may be restored, and after a refusal. While the target does not answer, {@link
 * UnverifiedLinks} keeps what was sent known across a restart.
 */
final class MirrorChannel {
  private static final int MAX_BATCHES_IN_FLIGHT = 16;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int MIN_WINDOW_BYTES = 1 << 10;
  private static final int INITIAL_WINDOW_BYTES = 16 << 10;
  private static final int MAX_WINDOW_BYTES = MAX_BATCHES_IN_FLIGHT * BATCH_BYTES;
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Wait(long version, MirrorBarrier barrier) {}

  private final MirrorSender sender;
  private final Replica replica;
  private final EngineLoop loop;
  private final int targetShard;
  private final MirrorLink link;

  private final UnsavedDeletes unsavedDeletes;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final ArrayDeque<Wait> waits = new ArrayDeque<>();
  private OutboxPosition sent;
  private OutboxPosition acknowledged;
  private long acknowledgedIndex;
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private boolean isRetryScheduled;
  private boolean needsReceivedVersion;
  private boolean isQueryPending;

  /** Whether the shard has one replica, and the target has answered no query in this term. */
  private boolean isUnverified;

  /** Whether the link's bound in {@link UnverifiedLinks} remains until the target has rewound. */
  private boolean hasBound;

  /** No earlier leader of this history has sent the target a higher version. */
  private final long inheritedVersion;

  /** See {@link MirrorBatchHeader#foreignVersion}; 0 once the target has acknowledged a batch. */
  private long foreignVersion;

  MirrorChannel(MirrorSender sender, Replica replica, int targetShard, long inheritedVersion) {
    this.sender = sender;
    this.replica = replica;
    this.loop = replica.getLoop();
    this.targetShard = targetShard;
    this.link = replica.getState().getLink(targetShard);
    sent = link.getHead();
    acknowledged = sent;
    unsavedDeletes = new UnsavedDeletes(link);
    this.inheritedVersion = inheritedVersion;
    needsReceivedVersion = loop.getTopology().getClusterMap().getReplicaCount() == 1;
    isUnverified = needsReceivedVersion;
  }

  long getBacklogBytes() {
    return link.getBytesAfter(acknowledged);
  }

  boolean hasUnsavedDelete(List<DeleteEdges> selectors) {
    return selectors.stream().anyMatch(unsavedDeletes::containsSelected);
  }

  /**
   * Returns the target's position, as in {@link BookmarkPositions}, that covers every acknowledged
   * mirror.
   */
  long getPeerIndex() {
    return Math.max(acknowledgedIndex, link.getPeerIndex());
  }

  /** Notifies {@code barrier} when the present tail is acknowledged; false if it already is. */
  boolean awaitTail(MirrorBarrier barrier) {
    return link.getTailVersion() > acknowledged.version()
        && waits.add(new Wait(link.getTailVersion(), barrier));
  }

  void sendBatches() {
    while (sent.version() < link.getTailVersion()
        && batches.size() < (foreignVersion == 0 ? MAX_BATCHES_IN_FLIGHT : 1)
        && sent.offset() - acknowledged.offset() < windowBytes
        && !isRetryScheduled
        && !isQueryPending) {
      if (needsReceivedVersion) {
        queryReceivedVersion();
        return;
      }
      Batch batch = new Batch();
      batches.add(batch);
      sent = batch.end;
      loop.getCalls()
          .callLeader(
              targetShard, MessageType.MIRROR_BATCH, loop.getNowNs() + CALL_TIMEOUT_NS, batch);
    }
  }

  /** Logs a trim if one is due, aborts expired waits, and returns whether the outbox is empty. */
  boolean runMaintenance() {
    if (!waits.isEmpty()) {
      List<Wait> expired = waits.stream().filter(this::isExpired).toList();
      waits.removeIf(this::isExpired);
      expired.forEach(wait -> wait.barrier.abort());
    }
    if (isUnverified && link.getTailVersion() > inheritedVersion) {
      UnverifiedLinks.recordBound(replica, targetShard, inheritedVersion);
    } else if (hasBound && foreignVersion == 0) {
      hasBound = false;
      UnverifiedLinks.deleteBound(replica, targetShard);
    }
    if (acknowledged.version() > link.getTrimmedVersion()) {
      replica
          .getEvaluator()
          .recordMirrorProgress(targetShard, acknowledged.version(), acknowledgedIndex);
    }
    return link.getTrimmedVersion() == link.getTailVersion();
  }

  void close() {
    rewind();
    waits.forEach(wait -> wait.barrier.abort());
    waits.clear();
  }

  /** The target accepts batches in order, so {@code batch} also stands for those before it. */
  private void acknowledge(Batch batch, long index) {
    while (!batches.isEmpty() && batches.getFirst().end.version() <= batch.end.version()) {
      loop.getCalls().cancel(batches.removeFirst());
    }
    long byteCount = batch.end.offset() - acknowledged.offset();
    windowBytes = Math.min(windowBytes + byteCount, MAX_WINDOW_BYTES);
    sender.onAcknowledged(byteCount);
    acknowledged = batch.end;
    foreignVersion = 0;
    unsavedDeletes.removeThrough(acknowledged);
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
    while (!waits.isEmpty() && waits.getFirst().version <= acknowledged.version()) {
      waits.removeFirst().barrier.onTargetSaved();
    }
  }

  private void queryReceivedVersion() {
    isQueryPending = true;
    ShardCall call =
        ShardCall.of(
            output -> output.writeVarint(replica.getShard()),
            reply -> {
              long version = reply.readVarint();
              // The mirrors of a later leader are not foreign.
              replica.awaitLeaderRead(Waiter.of(() -> finishQuery(version), this::retryQuery));
            },
            _ -> retryQuery());
    loop.getCalls()
        .callLeader(
            targetShard,
            MessageType.GET_RECEIVED_MIRROR_VERSION,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            call);
  }

  private void finishQuery(long receivedVersion) {
    isUnverified = false;
    long bound = UnverifiedLinks.getBound(replica, targetShard);
    long maxSentVersion = Math.max(Math.min(inheritedVersion, bound), link.getMaxSentVersion());
    foreignVersion = receivedVersion > maxSentVersion ? receivedVersion : 0;
    hasBound = bound != Long.MAX_VALUE && foreignVersion != 0;
    if (bound == Long.MAX_VALUE || hasBound) {
      resumeSending();
      return;
    }
    // The next process would otherwise take the mirrors that are sent now for foreign ones.
    Runnable deleteBound =
        () -> {
          UnverifiedLinks.deleteBound(replica, targetShard);
          replica.awaitCommit(Waiter.of(this::resumeSending, this::retryQuery));
        };
    replica.awaitWritable(Waiter.of(deleteBound, this::retryQuery));
  }

  private void resumeSending() {
    isQueryPending = false;
    needsReceivedVersion = false;
    sender.scheduleSend(targetShard);
  }

  private void retryQuery() {
    isQueryPending = false;
    scheduleRetry();
  }

  private void scheduleRetry() {
    rewind();
    windowBytes = MIN_WINDOW_BYTES;
    isRetryScheduled = true;
    loop.schedule(
        RETRY_DELAY_NS,
        () -> {
          isRetryScheduled = false;
          sender.scheduleSend(targetShard);
        });
  }

  private boolean isExpired(Wait wait) {
    return wait.barrier.isExpired(loop.getNowNs());
  }

  private void rewind() {
    batches.forEach(loop.getCalls()::cancel);
    batches.clear();
    sent = acknowledged;
  }

  private final class Batch extends ShardCall {
    private final OutboxPosition start = sent;
    private final OutboxPosition end =
        link.advancePosition(start, Long.MAX_VALUE, Math.min(windowBytes, BATCH_BYTES));

    @Override
    protected void writeRequest(WireWriter output) {
      new MirrorBatchHeader(
              replica.getShard(),
              HistoryEpochs.getEpoch(replica.getTerm()),
              BookmarkPositions.getAppliedPosition(replica),
              start.version(),
              start.version() == acknowledged.version(),
              foreignVersion)
          .encode(output);
      link.sendMirrors(start, end, output);
    }

    @Override
    protected void onReply(WireReader reply) {

      long position = reply.readVarint();

      if (reply.readBoolean()) {
        acknowledge(this, position);
      } else {
        rewind();
      }
      sendBatches();
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      needsReceivedVersion |= error.getCode() == ErrorCode.FENCED;
      scheduleRetry();
    }
  }
}
