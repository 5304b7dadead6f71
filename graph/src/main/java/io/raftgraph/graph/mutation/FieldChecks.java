package io.raftgraph.graph.mutation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;

/** Checks of single fields. Each error message starts with the field's name. */
public final class FieldChecks {
  private FieldChecks() {}

  public static RaftGraphException createInvalidError(String field, String problem) {
    return new RaftGraphException(ErrorCode.INVALID_ARGUMENT, field + " " + problem);
  }

  public static void checkKnownFields(String field, Message message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw createInvalidError(
          field,
          "has the unknown field number "
              + message.getUnknownFields().asMap().keySet().iterator().next()
              + "; remove it or upgrade the server");
    }
  }

  public static void checkSize(String field, int byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          field + " has " + byteCount + " bytes; reduce it to at most " + maxBytes + " bytes");
    }
  }

  /** Returns {@code text} as at most {@code maxBytes} bytes of UTF-8. */
  public static byte[] encodeText(String field, String text, int maxBytes) {
    byte[] bytes = text.getBytes(UTF_8);
    checkSize(field, bytes.length, maxBytes);
    return bytes;
  }

  public static byte[] encodeRequiredText(String field, String text, int maxBytes) {
    if (text.isEmpty()) {
      throw createInvalidError(field, "is required and must not be empty");
    }
    return encodeText(field, text, maxBytes);
  }
}
