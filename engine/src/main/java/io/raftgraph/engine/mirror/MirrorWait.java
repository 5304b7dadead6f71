package io.raftgraph.engine.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.AwaitMirrorsRequest;
import io.raftgraph.engine.wire.proto.AwaitMirrorsResponse;
import io.raftgraph.engine.wire.proto.MirrorSelection;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One {@link AwaitMirrorsRequest} on its coordinator. It gives a caller that decides by its own
 * reads the waits that a shard's leader adds to a native write. It logs nothing.
 */
final class MirrorWait {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final RequestContext context;
  private final long deadlineNs;
  private final Bookmark.Encoder bookmark = new Bookmark.Encoder();
  private boolean hasBookmark;
  private boolean hasFailed;
  private int pendingCount;

  MirrorWait(EngineLoop loop, RequestContext context) {
    this.loop = loop;
    this.context = context;
    deadlineNs = loop.getNowNs() + TIMEOUT_NS;
    bookmark.begin(loop.getTopology().getBookmarkHistoryId());
  }

  /** Answers {@link MessageType#AWAIT_MIRRORS} on {@code leader}, after a leader read. */
  static void answerSelection(
      Replica leader, MirrorSender sender, Caller caller, MirrorSelection selection) {
    BitSet targetShards = sender.findUnsavedDeletes(selection.getDeletesList());
    selection.getTargetShardsList().stream()
        .filter(shard -> leader.getState().findLink(shard) != null)
        .forEach(targetShards::set);
    Runnable sendReply =
        () -> {
          WireWriter reply = caller.reply();
          for (long value : sender.createBookmarkPairs(targetShards)) {
            reply.writeVarint(value);
          }
        };
    sender.awaitSaved(
        targetShards,
        leader.getLoop().getNowNs() + TIMEOUT_NS,
        Waiter.of(sendReply, caller::redirect));
  }

  void start(AwaitMirrorsRequest request) {
    pendingCount++;
    request.getSelectionsList().forEach(this::awaitSelection);
    request.getInboundShardsList().forEach(this::flushEarlySources);
    onCallEnded();
  }

  private void awaitSelection(MirrorSelection selection) {
    int sourceShard = selection.getSourceShard();
    if (loop.getTopology().getFeatureLevel() < MessageType.AWAIT_MIRRORS.featureLevel()) {
      selection.getTargetShardsList().forEach(target -> flushOutbox(sourceShard, target));
      return;
    }
    callLeader(
        sourceShard,
        MessageType.AWAIT_MIRRORS,
        request -> request.writeMessage(selection),
        reply -> {
          while (reply.hasRemaining()) {
            bookmark.addIndex(reply.readVarint32(), reply.readVarint());
            hasBookmark = true;
          }
        });
  }

  /** No other source has acknowledged an edge whose in half {@code targetShard} lacks. */
  private void flushEarlySources(int targetShard) {
    pendingCount++;
    SystemValueCalls.list(
        loop,
        targetShard,
        SystemKeys.EARLY_ACKNOWLEDGEMENT_SOURCES,
        deadlineNs,
        values -> {
          for (SystemValue sources : values.values()) {
            BitSet.valueOf(sources.bytes()).stream()
                .forEach(sourceShard -> flushOutbox(sourceShard, targetShard));
          }
          onCallEnded();
        },
        this::failRequest);
  }

  private void flushOutbox(int sourceShard, int targetShard) {
    callLeader(
        sourceShard,
        MessageType.FLUSH_MIRRORS,
        request -> request.writeVarint(targetShard).writeBoolean(true),
        _ -> {});
  }

  private void callLeader(
      int shard, MessageType type, Consumer<WireWriter> request, Consumer<WireReader> onReply) {
    pendingCount++;
    loop.getCalls()
        .callLeader(
            shard,
            type,
            deadlineNs,
            ShardCall.of(request, onReply.andThen(_ -> onCallEnded()), this::failRequest));
  }

  private void onCallEnded() {
    if (--pendingCount == 0) {
      context.respond(
          AwaitMirrorsResponse.newBuilder()
              .setBookmark(hasBookmark ? new String(bookmark.toUtf8(), UTF_8) : "")
              .build());
    }
  }

  /** The failed call stays pending, so no response follows. */
  private void failRequest(ErrorDetail error) {
    if (!hasFailed) {
      hasFailed = true;
      context.fail(
          error.getCode(), "the wait for the in halves of edges failed: " + error.getMessage());
    }
  }
}
