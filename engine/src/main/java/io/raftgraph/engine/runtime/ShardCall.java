package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request to a replica of a shard, started once with {@link ShardCalls}. Exactly one of {@link
 * #onReply} and {@link #onFailure} is called, on the starting loop, and never from within the
 * starting call.
 */
public abstract class ShardCall {
  enum Target {
    LEADER,
    ANY_REPLICA,
    NODE
  }

  /** The changes whose failure goes to a client, to which most codes mean "not applied". */
  private static final Set<MessageType> ADMIN_CHANGES =
      EnumSet.of(
          MessageType.COMPARE_AND_SET_VALUE,
          MessageType.CHANGE_MEMBERSHIP,
          MessageType.RAISE_FEATURE_LEVEL,
          MessageType.SET_GROUP_FILTER,
          MessageType.DELETE_GROUP);

  long id;
  int shard;
  Target target = Target.LEADER;
  MessageType type = MessageType.CALL;
  long deadlineNs;

  int attemptCount;
  int unansweredCount;
  int nodeId;
  boolean isAwaitingReply;

  /** Whether the receiver has reported the latest attempt as queued. */
  boolean isQueued;

  @Nullable ErrorDetail lastRefusal;

  /** Creates a call from callbacks. Hot paths extend this class instead. */
  public static ShardCall of(
      Consumer<WireWriter> request, Consumer<WireReader> onReply, Consumer<ErrorDetail> onFailure) {
    return new ShardCall() {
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
        onFailure.accept(describeOutcome(error));
      }
    };
  }

  /** Writes the request's body. Called once per attempt. */
  protected abstract void writeRequest(WireWriter output);

  /** Handles the reply, which is valid only during this call. */
  protected abstract void onReply(WireReader reply);

  /** Handles the handler's error, or NO_QUORUM or UNAVAILABLE if no replica answered in time. */
  protected abstract void onFailure(ErrorDetail error);

  /**
   * Called several times a second while the call waits in a queue that advances. A call that may
   * wait beyond its deadline uses {@link ShardCalls#extendDeadline}.
   */
  protected void onQueued() {}

  /** Returns the node of the latest attempt. */
  public final int getNodeId() {
    return nodeId;
  }

  /** Returns whether an attempt got no answer, so that it may have taken effect or still may. */
  public final boolean hasAmbiguousAttempt() {
    return unansweredCount > 0;
  }

  /** Even a handler's refusal may result from an earlier attempt, as a failed condition can. */
  final ErrorDetail describeOutcome(ErrorDetail error) {
    return hasAmbiguousAttempt() && ADMIN_CHANGES.contains(type)
        ? createUnknownOutcome(error)
        : error;
  }

  protected static ErrorDetail createUnknownOutcome(ErrorDetail cause) {
    return Errors.createDetail(
        ErrorCode.OUTCOME_UNKNOWN,
        "the change may have been applied; read its state, or repeat the call. %s: %s"
            .formatted(cause.getCode(), cause.getMessage()));
  }
}
