package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.VertexId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a statement may use of the vertices that {@link VertexCache} has evicted. While memory
 * allows, that is the values of the properties that it names, so it needs no second read. Otherwise
 * it is a fingerprint of what it has used so far, which a second read must have too.
 */
final class EvictedVertices {
  /** With more names, the statement counts as using all. This bounds the number of groups. */
  private static final int MAX_NAME_COUNT = 16;

  /** {@code vertex} is null if it does not exist, and has only the properties in the selection. */
  record KeptState(@Nullable Vertex vertex, PropertySelection selection) {}

  /** The vertices of which the same properties are remembered. */
  private static final class Group {
    /** Holds offsets in {@link #values} instead of fingerprints, while those exist. */
    final FingerprintTable table = new FingerprintTable();

    @Nullable PackedValues values;

    long getSizeBytes() {
      return table.getSizeBytes() + (values == null ? 0 : values.getSizeBytes());
    }
  }

  private final Budget budget;
  private final SortedSet<String> usedNames = new TreeSet<>();
  private final Map<PropertySelection, Group> groups = new LinkedHashMap<>();
  private Set<String> keptNames;
  private boolean usesAllProperties;
  private long sizeBytes;

  /** {@code keptNames} are the properties whose values it keeps. */
  EvictedVertices(Set<String> keptNames, Budget budget) {
    this.keptNames = keptNames;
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
    PropertySelection used = usesAllProperties ? selection : selectNames(selection);
    if (used.isEmpty()) {
      return;
    }
    long previousBytes = groups.containsKey(used) ? groups.get(used).getSizeBytes() : 0;
    Group group = groups.computeIfAbsent(used, this::createGroup);
    long hash = ElementHashes.hashVertex(id);
    if (group.table.findFingerprint(hash).isEmpty()) {
      group.table.putFingerprint(
          hash,
          group.values == null
              ? computeFingerprint(stored, used)
              : group.values.appendProperties(stored == null ? null : stored.properties()));
    }
    sizeBytes += group.getSizeBytes() - previousBytes;
    budget.retain(group.getSizeBytes() - previousBytes);
  }

  /**
   * Returns the state in which {@code id} was evicted, if the values of {@code required} are kept.
   */
  @Nullable KeptState findKeptState(VertexId id, PropertySelection required) {
    if (groups.isEmpty() || required.isAll()) {
      return null;
    }
    long hash = ElementHashes.hashVertex(id);
    for (Map.Entry<PropertySelection, Group> entry : groups.entrySet()) {
      PackedValues values = entry.getValue().values;
      OptionalInt offset = entry.getValue().table.findFingerprint(hash);
      if (values != null && offset.isPresent() && entry.getKey().containsAll(required)) {
        Map<String, Object> properties = values.readProperties(offset.getAsInt());
        return new KeptState(
            properties == null ? null : new Vertex(id, properties, 0), entry.getKey());
      }
    }
    return null;
  }

  /** Replaces all kept values by their fingerprints. Returns false if there were none. */
  boolean tryDropValues() {
    keptNames = Set.of();
    long freedBytes = 0;
    for (Map.Entry<PropertySelection, Group> entry : groups.entrySet()) {
      PackedValues values = entry.getValue().values;
      if (values != null) {
        entry
            .getValue()
            .table
            .replaceFingerprints(
                offset -> hashValues(values.readProperties(offset), entry.getKey()));
        entry.getValue().values = null;
        freedBytes += values.getSizeBytes();
      }
    }
    sizeBytes -= freedBytes;
    budget.release(freedBytes);
    return freedBytes > 0;
  }

  /** Returns {@code selection} with the properties that {@link #checkVertex} needs. */
  PropertySelection widenSelection(VertexId id, PropertySelection selection) {
    if (groups.isEmpty() || selection.isAll()) {
      return selection;
    }
    long hash = ElementHashes.hashVertex(id);
    PropertySelection widened = selection;
    for (Map.Entry<PropertySelection, Group> entry : groups.entrySet()) {
      if (!widened.containsAll(entry.getKey())
          && entry.getValue().table.findFingerprint(hash).isPresent()) {
        widened = widened.union(entry.getKey());
      }
    }
    return widened;
  }

  /**
   * Throws if {@code id} was evicted in a state that the statement can tell from {@code stored}.
   */
  void checkVertex(VertexId id, @Nullable Vertex stored) {
    if (groups.isEmpty()) {
      return;
    }
    long hash = ElementHashes.hashVertex(id);
    groups.forEach(
        (used, group) -> {
          OptionalInt first = group.table.findFingerprint(hash);
          if (first.isPresent()
              && computeFingerprint(stored, used)
                  != (group.values == null
                      ? first.getAsInt()
                      : hashValues(group.values.readProperties(first.getAsInt()), used))) {
            throw new CypherException(
                ErrorKind.WRITE_CONFLICT,
                "A node changed between two reads of this statement, whose nodes exceed its memory; return properties instead of whole nodes, or read fewer nodes");
          }
        });
  }

  void clear() {
    groups.clear();
    budget.release(sizeBytes);
    sizeBytes = 0;
  }

  private Group createGroup(PropertySelection selection) {
    Group group = new Group();
    if (!keptNames.isEmpty() && !selection.isAll()) {
      group.values = new PackedValues(List.copyOf(selection.names()), budget);
    }
    return group;
  }

  private PropertySelection selectNames(PropertySelection selection) {
    SortedSet<String> names = new TreeSet<>(usedNames);
    names.addAll(keptNames);
    names.removeIf(name -> !selection.contains(name));
    return new PropertySelection(false, names);
  }

  private static int computeFingerprint(@Nullable Vertex stored, PropertySelection used) {
    if (used.isAll()) {
      return stored == null ? 0 : Long.hashCode(stored.version());
    }
    return hashValues(stored == null ? null : stored.properties(), used);
  }

  private static int hashValues(@Nullable Map<String, Object> properties, PropertySelection used) {
    return Long.hashCode(
        ElementHashes.hashProperties(
            properties == null ? Map.of() : properties, new TreeSet<>(used.names())));
  }
}
