package io.raftgraph.protocol.wire;

/** Thrown when encoded bytes are truncated or invalid. */
public final class MalformedDataException extends RuntimeException {
  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
