package io.raftgraph.server.cypher;

import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.v1.ErrorCode;

/** Classifies Cypher's errors like those of the native API, for HTTP and for logs. */
public final class CypherErrors {
  private CypherErrors() {}

  public static ErrorCode toNativeCode(ErrorKind kind) {
    return switch (kind) {
      case LIMIT_EXCEEDED, STATEMENT_TOO_COMPLEX, TIMED_OUT -> ErrorCode.LIMIT_EXCEEDED;
      case CONSTRAINT_VIOLATION, WRITE_CONFLICT -> ErrorCode.CONDITION_FAILED;
      case CANCELLED -> ErrorCode.CANCELLED;
      case UNAUTHENTICATED -> ErrorCode.UNAUTHENTICATED;
      case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
      case UNAVAILABLE -> ErrorCode.UNAVAILABLE;
      case OVERLOADED -> ErrorCode.OVERLOADED;
      case PARTIALLY_APPLIED -> ErrorCode.PARTIALLY_APPLIED;
      case OUTCOME_UNKNOWN -> ErrorCode.OUTCOME_UNKNOWN;
      case INTERNAL -> ErrorCode.INTERNAL;
      default -> ErrorCode.INVALID_ARGUMENT;
    };
  }
}
