package io.raftgraph.bolt.codec;

import io.raftgraph.cypher.value.Null;
import io.raftgraph.cypher.value.Values;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Typed access to the fields of a structure. A missing or mistyped one violates the protocol. */
record Fields(List<Object> values) {
  long getLong(int index) {
    return getField(index, Long.class);
  }

  String getString(int index) {
    return getField(index, String.class);
  }

  Map<String, Object> getMap(int index) {
    return Values.asMap(getField(index, Map.class));
  }

  /** Returns null if {@code entries} has no value, or Cypher's null, for {@code key}. */
  static <T> @Nullable T findEntry(Map<String, Object> entries, String key, Class<T> type) {
    Object value = entries.getOrDefault(key, Null.NULL);
    return value == Null.NULL ? null : castValue(value, type, key);
  }

  static @Nullable List<String> findStrings(Map<String, Object> entries, String key) {
    List<?> list = findEntry(entries, key, List.class);
    return list == null
        ? null
        : list.stream().map(element -> castValue(element, String.class, key)).toList();
  }

  private <T> T getField(int index, Class<T> type) {
    if (index >= values.size()) {
      throw BoltFailure.createViolation("A structure has only " + values.size() + " fields");
    }
    return castValue(values.get(index), type, index);
  }

  private static <T> T castValue(Object value, Class<T> type, Object fieldName) {
    if (!type.isInstance(value)) {
      throw BoltFailure.createViolation(
          "Expected a " + type.getSimpleName() + " in the field " + fieldName);
    }
    return type.cast(value);
  }
}
