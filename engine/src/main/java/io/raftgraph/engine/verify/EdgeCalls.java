package io.raftgraph.engine.verify;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.EdgeHalves;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends edge halves to the leaders of several shards on behalf of one call, which a failure ends.
 */
final class EdgeCalls {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  private final EngineLoop loop;
  private final Consumer<ErrorDetail> onFailure;
  private int pendingCallCount;

  EdgeCalls(EngineLoop loop, Consumer<ErrorDetail> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
  }

  /** Passes the halves that lack an equal other half to {@code onReplies}, unless a call fails. */
  void findUnmatched(
      int askingShard,
      Map<Integer, List<EdgeHalf>> halvesByShard,
      Consumer<List<EdgeHalf>> onReplies) {
    List<EdgeHalf> repliedHalves = new ArrayList<>();
    pendingCallCount = halvesByShard.size();
    if (pendingCallCount == 0) {
      onReplies.accept(repliedHalves);
    }
    Consumer<WireReader> onReply =
        reply -> {
          repliedHalves.addAll(decodeHalves(reply.readMessage(EdgeHalves.parser())));
          if (--pendingCallCount == 0) {
            onReplies.accept(repliedHalves);
          }
        };
    halvesByShard.forEach(
        (shard, halves) ->
            loop.getCalls()
                .callLeader(
                    shard,
                    MessageType.FIND_UNMATCHED_HALVES,
                    loop.getNowNs() + TIMEOUT_NS,
                    ShardCall.of(
                        output ->
                            output.writeMessage(
                                encodeHalves(halves).setAskingShard(askingShard).build()),
                        onReply,
                        this::failCalls)));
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

  static EdgeHalves.Builder encodeHalves(List<EdgeHalf> halves) {
    WireWriter output = new WireWriter();
    halves.forEach(half -> half.encode(output));
    return EdgeHalves.newBuilder().setHalves(ByteString.copyFrom(output.array(), 0, output.size()));
  }

  static List<EdgeHalf> decodeHalves(EdgeHalves message) {
    WireReader input = new WireReader(message.getHalves().toByteArray());
    List<EdgeHalf> halves = new ArrayList<>();
    while (input.hasRemaining()) {
      halves.add(EdgeHalf.decode(input));
    }
    return halves;
  }
}
