package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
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

  /**
   * Like {@link #callLeader}, for a change whose failure goes to a consumer. After an unanswered
   * attempt, a transient error becomes {@code OUTCOME_UNKNOWN}, and is passed on only at {@link
   * #TIMEOUT_NS}. The clients' consumers, which would stop at that code, repeat the call earlier.
   */
  public static void sendChange(
      EngineLoop loop,
      int shard,
      MessageType type,
      Consumer<WireWriter> request,
      Consumer<WireReader> onReply,
      Consumer<ErrorDetail> onFailure) {
    long deadlineNs = loop.getNowNs() + TIMEOUT_NS;
    ShardCall call =
        new ShardCall() {
          @Override
          protected void writeRequest(WireWriter output) {
            request.accept(output);
          }

          @Override
          protected void onReply(WireReader reply) {
            onReply.accept(reply);
          }

          @Override
          protected void onFailure(ErrorDetail error) {
            if (hasAmbiguousAttempt() && Errors.isTransient(error.getCode())) {
              loop.schedule(
                  Math.max(0, deadlineNs - loop.getNowNs()),
                  () -> onFailure.accept(createUnknownOutcome(error)));
            } else {
              onFailure.accept(error);
            }
          }
        };
    loop.getCalls().callLeader(shard, type, deadlineNs, call);
  }
}
