package io.raftgraph.graph.mutation;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Property.KindCase;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Computes an element's properties after a put, on encoded maps sorted by name. Reusable. */
public final class PropertyMerger {
  private static final int FIELD = PropertyMap.PROPERTIES_FIELD_NUMBER;
  private static final int DOUBLE_TAG =
      (Property.DOUBLE_VALUE_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_FIXED64;

  private final Slice empty = new Slice();
  private final Slice result = new Slice();
  private final PropertyNameCursor existing = new PropertyNameCursor();
  private final PropertyNameCursor update = new PropertyNameCursor();
  private final PropertyReader augend = new PropertyReader();
  private final PropertyReader addend = new PropertyReader();
  private final WireWriter merged = new WireWriter();
  private final WireWriter incremented = new WireWriter();

  /**
   * Returns the properties after {@code put}, which may refer to it and are valid until the next
   * call.
   *
   * @param before null if the element does not exist
   * @throws RejectedException if an increment is impossible or the result is too large
   */
  public Slice applyPut(@Nullable Slice before, MutationView put) {
    merge(before == null || put.isReplace ? empty : before, put.properties, false, merged);
    if (!put.increments.isEmpty()) {
      merge(result, put.increments, true, incremented);
    }
    if (result.length() > Limits.MAX_PROPERTIES_BYTES) {
      throw new RejectedException(Rejection.PROPERTIES_TOO_LARGE);
    }
    return result;
  }

  private void merge(Slice base, Slice updates, boolean isIncrement, WireWriter output) {
    if (base.isEmpty() && !hasRemoval(updates)) {
      result.wrap(updates);
      return;
    }
    output.clear();
    boolean hasExisting = existing.wrap(base).next();
    update.wrap(updates);
    while (update.next()) {
      boolean isMatch = hasExisting && existing.name.equals(update.name);
      while (hasExisting && !isMatch && existing.name.compareTo(update.name) < 0) {
        existing.field.writeTo(output);
        hasExisting = existing.next();
        isMatch = hasExisting && existing.name.equals(update.name);
      }
      if (isMatch && isIncrement) {
        writeSum(output);
      } else if (update.hasValue()) {
        update.field.writeTo(output);
      }
      if (isMatch) {
        hasExisting = existing.next();
      }
    }
    for (; hasExisting; hasExisting = existing.next()) {
      existing.field.writeTo(output);
    }
    result.wrap(output);
  }

  private boolean hasRemoval(Slice updates) {
    update.wrap(updates);
    while (update.next()) {
      if (!update.hasValue()) {
        return true;
      }
    }
    return false;
  }

  private void writeSum(WireWriter output) {
    augend.wrap(existing.field).next();
    addend.wrap(update.field).next();
    int start = output.beginDelimitedField(FIELD);
    update.name.writeField(output, Property.NAME_FIELD_NUMBER);
    if (augend.kind() == KindCase.INTEGER_VALUE && addend.kind() == KindCase.INTEGER_VALUE) {
      output.writeVarintField(
          Property.INTEGER_VALUE_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(addIntegers()));
    } else {
      double sum = toDouble(augend) + toDouble(addend);
      if (!Double.isFinite(sum)) {
        throw new RejectedException(Rejection.INCREMENT_OVERFLOW);
      }
      output.writeByte(DOUBLE_TAG).writeLong(Double.doubleToLongBits(sum));
    }
    output.endDelimited(start);
  }

  private long addIntegers() {
    try {
      return Math.addExact(augend.integerValue(), addend.integerValue());
    } catch (ArithmeticException _) {
      throw new RejectedException(Rejection.INCREMENT_OVERFLOW);
    }
  }

  private static double toDouble(PropertyReader property) {
    return switch (property.kind()) {
      case INTEGER_VALUE -> (double) property.integerValue();
      case DOUBLE_VALUE -> property.doubleValue();
      default -> throw new RejectedException(Rejection.INCREMENT_NOT_NUMERIC);
    };
  }
}
