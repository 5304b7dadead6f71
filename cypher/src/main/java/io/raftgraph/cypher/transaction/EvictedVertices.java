package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints of what a statement may have used of the vertices that {@link VertexCache} has
 * evicted. A second read must have the same, so a change of another property is no conflict.
 */
final class EvictedVertices {
  /** With more names, the statement counts as using all. This bounds the number of tables. */
  private static final int MAX_NAME_COUNT = 16;

  private final Budget budget;
  private final SortedSet<String> usedNames = new TreeSet<>();
  private final Map<PropertySelection, FingerprintTable> tables = new HashMap<>();
  private boolean usesAllProperties;
  private long sizeBytes;

  EvictedVertices(Budget budget) {
    this.budget = budget;
  }

  void useProperty(String name) {
    if (!usesAllProperties && usedNames.add(name)) {
      usesAllProperties = usedNames.size() > MAX_NAME_COUNT;
    }
  }

  void useAllProperties() {
    usesAllProperties = true;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** {@code stored} is null if it does not exist, and has the properties in {@code selection}. */
  void addVertex(VertexId id, @Nullable Vertex stored, PropertySelection selection) {
    PropertySelection used = usesAllProperties ? selection : selectUsedNames(selection);
    if (used.isEmpty()) {
      return;
    }
    long previousBytes = tables.containsKey(used) ? tables.get(used).getSizeBytes() : 0;
    FingerprintTable table = tables.computeIfAbsent(used, _ -> new FingerprintTable());
    table.putFingerprint(ElementHashes.hashVertex(id), computeFingerprint(stored, used));
    sizeBytes += table.getSizeBytes() - previousBytes;
    budget.retain(table.getSizeBytes() - previousBytes);
  }

  /** Returns {@code selection} with the properties that {@link #checkVertex} needs. */
  PropertySelection widenSelection(VertexId id, PropertySelection selection) {
    if (tables.isEmpty() || selection.isAll()) {
      return selection;
    }
    long hash = ElementHashes.hashVertex(id);
    PropertySelection widened = selection;
    for (Map.Entry<PropertySelection, FingerprintTable> table : tables.entrySet()) {
      if (!widened.containsAll(table.getKey())
          && table.getValue().findFingerprint(hash).isPresent()) {
        widened = widened.union(table.getKey());
      }
    }
    return widened;
  }

  /**
   * Throws if {@code id} was evicted in a state that the statement can tell from {@code stored}.
   */
  void checkVertex(VertexId id, @Nullable Vertex stored) {
    if (tables.isEmpty()) {
      return;
    }
    long hash = ElementHashes.hashVertex(id);
    tables.forEach(
        (used, table) -> {
          OptionalInt first = table.findFingerprint(hash);
          if (first.isPresent() && first.getAsInt() != computeFingerprint(stored, used)) {
            throw new CypherException(
                ErrorKind.WRITE_CONFLICT,
                "A node changed between two reads of this statement, whose nodes exceed its memory; retry, or read fewer nodes");
          }
        });
  }

  void clear() {
    tables.clear();
    budget.release(sizeBytes);
    sizeBytes = 0;
  }

  private PropertySelection selectUsedNames(PropertySelection selection) {
    SortedSet<String> names = new TreeSet<>(usedNames);
    names.removeIf(name -> !selection.contains(name));
    return new PropertySelection(false, names);
  }

  private static int computeFingerprint(@Nullable Vertex stored, PropertySelection used) {
    if (used.isAll()) {
      return stored == null ? 0 : Long.hashCode(stored.version());
    }
    return Long.hashCode(
        ElementHashes.hashProperties(
            stored == null ? Map.of() : stored.properties(), new TreeSet<>(used.names())));
  }
}
