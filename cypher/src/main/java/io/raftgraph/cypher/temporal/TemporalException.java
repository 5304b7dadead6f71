package io.raftgraph.cypher.temporal;

import java.time.DateTimeException;

/** An invalid temporal value. Unlike the JDK's messages, its message contains no value. */
public final class TemporalException extends DateTimeException {
  TemporalException(String message) {
    super(message);
  }

  /** Describes {@code error} without the value, which may be a stored one. */
  public static String describeError(DateTimeException error) {
    return error instanceof TemporalException
        ? String.valueOf(error.getMessage())
        : "A field is out of range or does not apply to the type, or the time zone is invalid";
  }
}
