package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The call types of this package, and the caller's side of those that go to a leader. */
public final class StreamCalls {
  public static final MessageType FETCH = new MessageType(100);
  public static final MessageType FIND_LATEST = new MessageType(101);
  public static final MessageType FIND_TIME = new MessageType(102);
  public static final MessageType FIND_SNAPSHOT = new MessageType(103);
  public static final MessageType RELEASE_PIN = new MessageType(104);
  public static final MessageType JOIN_GROUP = new MessageType(105);
  public static final MessageType LEAVE_GROUP = new MessageType(106);
  public static final MessageType GET_GROUP = new MessageType(107);
  public static final MessageType LIST_GROUPS = new MessageType(108);
  public static final MessageType FENCE_GROUP = new MessageType(109);
  public static final MessageType DELETE_GROUP = new MessageType(110);
  public static final MessageType UPDATE_GROUP_POSITION = new MessageType(111);
  public static final MessageType CREATE_PIN = new MessageType(112);
  public static final MessageType FIND_EARLIEST = new MessageType(113);
  public static final MessageType GET_GROUP_EPOCH = new MessageType(114);
  public static final MessageType CREATE_LOG_PIN = new MessageType(115);
  public static final MessageType DELETE_LOG_PIN = new MessageType(116);
  public static final MessageType LIST_READ_PINS = new MessageType(117);
  public static final MessageType RECORD_PIN_READ = new MessageType(187);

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
