package io.raftgraph.cypher.execution;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.transaction.StorableValues;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Hashes that are equal for equal patterns of {@code MERGE}. They have no secret. */
final class PatternHashes {
  private PatternHashes() {}

  /**
   * Separates the vertices of different paths. The sum ignores the end at which a path is written.
   * Unless {@code isDirected}, the directions of its edges are ignored too.
   */
  static long hashPattern(
      List<MergeKeys.Element> elements,
      Object[] slots,
      List<Map<String, Object>> properties,
      boolean isDirected) {
    Map<Integer, Long> hashesBySlot = new HashMap<>();
    long sum = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (elements.get(index).create() instanceof Update.CreateVertex create) {
        hashesBySlot.put(
            create.slot(), hashElement(create.label(), properties.get(index)).getAsLong());
      } else if (elements.get(index).create() instanceof Update.CreateEdge create) {
        long sourceHash =
            hashesBySlot.computeIfAbsent(create.sourceSlot(), slot -> hashBoundVertex(slots[slot]));
        long targetHash =
            hashesBySlot.computeIfAbsent(create.targetSlot(), slot -> hashBoundVertex(slots[slot]));
        sum +=
            hashElement(create.label(), properties.get(index))
                .putLong(sourceHash + targetHash)
                .putLong(isDirected ? sourceHash : 0)
                .getAsLong();
      }
    }
    return sum;
  }

  private static long hashBoundVertex(Object value) {
    return value instanceof VertexId bound
        ? hashElement(bound.label(), Map.of(DataMapping.KEY, bound.key())).getAsLong()
        : 0;
  }

  /** Values that are equal in Cypher, such as 1 and 1.0, have the same hash. */
  static HashStream128 hashElement(String label, Map<String, Object> properties) {
    HashStream128 stream = Hashing.xxh3_128().hashStream().putString(label);
    new TreeMap<>(properties)
        .forEach(
            (name, value) -> {
              stream.putString(name);
              for (Object item : value instanceof List<?> ? Values.asList(value) : List.of(value)) {
                // The creation refuses a value that is no scalar.
                if (StorableValues.isScalar(item)) {
                  stream.putString(Comparisons.toEquivalenceKey(item).toString());
                }
              }
            });
    return stream;
  }
}
