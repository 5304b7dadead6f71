package io.raftgraph.graph.mutation;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;

/** Checks of single fields. Each error message starts with the field's name. */
public final class FieldChecks {
  private FieldChecks() {}

  public static RaftGraphException createInvalidError(String field, String problem) {
    return new RaftGraphException(ErrorCode.INVALID_ARGUMENT, field + " " + problem);
  }

  public static void checkSize(String field, int byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw createSizeError(field, byteCount, maxBytes);
    }
  }

  /** Requires {@code text} to have from 1 to {@code maxBytes} bytes. */
  public static void checkRequiredText(String field, Slice text, int maxBytes) {
    if (text.isEmpty()) {
      throw createInvalidError(field, "is required and must not be empty");
    }
    checkSize(field, text.length(), maxBytes);
  }

  private static RaftGraphException createSizeError(String field, int byteCount, int maxBytes) {
    return new RaftGraphException(
        ErrorCode.LIMIT_EXCEEDED,
        field + " has " + byteCount + " bytes; reduce it to at most " + maxBytes + " bytes");
  }
}
