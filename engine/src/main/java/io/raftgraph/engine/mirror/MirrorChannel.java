package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.MirrorLink.Mirror;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends one outbox to its target shard, with a window of pipelined batches. After a gap or a
 * failure it restarts from the last acknowledged mirror.
 */
final class MirrorChannel {
  private static final int MAX_BATCHES_IN_FLIGHT = 16;
  private static final int BATCH_BYTES = 256 << 10;
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Wait(long version, MirrorBarrier barrier) {}

  private final MirrorSender sender;
  private final Replica replica;
  private final EngineLoop loop;
  private final int targetShard;
  private final MirrorLink link;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final ArrayDeque<Wait> waits = new ArrayDeque<>();
  private long sentVersion;
  private long acknowledgedVersion;
  private long acknowledgedIndex;
  private boolean isRetryScheduled;

  MirrorChannel(MirrorSender sender, Replica replica, int targetShard) {
    this.sender = sender;
    this.replica = replica;
    this.loop = replica.getLoop();
    this.targetShard = targetShard;
    this.link = replica.getState().getLink(targetShard);
    sentVersion = link.getTrimmedVersion();
    acknowledgedVersion = sentVersion;
  }

  long getBacklogBytes() {
    return link.getBytesAfter(acknowledgedVersion);
  }

  List<Mirror> listBacklog() {
    return link.listMirrorsAfter(acknowledgedVersion);
  }

  /** Returns an index of the target's log that covers every acknowledged mirror. */
  long getPeerIndex() {
    return Math.max(acknowledgedIndex, link.getPeerIndex());
  }

  /** Notifies {@code barrier} when the present tail is acknowledged; false if it already is. */
  boolean awaitTail(MirrorBarrier barrier) {
    return link.getTailVersion() > acknowledgedVersion
        && waits.add(new Wait(link.getTailVersion(), barrier));
  }

  void sendBatches() {
    while (sentVersion < link.getTailVersion()
        && batches.size() < MAX_BATCHES_IN_FLIGHT
        && !isRetryScheduled) {
      Batch batch = new Batch();
      batches.add(batch);
      sentVersion = batch.getLastVersion();
      loop.getCalls()
          .callLeader(targetShard, Mirrors.MIRROR_BATCH, loop.getNowNs() + CALL_TIMEOUT_NS, batch);
    }
  }

  /** Logs a trim if one is due, aborts expired waits, and returns whether the outbox is empty. */
  boolean runMaintenance() {
    List<Wait> expired = waits.stream().filter(this::isExpired).toList();
    waits.removeIf(this::isExpired);
    expired.forEach(wait -> wait.barrier.abort());
    if (acknowledgedVersion > link.getTrimmedVersion()) {
      replica
          .getEvaluator()
          .recordMirrorProgress(targetShard, acknowledgedVersion, acknowledgedIndex);
    }
    return link.getTrimmedVersion() == link.getTailVersion();
  }

  void close() {
    rewind();
    waits.forEach(wait -> wait.barrier.abort());
    waits.clear();
  }

  private void acknowledge(long version, long index) {
    // A deposed leader can learn of mirrors that its successor sent.
    long knownVersion = Math.min(version, link.getTailVersion());
    if (knownVersion <= acknowledgedVersion) {
      return;
    }
    sender.onAcknowledged(getBacklogBytes() - link.getBytesAfter(knownVersion));
    acknowledgedVersion = knownVersion;
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
    sentVersion = Math.max(sentVersion, knownVersion);
    while (!batches.isEmpty() && batches.getFirst().getLastVersion() <= knownVersion) {
      loop.getCalls().cancel(batches.removeFirst());
    }
    while (!waits.isEmpty() && waits.getFirst().version <= knownVersion) {
      waits.removeFirst().barrier.onTargetSaved();
    }
  }

  private boolean isExpired(Wait wait) {
    return wait.barrier.isExpired(loop.getNowNs());
  }

  private void rewind() {
    batches.forEach(loop.getCalls()::cancel);
    batches.clear();
    sentVersion = acknowledgedVersion;
  }

  private final class Batch extends ShardCall {
    private final long previousVersion = sentVersion;
    private final List<Mirror> mirrors = new ArrayList<>(1);

    Batch() {
      int byteCount = 0;
      for (Mirror mirror : link.listMirrorsAfter(previousVersion)) {
        mirrors.add(mirror);
        byteCount += mirror.change().length();
        if (byteCount >= BATCH_BYTES) {
          break;
        }
      }
    }

    long getLastVersion() {
      return mirrors.getLast().version();
    }

    @Override
    protected void writeRequest(WireWriter output) {
      new MirrorBatchHeader(
              replica.getShard(),
              HistoryEpochs.getEpoch(replica.getTerm()),
              replica.getAppliedIndex(),
              previousVersion,
              previousVersion <= acknowledgedVersion)
          .encode(output);
      for (Mirror mirror : mirrors) {
        mirror.change().writeDelimited(output);
      }
    }

    @Override
    protected void onReply(WireReader reply) {
      acknowledge(reply.readVarint(), reply.readVarint());
      if (acknowledgedVersion < getLastVersion()) {
        rewind();
      }
      sendBatches();
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      rewind();
      isRetryScheduled = true;
      loop.schedule(
          RETRY_DELAY_NS,
          () -> {
            isRetryScheduled = false;
            sender.scheduleSend(targetShard);
          });
    }
  }
}
