package io.raftgraph.cypher.error;

import org.jspecify.annotations.Nullable;

/** A refused or failed statement. The message is meant for the statement's author. */
public final class CypherException extends RuntimeException {
  private static final int MAX_QUOTED_LENGTH = 100;

  private final ErrorKind kind;
  private final @Nullable Position position;

  public CypherException(ErrorKind kind, String message) {
    this(kind, message, null);
  }

  public CypherException(ErrorKind kind, String message, @Nullable Position position) {
    super(position == null ? message : message + " (" + position + ")");
    this.kind = kind;
    this.position = position;
  }

  public static CypherException createUnsupported(String feature, @Nullable Position position) {
    return new CypherException(ErrorKind.UNSUPPORTED, feature + " is not supported", position);
  }

  /** Quotes a prefix of a user's {@code text} for a message. */
  public static String quote(String text) {
    return "'"
        + (text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...")
        + "'";
  }

  public ErrorKind getKind() {
    return kind;
  }

  /** Returns the position of a compile-time error, or null for a runtime error. */
  public @Nullable Position getPosition() {
    return position;
  }
}
