package io.raftgraph.engine.lifecycle;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.CountExpiredReply;
import io.raftgraph.engine.wire.proto.CountExpiredRequest;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Counts the edges in all shards that a TTL would delete at once. A shard is scanned in pages, up
 * to the end of the first page that has such an edge.
 */
final class ExpiredEdgeCount {
  private static final int MAX_PAGE_SLICES = 256;
  private static final long PAGE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  /** Receives the result; {@code edgeCount} is a lower bound above 0 unless {@code isExact}. */
  @FunctionalInterface
  interface Listener {
    void onCounted(long edgeCount, boolean isExact);
  }

  private final EngineLoop loop;
  private final EdgeTtl ttl;
  private final long nowMs;
  private final RequestContext context;
  private final Listener listener;
  private int pendingShardCount;
  private long edgeCount;
  private boolean isExact = true;
  private @Nullable ErrorDetail error;

  /** An unavailable shard fails {@code context}, and {@code listener} is then not called. */
  ExpiredEdgeCount(
      EngineLoop loop, EdgeTtl ttl, long nowMs, RequestContext context, Listener listener) {
    this.loop = loop;
    this.ttl = ttl;
    this.nowMs = nowMs;
    this.context = context;
    this.listener = listener;
  }

  static void install(Replicas replicas) {
    LeaderCalls.register(
        replicas, MessageType.COUNT_EXPIRED_EDGES, ExpiredEdgeCount::handlePageCall);
  }

  void start() {
    pendingShardCount = loop.getTopology().getShardCount();
    for (int shard = 0; shard < pendingShardCount; shard++) {
      requestPage(shard, new byte[0]);
    }
  }

  private void requestPage(int shard, byte[] afterId) {
    ShardCall call =
        ShardCall.of(
            output ->
                output.writeMessage(
                    CountExpiredRequest.newBuilder()
                        .setTtl(ttl)
                        .setClusterTimeMs(nowMs)
                        .setAfterVertex(ByteString.copyFrom(afterId))
                        .build()),
            body -> {
              CountExpiredReply reply = body.readMessage(CountExpiredReply.parser());
              onPageCounted(shard, reply.getEdgeCount(), reply.getLastVertex().toByteArray());
            },
            this::onShardFailed);
    loop.getCalls()
        .callLeader(
            shard, MessageType.COUNT_EXPIRED_EDGES, loop.getNowNs() + PAGE_TIMEOUT_NS, call);
  }

  private void onPageCounted(int shard, long pageEdgeCount, byte[] lastId) {
    if (context.isCancelled()) {
      onShardFailed(Errors.createDetail(ErrorCode.UNAVAILABLE, "the request was cancelled"));
    } else if (edgeCount + pageEdgeCount == 0 && lastId.length > 0 && error == null) {
      requestPage(shard, lastId);
    } else {
      edgeCount += pageEdgeCount;
      isExact &= lastId.length == 0;
      onShardEnded();
    }
  }

  private void onShardFailed(ErrorDetail failure) {
    error = failure;
    onShardEnded();
  }

  private void onShardEnded() {
    if (--pendingShardCount > 0) {
      return;
    }
    if (error != null) {
      context.fail(error);
    } else {
      listener.onCounted(edgeCount, isExact);
    }
  }

  private static void handlePageCall(Replica leader, Caller caller, WireReader body) {
    CountExpiredRequest request = body.readMessage(CountExpiredRequest.parser());
    List<EdgeTtl> ttls = List.of(request.getTtl());
    Page page = new Page(leader, leader.getTerm(), caller, request.getClusterTimeMs());
    Slice afterId = Slice.of(request.getAfterVertex().toByteArray());
    Runnable startScan =
        () ->
            page.countSlices(
                new ExpiryScan(
                    leader.getState().getGraph(), ttls, afterId.isEmpty() ? null : afterId),
                1,
                0);
    leader.awaitLeaderRead(Waiter.of(() -> page.runStep(startScan), caller::redirect));
  }

  private record Page(Replica leader, long term, Caller caller, long nowMs) {
    void runStep(Runnable step) {
      if (!leader.isLeader() || leader.getTerm() != term) {
        caller.redirect();
      } else {
        new TaskGuard(leader, "a count of expired edges").runStep(step, caller);
      }
    }

    void countSlices(ExpiryScan scan, int sliceNumber, long previousCount) {
      long count = previousCount + scan.countSlice(nowMs);
      if (scan.isComplete() || sliceNumber == MAX_PAGE_SLICES) {
        caller
            .reply()
            .writeMessage(
                CountExpiredReply.newBuilder()
                    .setEdgeCount(count)
                    .setLastVertex(
                        scan.isComplete()
                            ? ByteString.EMPTY
                            : ByteString.copyFrom(scan.getVertex().toByteArray()))
                    .build());
      } else {
        leader
            .getLoop()
            .runNextCycle(() -> runStep(() -> countSlices(scan, sliceNumber + 1, count)));
      }
    }
  }
}
