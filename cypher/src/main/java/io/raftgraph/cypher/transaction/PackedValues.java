package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** The values of fixed property names for many vertices, in at most 9 bytes per number. */
final class PackedValues {
  private static final byte NO_VERTEX = 0;
  private static final byte ABSENT = 1;
  private static final byte INTEGER = 2;
  private static final byte FLOAT = 3;
  private static final byte OBJECT = 4;

  private final List<String> names;
  private final Budget budget;
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();

  /** The distinct strings, booleans and lists. */
  private final List<Object> objects = new ArrayList<>();

  private final Map<Object, Integer> indexesByObject = new HashMap<>();
  private int length;
  private long objectBytes;

  PackedValues(List<String> names, Budget budget) {
    this.names = names;
    this.budget = budget;
  }

  long getSizeBytes() {
    return buffer.capacity() + objectBytes;
  }

  /** Returns the offset for {@link #readProperties}. A vertex that does not exist has null. */
  int appendProperties(@Nullable Map<String, Object> properties) {
    int offset = length;
    if (properties == null) {
      buffer.putByte(length++, NO_VERTEX);
      return offset;
    }
    for (String name : names) {
      switch (properties.get(name)) {
        case null -> buffer.putByte(length++, ABSENT);
        case Long number -> appendLong(INTEGER, number);
        case Double number -> appendLong(FLOAT, Double.doubleToRawLongBits(number));
        case Object value ->
            appendLong(OBJECT, indexesByObject.computeIfAbsent(value, this::addObject));
      }
    }
    return offset;
  }

  @Nullable Map<String, Object> readProperties(int offset) {
    if (buffer.getByte(offset) == NO_VERTEX) {
      return null;
    }
    Map<String, Object> properties = new HashMap<>();
    int position = offset;
    for (String name : names) {
      byte tag = buffer.getByte(position++);
      if (tag != ABSENT) {
        long bits = buffer.getLong(position);
        position += Long.BYTES;
        properties.put(name, decodeValue(tag, bits));
      }
    }
    return properties;
  }

  private Object decodeValue(byte tag, long bits) {
    return switch (tag) {
      case INTEGER -> Long.valueOf(bits);
      case FLOAT -> Double.valueOf(Double.longBitsToDouble(bits));
      default -> objects.get((int) bits);
    };
  }

  private void appendLong(byte tag, long bits) {
    buffer.putByte(length, tag);
    buffer.putLong(length + 1, bits);
    length += 1 + Long.BYTES;
  }

  private int addObject(Object value) {
    objects.add(value);
    objectBytes += ElementHashes.ENTRY_BYTES + budget.estimateBytes(value);
    return objects.size() - 1;
  }
}
