package io.raftgraph.bolt.codec;

import org.jspecify.annotations.Nullable;

/** The content of a {@code FAILURE} response. Drivers choose their reaction by the status code. */
public final class BoltFailure extends RuntimeException {
  /** A malformed or unexpected message. The connection closes after the response. */
  public static final String PROTOCOL_VIOLATION = "Neo.ClientError.Request.Invalid";

  public static final String INVALID_ARGUMENT = "Neo.ClientError.Statement.ArgumentError";

  private final String code;

  public BoltFailure(String code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static BoltFailure createViolation(String message) {
    return new BoltFailure(PROTOCOL_VIOLATION, message);
  }

  public static BoltFailure createOutOfMemory() {
    return new BoltFailure(
        "Neo.TransientError.General.MemoryPoolOutOfMemoryError",
        "The Bolt connections of this node hold too many large requests or unread results; retry with backoff");
  }

  /** Replaces a code that would tell the client that nothing was written. */
  public static BoltFailure createAfterCommit(@Nullable String cause) {
    return new BoltFailure(
        "Neo.DatabaseError.Statement.ExecutionFailed",
        "The statement was committed, but its unread records were discarded. " + cause);
  }

  public String getCode() {
    return code;
  }
}
