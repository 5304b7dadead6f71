package io.raftgraph.bulk.input;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;

/** Rejects one row. The import continues with the next. */
public final class InvalidRowException extends RuntimeException {
  private static final int MAX_QUOTED_LENGTH = 60;

  public InvalidRowException(String reason) {
    super(reason, null, false, false);
  }

  /** Returns input text for a message: truncated, quoted, and with control characters escaped. */
  public static String quoteText(String text) {
    return new TextNode(Ascii.truncate(text, MAX_QUOTED_LENGTH, "...")).toString();
  }

  public String getReason() {
    return requireNonNull(getMessage());
  }
}
