package io.raftgraph.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds unpaired surrogates in requests. Protobuf encodes one as "?", which names another key. */
final class RequestText {
  private RequestText() {}

  /** Like {@link #findError(Object)}, but needs no reflection unless {@code encoded} has a "?". */
  static @Nullable ErrorDetail findError(Object request, byte[] encoded) {
    for (byte value : encoded) {
      if (value == '?') {
        return findError(request);
      }
    }
    return null;
  }

  /** Returns INVALID_ARGUMENT if a string of {@code request} has no UTF-8 encoding. */
  static @Nullable ErrorDetail findError(Object request) {
    String path = findInvalidPath(request);
    return path == null
        ? null
        : Errors.createDetail(
            ErrorCode.INVALID_ARGUMENT,
            "request" + path + " has an unpaired surrogate, which UTF-8 cannot encode");
  }

  private static @Nullable String findInvalidPath(Object value) {
    if (value instanceof String text) {
      return text.codePoints()
              .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)
          ? ""
          : null;
    }
    if (value instanceof Message message) {
      for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
        String path = findInvalidPath(field.getValue());
        if (path != null) {
          return "." + field.getKey().getName() + path;
        }
      }
    } else if (value instanceof List<?> elements) {
      for (int index = 0; index < elements.size(); index++) {
        String path = findInvalidPath(elements.get(index));
        if (path != null) {
          return "[" + index + "]" + path;
        }
      }
    }
    return null;
  }
}
