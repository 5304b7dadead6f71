package io.raftgraph.engine.mirror;

import io.micrometer.core.instrument.Tags;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One loop's mirroring: the senders of the shards that it leads, and the receiving handler. */
public final class Mirrors {
  /**
   * Request: a {@link MirrorBatchHeader}, then the mirrors. Reply: the output of {@link
   * #writePosition}, and whether the target has saved them.
   */
  static final MessageType MIRROR_BATCH = new MessageType(60);

  /**
   * Request: a target shard, and whether to wait for it. Reply: the output of {@link
   * #writePosition}, the target's last epoch whose lost in halves the source has restored, and
   * whether it has saved the present outbox.
   */
  static final MessageType FLUSH_MIRRORS = new MessageType(64);

  private static final long MAINTENANCE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LeaderScope<PeerHistories> histories;
  private final LeaderScope<MirrorSender> senders;
  private final LeaderScope<MirrorReceiver> receivers;
  private final LeaderScope<InboundFlush> flushes;
  private final LeaderScope<FlushLocks> flushLocks;

  public Mirrors(EngineLoop loop, Replicas replicas) {
    AtomicLong outboxBytes = new AtomicLong();
    loop.getMeterRegistry()
        .gauge("raftgraph.outbox.bytes", Tags.of("loop", "" + loop.getIndex()), outboxBytes);
    histories = new LeaderScope<>(replicas, PeerHistories::new, PeerHistories::close);
    senders =
        new LeaderScope<>(
            replicas,
            leader -> new MirrorSender(leader, getPeerHistories(leader)),
            MirrorSender::close);
    receivers = new LeaderScope<>(replicas, leader -> new MirrorReceiver(leader, this), _ -> {});
    LeaderCalls.register(
        replicas,
        MIRROR_BATCH,
        (leader, caller, request) -> receivers.get(leader).receiveBatch(caller, request));
    flushes =
        new LeaderScope<>(
            replicas,
            leader -> new InboundFlush(leader, getPeerHistories(leader)),
            InboundFlush::close);
    flushLocks = new LeaderScope<>(replicas, _ -> new FlushLocks(), _ -> {});
    replicas.registerCallHandler(FLUSH_MIRRORS, this::flushOutbox);
    loop.scheduleRepeating(
        MAINTENANCE_INTERVAL_NS,
        () -> {
          List<MirrorSender> current = senders.getAll();
          outboxBytes.set(current.stream().mapToLong(MirrorSender::getBacklogBytes).sum());
          current.forEach(MirrorSender::runMaintenance);
        });
  }

  /** Returns the sender of {@code leader}, which must lead its shard. */
  public MirrorSender getSender(Replica leader) {
    return senders.get(leader);
  }

  /** Returns the flush of {@code leader}, which must lead its shard. */
  public InboundFlush getInboundFlush(Replica leader) {
    return flushes.get(leader);
  }

  /** Returns the locks of {@code leader}, which must lead its shard. */
  public FlushLocks getFlushLocks(Replica leader) {
    return flushLocks.get(leader);
  }

  /** Returns the histories that {@code leader} follows. It must lead its shard. */
  public PeerHistories getPeerHistories(Replica leader) {
    return histories.get(leader);
  }

  /**
   * Writes the history number of {@code leader}, and its position as in {@link BookmarkPositions}.
   */
  static WireWriter writePosition(Replica leader, WireWriter output) {
    return output
        .writeVarint(HistoryEpochs.getHistoryNumber(leader.getTerm()))
        .writeVarint(BookmarkPositions.getAppliedPosition(leader));
  }

  private void flushOutbox(Replica replica, Caller caller, WireReader request) {
    int targetShard = request.readVarint32();
    boolean awaitsBacklog = request.readBoolean();
    replica.awaitLeaderRead(
        Waiter.of(
            () -> answerFlush(replica, caller, targetShard, awaitsBacklog), caller::redirect));
  }

  private void answerFlush(Replica replica, Caller caller, int targetShard, boolean awaitsBacklog) {
    if (!replica.isLeader()) {
      caller.redirect();
      return;
    }
    int repairedEpoch = replica.getEvaluator().getOverrideState().getRepairedEpoch(targetShard);
    Consumer<Boolean> sendReply =
        isSaved ->
            writePosition(replica, caller.reply()).writeVarint(repairedEpoch).writeBoolean(isSaved);
    FlushLocks locks = getFlushLocks(replica);
    boolean isLocked = locks.isLocked(targetShard);
    if (isLocked && awaitsBacklog) {
      locks.awaitRelease(targetShard, () -> answerFlush(replica, caller, targetShard, true));
    } else if (isLocked || replica.getState().findLink(targetShard) == null) {
      sendReply.accept(!isLocked);
    } else if (awaitsBacklog) {
      BitSet targets = new BitSet();
      targets.set(targetShard);
      getSender(replica)
          .awaitSaved(
              targets,
              replica.getLoop().getNowNs() + InboundFlush.BACKLOG_TIMEOUT_NS,
              Waiter.of(() -> sendReply.accept(true), caller::redirect));
    } else {
      sendReply.accept(getSender(replica).getBacklogBytes(targetShard) == 0);
    }
  }
}
