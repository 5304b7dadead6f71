package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.mutation.FieldChecks.checkRequiredText;
import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import com.google.protobuf.DiscardUnknownFieldsParser;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.protocol.wire.WireWriter;

/** Checks the {@code if_within} of one put, and converts it to its canonical form. Reusable. */
final class WindowLimitEncoder {
  private final WireWriter output = new WireWriter(0);
  private int limitCount;

  void clear() {
    output.clear();
    limitCount = 0;
  }

  /** Adds an encoded {@link WindowLimit}. */
  void addLimit(Slice encoded) {
    String field = "if_within[" + limitCount + "]";
    if (limitCount++ == Limits.MAX_WINDOW_LIMITS) {
      throw createInvalidError(
          "if_within", "has more than " + Limits.MAX_WINDOW_LIMITS + " limits");
    }
    WindowLimit limit = encoded.parseMessage(WindowLimit.parser());
    if (!limit.equals(
        encoded.parseMessage(DiscardUnknownFieldsParser.wrap(WindowLimit.parser())))) {
      throw createInvalidError(field, "has an unknown field; remove it or upgrade the server");
    }
    checkLimit(field, limit);
    Slice.of(limit.toByteArray()).writeField(output, PutEdge.IF_WITHIN_FIELD_NUMBER);
  }

  /** Points {@code result} at a {@link PutEdge} that has only the added limits. */
  void finishLimits(Slice result) {
    result.wrap(output);
  }

  private static void checkLimit(String field, WindowLimit limit) {
    if (limit.getWindowMs() <= 0) {
      throw createInvalidError(field + ".window_ms", "must be at least 1");
    }
    if (limit.getMaxCount() < 0) {
      throw createInvalidError(field + ".max_count", "must not be negative");
    }
    if (!limit.hasMaxSum()) {
      if (!limit.hasMaxCount() || !limit.getProperty().isEmpty()) {
        throw createInvalidError(field, "needs property together with max_sum, or only max_count");
      }
      return;
    }
    checkRequiredText(
        field + ".property", Slice.of(limit.getProperty()), Limits.MAX_PROPERTY_NAME_BYTES);
    Value maxSum = limit.getMaxSum();
    if (!maxSum.hasIntegerValue()
        && !(maxSum.hasDoubleValue() && Double.isFinite(maxSum.getDoubleValue()))) {
      throw createInvalidError(field + ".max_sum", "must be a finite number");
    }
  }
}
