package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The caller's side of the stream calls that go to a leader. */
public final class StreamCalls {
  public static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private StreamCalls() {}

  public static void callLeader(
      EngineLoop loop,
      int shard,
      MessageType type,
      Consumer<WireWriter> request,
      Consumer<WireReader> onReply,
      Consumer<ErrorDetail> onFailure) {
    loop.getCalls()
        .callLeader(
            shard, type, loop.getNowNs() + TIMEOUT_NS, ShardCall.of(request, onReply, onFailure));
  }
}
