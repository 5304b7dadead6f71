package io.raftgraph.engine.rebuild;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.HalfPage;
import io.raftgraph.engine.wire.proto.LinkReply;
import io.raftgraph.engine.wire.proto.OutboxPage;
import io.raftgraph.engine.wire.proto.RebuildRead;
import io.raftgraph.graph.state.EdgeImage;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.RebuildEvaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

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
    MessageLite createReply(Replica replica, RebuildRead request);
  }

  private HalfSource() {}

  /** {@code hasReached} tells whether a replica's rebuild has durably reached a stage. */
  static void install(Replicas replicas, BiPredicate<Replica, RebuildRecord.Stage> hasReached) {
    BiConsumer<MessageType, Handler> register =
        (type, handler) -> {
          // The recorded link positions never change.
          RebuildRecord.Stage stage =
              type.equals(MessageType.READ_LINK)
                  ? RebuildRecord.Stage.RENEWING
                  : RebuildRecord.Stage.COPYING;
          replicas.registerCallHandler(
              type,
              (replica, caller, request) ->
                  onCall(handler, hasReached.test(replica, stage), replica, caller, request));
        };
    register.accept(MessageType.READ_LINK, HalfSource::readLink);
    register.accept(MessageType.SCAN_HALVES, HalfSource::scanHalves);
    register.accept(MessageType.FIND_ORPHANS, HalfSource::findOrphans);
    register.accept(MessageType.READ_OUTBOX, HalfSource::readOutbox);
  }

  private static void onCall(
      Handler handler, boolean isRebuildReady, Replica replica, Caller caller, WireReader body) {
    RebuildRead request = body.readMessage(RebuildRead.parser());
    int callerShard = request.getCallerShard();
    long sentVersion = request.getSentVersion();
    Runnable answer =
        () ->
            new TaskGuard(replica, "a read for a rebuild")
                .runStep(
                    () -> {
                      MessageLite reply = handler.createReply(replica, request);
                      caller.reply().writeMessage(reply);
                    },
                    caller);
    if (isRebuildReady) {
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

  private static LinkReply readLink(Replica replica, RebuildRead request) {
    RebuildRecord record = RebuildRecord.read(replica.getState());
    if (record == null) {
      return LinkReply.getDefaultInstance();
    }
    RebuildRecord.LinkVersions link = record.links().get(request.getCallerShard());
    return LinkReply.newBuilder()
        .setRebuildEpoch(record.epoch())
        .setSentVersion(link.sent())
        .setReceivedVersion(link.received())
        .build();
  }

  private static HalfPage scanHalves(Replica replica, RebuildRead request) {
    ShardState state = replica.getState();
    WireWriter halves = new WireWriter();
    byte[] nextPosition =
        RowPages.readPage(
            state,
            request.getPosition().toByteArray(),
            row ->
                !row.isVertex()
                    && (row.direction() == EdgeDirection.OUT
                        ? request.getOutHalves()
                        : request.getInHalves())
                    && state.getShardOf(row.neighbor()) == request.getCallerShard(),
            row -> EdgeImage.copyOf(row).encode(halves));
    return HalfPage.newBuilder()
        .setHalves(toByteString(halves))
        .setNextPosition(ByteString.copyFrom(nextPosition))
        .build();
  }

  private static HalfPage findOrphans(Replica replica, RebuildRead request) {
    WireWriter orphans = new WireWriter();
    EdgeCursor cursor = new EdgeCursor();
    for (EdgeImage half : EdgeImage.decodeAll(new WireReader(request.getHalves().toByteArray()))) {
      if (!half.toOtherHalf().findIn(replica.getState().getGraph(), cursor)) {
        half.encode(orphans);
      }
    }
    return HalfPage.newBuilder().setHalves(toByteString(orphans)).build();
  }

  private static OutboxPage readOutbox(Replica replica, RebuildRead request) {
    MirrorLink link = replica.getState().getLink(request.getCallerShard());
    WireWriter mirrors = new WireWriter();
    MirrorLink.OutboxPosition start =
        link.advancePosition(link.getHead(), request.getAfterVersion(), Long.MAX_VALUE);
    link.sendMirrors(
        start, link.advancePosition(start, Long.MAX_VALUE, OUTBOX_PAGE_BYTES), mirrors);
    return OutboxPage.newBuilder()
        .setTrimmedVersion(link.getTrimmedVersion())
        .setTailVersion(link.getTailVersion())
        .setBookmarkPosition(replica.isLeader() ? BookmarkPositions.getAppliedPosition(replica) : 0)
        .setMirrors(toByteString(mirrors))
        .build();
  }

  static ByteString toByteString(WireWriter output) {
    return ByteString.copyFrom(output.array(), 0, output.size());
  }
}
