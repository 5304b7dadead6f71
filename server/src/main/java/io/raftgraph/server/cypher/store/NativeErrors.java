package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.protocol.v1.ErrorDetail;

/** Converts the errors of the native API. */
public final class NativeErrors {
  private NativeErrors() {}

  /** Converts the error of a request that has applied nothing. */
  public static CypherException convertError(ErrorDetail error) {
    String message = error.getMessage();
    return switch (error.getCode()) {
      case CONDITION_FAILED ->
          Rejection.VERTEX_HAS_EDGES.isCauseOf(error)
              ? new CypherException(
                  ErrorKind.CONSTRAINT_VIOLATION,
                  "A node with relationships cannot be deleted; use DETACH DELETE")
              : new CypherException(
                  ErrorKind.WRITE_CONFLICT,
                  "Another transaction has changed a node or relationship that this one writes");
      case FENCED ->
          new CypherException(
              ErrorKind.WRITE_CONFLICT,
              "A MERGE without a key cannot commit while the upgrade is being finalized; retry, and repeat 'raftgraph admin finalize' if that has failed");
      case INVALID_ARGUMENT ->
          new CypherException(
              message.startsWith("bookmark")
                  ? ErrorKind.INVALID_BOOKMARK
                  : ErrorKind.ARGUMENT_ERROR,
              message);
      case LIMIT_EXCEEDED -> new CypherException(ErrorKind.LIMIT_EXCEEDED, message);
      case UNAUTHENTICATED -> new CypherException(ErrorKind.UNAUTHENTICATED, message);
      case PERMISSION_DENIED -> new CypherException(ErrorKind.PERMISSION_DENIED, message);
      case CANCELLED -> new CypherException(ErrorKind.CANCELLED, message);
      case OVERLOADED -> new CypherException(ErrorKind.OVERLOADED, message);
      case NO_QUORUM, UNAVAILABLE, STORAGE_FULL, REPLICA_TOO_STALE ->
          new CypherException(ErrorKind.UNAVAILABLE, error.getCode() + ": " + message);
      default -> new CypherException(ErrorKind.INTERNAL, error.getCode() + ": " + message);
    };
  }
}
