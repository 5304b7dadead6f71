package io.raftgraph.testing.history;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** A history that no correct cluster could have produced. */
public final class PromiseViolation extends AssertionError {
  /** The message is {@code promise} (such as "P1") followed by {@code details}. */
  public PromiseViolation(String promise, @Nullable Object... details) {
    super(promise + ":" + formatDetails(details));
  }

  private static String formatDetails(@Nullable Object[] details) {
    StringBuilder text = new StringBuilder();
    for (Object detail : details) {
      text.append(' ');
      if (detail == null || detail instanceof Message) {
        text.append(Operation.formatMessage((Message) detail));
      } else {
        text.append(detail);
      }
    }
    return text.toString();
  }
}
