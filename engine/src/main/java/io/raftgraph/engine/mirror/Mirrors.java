package io.raftgraph.engine.mirror;

import io.micrometer.core.instrument.Tags;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.AwaitMirrorsRequest;
import io.raftgraph.engine.wire.proto.MirrorSelection;
import io.raftgraph.protocol.wire.WireReader;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One loop's mirroring: the senders of the shards that it leads, and the receiving handler. */
public final class Mirrors {
  public static final Setting<Duration> SOURCE_WAIT_IDLE_TIMEOUT =
      Setting.ofDuration(
          "write.wait_for_source.idle_timeout",
          "5m",
          "One to two times this long after a shard's last write with wait_for SOURCE, deletes of in edges no longer need that shard.");

  private static final long MAINTENANCE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LeaderScope<MirrorSender> senders;
  private final LeaderScope<MirrorReceiver> receivers;
  private final LeaderScope<InboundFlush> flushes;
  private final LeaderScope<EarlyAcknowledgements> earlyAcknowledgements;

  public Mirrors(EngineLoop loop, Replicas replicas) {
    AtomicLong outboxBytes = new AtomicLong();
    loop.getMeterRegistry()
        .gauge("raftgraph.outbox.bytes", Tags.of("loop", "" + loop.getIndex()), outboxBytes);

    senders = new LeaderScope<>(replicas, MirrorSender::new, MirrorSender::close);
    receivers = new LeaderScope<>(replicas, MirrorReceiver::new, _ -> {});
    LeaderCalls.register(
        replicas,
        MessageType.MIRROR_BATCH,
        MirrorReceiver::probeBatch,
        (leader, caller, request) -> receivers.get(leader).receiveBatch(caller, request));
    LeaderCalls.register(
        replicas, MessageType.GET_RECEIVED_MIRROR_VERSION, Mirrors::sendReceivedVersion);
    OutboxProbes probes = new OutboxProbes(loop);
    flushes = new LeaderScope<>(replicas, leader -> new InboundFlush(leader, probes), _ -> {});
    replicas.registerCallHandler(MessageType.LIST_UNSAVED_OUTBOXES, this::listUnsavedOutboxes);
    replicas.registerCallHandler(MessageType.FLUSH_MIRRORS, this::flushOutbox);
    replicas.registerCallHandler(MessageType.AWAIT_MIRRORS, this::awaitMirrors);
    loop.getEndpoints()
        .register(
            AwaitMirrorsRequest.class,
            (request, context) -> new MirrorWait(loop, context).start(request));
    earlyAcknowledgements =
        new LeaderScope<>(
            replicas, leader -> new EarlyAcknowledgements(loop, leader.getShard()), _ -> {});
    LeaderScope<EarlySources> earlySources =
        new LeaderScope<>(replicas, EarlySources::new, _ -> {});
    LeaderCalls.register(
        replicas,
        MessageType.EARLY_ACKNOWLEDGEMENT_NOTICE,
        (leader, caller, request) -> earlySources.get(leader).handleNotice(caller, request));
    LeaderCalls.register(
        replicas, MessageType.WITHDRAW_EARLY_ACKNOWLEDGEMENTS, this::withdrawNotice);
    loop.scheduleRepeating(
        Math.max(
            MAINTENANCE_INTERVAL_NS, loop.getSettings().get(SOURCE_WAIT_IDLE_TIMEOUT).toNanos()),
        () -> earlySources.getAll().forEach(EarlySources::requestWithdrawals));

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

  /** Returns the early acknowledgements of {@code leader}, which must lead its shard. */
  public EarlyAcknowledgements getEarlyAcknowledgements(Replica leader) {
    return earlyAcknowledgements.get(leader);
  }

  /** The commit proves the leadership, and puts all acknowledged edges into the outbox. */
  private void withdrawNotice(Replica leader, Caller caller, WireReader request) {
    int targetShard = request.readVarint32();
    if (!getEarlyAcknowledgements(leader).withdrawNotice(targetShard)) {
      caller.reply().writeBoolean(false);
      return;
    }
    leader.getEvaluator().openEntry();
    LeaderCalls.awaitCommit(leader, caller, () -> answerFlush(leader, caller, targetShard, false));
  }

  private static void sendReceivedVersion(Replica leader, Caller caller, WireReader request) {
    long version =
        leader.getEvaluator().getRebuildEvaluator().getReceivedVersion(request.readVarint32());
    LeaderCalls.awaitCommit(leader, caller, () -> caller.reply().writeVarint(version));
  }

  private void awaitMirrors(Replica replica, Caller caller, WireReader request) {
    MirrorSelection selection = request.readMessage(MirrorSelection.parser());
    Runnable answer =
        () -> {
          if (replica.isLeader()) {
            MirrorWait.answerSelection(replica, getSender(replica), caller, selection);
          } else {
            caller.redirect();
          }
        };
    replica.awaitLeaderRead(Waiter.of(answer, caller::redirect));
  }

  private void listUnsavedOutboxes(Replica replica, Caller caller, WireReader request) {
    Runnable sendReply =
        () -> {
          if (replica.isLeader()) {
            byte[] targetShardBits = getSender(replica).findUnsavedTargets().toByteArray();
            caller.reply().writeRaw(targetShardBits);
          } else {
            caller.redirect();
          }
        };
    replica.awaitLeaderRead(Waiter.of(sendReply, caller::redirect));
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
    Consumer<Boolean> sendReply = isSaved -> caller.reply().writeBoolean(isSaved);
    if (replica.getState().findLink(targetShard) == null) {
      sendReply.accept(true);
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
