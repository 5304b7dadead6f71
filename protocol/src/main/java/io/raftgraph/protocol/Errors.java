package io.raftgraph.protocol;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;

/** Creates and classifies errors. */
public final class Errors {
  /** The answer to a command that a node did not run, because it may have waited in a socket. */
  public static final ErrorDetail STALL_REFUSAL =
      Errors.createDetail(
          ErrorCode.UNAVAILABLE,
          "this node was paused or stalled, so the request may be outdated and was not applied; retry");

  /** The answer to an audited action that a node did not start. Any other node can run it. */
  public static final ErrorDetail AUDIT_REFUSAL =
      Errors.createDetail(
          ErrorCode.UNAVAILABLE,
          "this node cannot write its audit log, so the request was not applied; retry on another node");

  /** The answer to a write that was too old on arrival, so that no shard applies this attempt. */
  public static final ErrorDetail EXPIRED_ATTEMPT_REFUSAL =
      Errors.createDetail(
          ErrorCode.OUTCOME_UNKNOWN,
          "first_attempt_time_ms is older than write.deduplication.window, so this attempt was"
              + " refused; read the data to learn whether an earlier attempt was applied");

  /** The result of a read that would take its {@code MultiRead} above the response limit. */
  public static final ErrorDetail MULTI_READ_TOO_LARGE =
      Errors.createDetail(
          ErrorCode.LIMIT_EXCEEDED,
          "the responses of this multi_read exceed "
              + Limits.MAX_MULTI_READ_RESPONSE_BYTES
              + " bytes; narrow this read, or send it alone");

  private Errors() {}

  public static ErrorDetail createDetail(ErrorCode code, String message) {
    return ErrorDetail.newBuilder().setCode(code).setMessage(message).build();
  }

  /**
   * Returns whether {@code code} proves that no attempt of a write is applied, because it follows
   * from the request itself or from a committed outcome. Other refusals describe only one attempt.
   */
  public static boolean isFinalRejection(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED, CONDITION_FAILED, REQUEST_ID_REUSED, FENCED -> true;
      default -> false;
    };
  }

  /**
   * Returns whether {@code code} means that nothing was applied and a later attempt may succeed.
   */
  public static boolean isTransient(ErrorCode code) {
    return switch (code) {
      case NO_QUORUM, UNAVAILABLE, OVERLOADED, STORAGE_FULL, REPLICA_TOO_STALE -> true;
      default -> false;
    };
  }
}
