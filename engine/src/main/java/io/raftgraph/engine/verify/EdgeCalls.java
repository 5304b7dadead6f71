package io.raftgraph.engine.verify;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends edge halves to the leaders of several shards on behalf of one call, which a failure ends.
 */
final class EdgeCalls {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  /** The request of one call: a header, then {@code halves}. */
  record Request(int shard, Consumer<WireWriter> writeHeader, List<EdgeHalf> halves) {}

  private final EngineLoop loop;
  private final Consumer<ErrorDetail> onFailure;
  private int pendingCallCount;

  EdgeCalls(EngineLoop loop, Consumer<ErrorDetail> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
  }

  /** Passes the halves of all replies to {@code onReplies}, unless a call fails. */
  void callShards(MessageType type, List<Request> requests, Consumer<List<EdgeHalf>> onReplies) {
    List<EdgeHalf> repliedHalves = new ArrayList<>();
    pendingCallCount = requests.size();
    if (pendingCallCount == 0) {
      onReplies.accept(repliedHalves);
    }
    Consumer<WireReader> onReply =
        reply -> {
          repliedHalves.addAll(decodeHalves(reply));
          if (--pendingCallCount == 0) {
            onReplies.accept(repliedHalves);
          }
        };
    for (Request request : requests) {
      Consumer<WireWriter> writeRequest =
          request.writeHeader.andThen(output -> encodeHalves(request.halves, output));
      loop.getCalls()
          .callLeader(
              request.shard,
              type,
              loop.getNowNs() + TIMEOUT_NS,
              ShardCall.of(writeRequest, onReply, this::failCalls));
    }
  }

  private void failCalls(ErrorDetail error) {
    if (pendingCallCount > 0) {
      pendingCallCount = 0;
      onFailure.accept(error);
    }
  }

  static void awaitMirrors(
      Mirrors mirrors, Replica leader, Caller caller, Set<Integer> shards, Runnable onSaved) {
    if (!leader.isLeader()) {
      caller.redirect();
      return;
    }
    BitSet targets = new BitSet();
    shards.forEach(targets::set);
    mirrors
        .getSender(leader)
        .awaitSaved(
            targets,
            leader.getLoop().getNowNs() + TIMEOUT_NS,
            Waiter.of(onSaved, caller::redirect));
  }

  static void encodeHalves(List<EdgeHalf> halves, WireWriter output) {
    halves.forEach(half -> half.encode(output));
  }

  static List<EdgeHalf> decodeHalves(WireReader input) {
    List<EdgeHalf> halves = new ArrayList<>();
    while (input.hasRemaining()) {
      halves.add(EdgeHalf.decode(input));
    }
    return halves;
  }
}
