package io.raftgraph.engine.verify;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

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

  /**
   * Passes the halves of all replies to {@code onReplies}, unless a call fails.
   *
   * @param writeHeader writes what precedes the halves in the request for a shard
   */
  void callShards(
      MessageType type,
      Map<Integer, List<EdgeHalf>> halvesByShard,
      ObjIntConsumer<WireWriter> writeHeader,
      Consumer<List<EdgeHalf>> onReplies) {
    List<EdgeHalf> repliedHalves = new ArrayList<>();
    pendingCallCount = halvesByShard.size();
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
    halvesByShard.forEach(
        (shard, halves) -> {
          Consumer<WireWriter> writeRequest =
              output -> {
                writeHeader.accept(output, shard);
                encodeHalves(halves, output);
              };
          loop.getCalls()
              .callLeader(
                  shard,
                  type,
                  loop.getNowNs() + TIMEOUT_NS,
                  ShardCall.of(writeRequest, onReply, this::failCalls));
        });
  }

  private void failCalls(ErrorDetail error) {
    if (pendingCallCount > 0) {
      pendingCallCount = 0;
      onFailure.accept(error);
    }
  }

  static Map<Integer, List<EdgeHalf>> groupByShard(
      Replica leader, List<EdgeHalf> halves, Function<EdgeHalf, Slice> getVertex) {
    return halves.stream()
        .collect(
            Collectors.groupingBy(
                half -> leader.getState().getShardOf(getVertex.apply(half)),
                TreeMap::new,
                Collectors.toList()));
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
