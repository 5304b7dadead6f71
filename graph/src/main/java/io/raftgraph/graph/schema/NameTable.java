package io.raftgraph.graph.schema;

import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable map whose look-ups take UTF-8 names and allocate nothing. */
final class NameTable<T> {
  private record Entry<T>(Slice name, T value, @Nullable Entry<T> next) {}

  private final @Nullable Entry<T>[] buckets;

  @SuppressWarnings("unchecked")
  NameTable(Map<String, T> valuesByName) {
    buckets = (Entry<T>[]) new Entry<?>[4 * Integer.highestOneBit(valuesByName.size() + 1)];
    valuesByName.forEach(
        (name, value) -> {
          Slice bytes = Slice.of(name);
          buckets[getBucket(bytes)] = new Entry<>(bytes, value, buckets[getBucket(bytes)]);
        });
  }

  @Nullable T find(Slice name) {
    for (Entry<T> entry = buckets[getBucket(name)]; entry != null; entry = entry.next) {
      if (entry.name.equals(name)) {
        return entry.value;
      }
    }
    return null;
  }

  private int getBucket(Slice name) {
    return ShortRanges.hashRange(name.array(), name.offset(), name.length()) & (buckets.length - 1);
  }
}
