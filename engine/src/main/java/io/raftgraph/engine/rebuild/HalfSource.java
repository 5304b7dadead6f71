package io.raftgraph.engine.rebuild;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.EdgeImage;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.RebuildEvaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Serves a shard's edge halves to a shard that is being rebuilt. A leader answers, or a replica
 * that is itself being rebuilt. Neither changes a half for this.
 *
 * <p>Before its first answer, a leader commits that it refuses the caller's earlier mirrors, so
 * those in halves no longer change. Its out halves may, but every change stays in its outbox until
 * the caller has a leader. A scan, followed by that outbox, is therefore an exact copy.
 *
 * <p>Each request starts with the caller's shard, and the version before its next mirror.
 */
final class HalfSource {
  private static final int OUTBOX_PAGE_BYTES = 1 << 20;

  @FunctionalInterface
  private interface Handler {
    void writeReply(Replica replica, int callerShard, WireReader request, WireWriter reply);
  }

  private HalfSource() {}

  /**
   * {@code isCopying} tells whether a replica's rebuild has durably reached {@link
   * RebuildRecord.Stage#COPYING}.
   */
  static void install(Replicas replicas, Predicate<Replica> isCopying) {
    BiConsumer<MessageType, Handler> register =
        (type, handler) ->
            replicas.registerCallHandler(
                type,
                (replica, caller, request) ->
                    onCall(handler, isCopying.test(replica), replica, caller, request));
    register.accept(MessageType.READ_LINK, HalfSource::readLink);
    register.accept(MessageType.SCAN_HALVES, HalfSource::scanHalves);
    register.accept(MessageType.FIND_ORPHANS, HalfSource::findOrphans);
    register.accept(MessageType.READ_OUTBOX, HalfSource::readOutbox);
  }

  private static void onCall(
      Handler handler, boolean isCopying, Replica replica, Caller caller, WireReader request) {
    int callerShard = request.readVarint32();
    long sentVersion = request.readVarint();
    WireReader body = new WireReader(request.readRaw(request.remaining()));
    Runnable answer =
        () ->
            new TaskGuard(replica, "a read for a rebuild")
                .runStep(
                    () -> {
                      WireWriter reply = new WireWriter();
                      handler.writeReply(replica, callerShard, body, reply);
                      caller.reply().writeRaw(reply.array(), 0, reply.size());
                    },
                    caller);
    if (isCopying) {
      answer.run();
      return;
    }
    Waiter confirmation =
        Waiter.of(
            () -> (replica.isLeader() ? answer : (Runnable) caller::redirect).run(),
            caller::redirect);
    replica.awaitWritable(
        Waiter.of(
            () -> {
              if (replica.getState().getLink(callerShard).getReceivedVersion() >= sentVersion) {
                replica.awaitLeaderRead(confirmation);
                return;
              }
              RebuildEvaluator evaluator = replica.getEvaluator().getRebuildEvaluator();
              evaluator.setLinkPositions(
                  callerShard, 0, Math.max(sentVersion, evaluator.getReceivedVersion(callerShard)));
              replica.proposeOpenEntry();
              replica.awaitCommit(
                  Waiter.of(
                      () -> replica.getLoop().runAtCycleEnd(confirmation::onReady),
                      caller::redirect));
            },
            caller::redirect));
  }

  private static void readLink(
      Replica replica, int callerShard, WireReader request, WireWriter reply) {
    RebuildRecord record = RebuildRecord.read(replica.getState());
    reply.writeVarint(record == null ? 0 : record.epoch());
    if (record != null) {
      record.links().get(callerShard).encode(reply);
    }
  }

  private static void scanHalves(
      Replica replica, int callerShard, WireReader request, WireWriter reply) {
    boolean readsOutHalves = request.readBoolean();
    boolean readsInHalves = request.readBoolean();
    ShardState state = replica.getState();
    WireWriter halves = new WireWriter();
    byte[] nextPosition =
        RowPages.readPage(
            state,
            request.readBytes(),
            row ->
                !row.isVertex()
                    && (row.direction() == EdgeDirection.OUT ? readsOutHalves : readsInHalves)
                    && state.getShardOf(row.neighbor()) == callerShard,
            row -> EdgeImage.copyOf(row).encode(halves));
    reply.writeBytes(nextPosition).writeRaw(halves.array(), 0, halves.size());
  }

  private static void findOrphans(
      Replica replica, int callerShard, WireReader request, WireWriter reply) {
    EdgeCursor cursor = new EdgeCursor();
    for (EdgeImage half : EdgeImage.decodeAll(request)) {
      if (!half.toOtherHalf().findIn(replica.getState().getGraph(), cursor)) {
        half.encode(reply);
      }
    }
  }

  private static void readOutbox(
      Replica replica, int callerShard, WireReader request, WireWriter reply) {
    MirrorLink link = replica.getState().getLink(callerShard);
    reply.writeVarint(link.getTrimmedVersion()).writeVarint(link.getTailVersion());
    reply.writeVarint(replica.isLeader() ? BookmarkPositions.getAppliedPosition(replica) : 0);
    MirrorLink.OutboxPosition start =
        link.advancePosition(link.getHead(), request.readVarint(), Long.MAX_VALUE);
    link.sendMirrors(start, link.advancePosition(start, Long.MAX_VALUE, OUTBOX_PAGE_BYTES), reply);
  }
}
