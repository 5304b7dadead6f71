package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for the changes or snapshot rows after {@code position}.
 *
 * @param nextIndex the first entry to read: that of {@code position}, or the one after it
 * @param waitNs how long the replica may wait for a change before it replies with none
 * @param acceptsLargeReply if false, another node may answer {@link FetchReply.Progress#TOO_LARGE}
 */
public record FetchRequest(
    ResumeToken position,
    long nextIndex,
    long waitNs,
    FetchOptions options,
    boolean acceptsLargeReply) {
  public FetchRequest(ResumeToken position, long nextIndex, long waitNs, FetchOptions options) {
    this(position, nextIndex, waitNs, options, true);
  }

  public FetchRequest refuseLargeReply() {
    return new FetchRequest(position, nextIndex, waitNs, options, false);
  }

  /**
   * Returns whether this request goes to the front of a history queue: its caller cannot wait long,
   * or holds one of the few slots for large replies.
   */
  boolean isUrgent(Caller caller) {
    return acceptsLargeReply || !caller.acceptsNotices();
  }

  void writeTo(WireWriter output) {
    position.writeTo(output);
    options.writeTo(output.writeVarint(nextIndex).writeVarint(waitNs));
    output.writeBoolean(acceptsLargeReply);
  }

  static FetchRequest readFrom(WireReader input) {
    return new FetchRequest(
        ResumeToken.readFrom(input),
        input.readVarint(),
        input.readVarint(),
        FetchOptions.readFrom(input),
        input.readBoolean());
  }

  /** Sends this request to the local replica or, if that cannot serve it, to the others in turn. */
  public void send(EngineLoop loop, Consumer<FetchReply> onReply, Consumer<ErrorDetail> onFailure) {
    sendToNodeFirst(loop, Topology.NO_NODE, (reply, _) -> onReply.accept(reply), onFailure);
  }

  /**
   * Like {@link #send}, but waits for as long as a replica's history queue advances, and runs
   * {@code onQueued} several times a second meanwhile. Returns the call, for its cancellation.
   */
  public ShardCall sendAndAwaitTurn(
      EngineLoop loop,
      Runnable onQueued,
      Consumer<FetchReply> onReply,
      Consumer<ErrorDetail> onFailure) {
    return startCall(
        loop, Topology.NO_NODE, onQueued, (reply, _) -> onReply.accept(reply), onFailure);
  }

  /** Passes the node of the last attempt to {@code onReply}. */
  public void sendToNodeFirst(
      EngineLoop loop,
      int firstNode,
      ObjIntConsumer<FetchReply> onReply,
      Consumer<ErrorDetail> onFailure) {
    startCall(loop, firstNode, null, onReply, onFailure);
  }

  private ShardCall startCall(
      EngineLoop loop,
      int firstNode,
      @Nullable Runnable onQueued,
      ObjIntConsumer<FetchReply> onReply,
      Consumer<ErrorDetail> onFailure) {
    ShardCall call =
        new ShardCall() {
          @Override
          protected void writeRequest(WireWriter output) {
            writeTo(output);
          }

          @Override
          protected void onQueued() {
            if (onQueued != null) {
              loop.getCalls().extendDeadline(this, loop.getNowNs() + StreamCalls.TIMEOUT_NS);
              onQueued.run();
            }
          }

          @Override
          protected void onReply(WireReader reply) {
            onReply.accept(FetchReply.readFrom(reply), getNodeId());
          }

          @Override
          protected void onFailure(ErrorDetail error) {
            onFailure.accept(error);
          }
        };
    loop.getCalls()
        .callNodeThenAnyReplica(
            firstNode,
            position.shard(),
            MessageType.FETCH_CHANGES,
            loop.getNowNs() + StreamCalls.TIMEOUT_NS,
            call);
    return call;
  }
}
