package io.raftgraph.graph.schema;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.PropertyType;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/** What the traversal index stores of one vertex or edge label. Immutable. */
public final class IndexedLabel {
  private final int ordinal;
  private final Slice name;
  private final boolean hasOutHalves;
  private final boolean hasInHalves;
  private final boolean isWhole;
  private final Slice[] propertyNames;
  private final PropertyType[] propertyTypes;
  private final NameTable<Integer> propertyIndexes;
  private final int integerMask;

  IndexedLabel(
      int ordinal,
      Slice name,
      Set<EdgeDirection> directions,
      boolean isWhole,
      SortedMap<Slice, PropertyType> typesByName) {
    this.ordinal = ordinal;
    this.name = name;
    this.isWhole = isWhole;
    hasOutHalves = directions.contains(EdgeDirection.OUT);
    hasInHalves = directions.contains(EdgeDirection.IN);
    propertyNames = typesByName.keySet().toArray(Slice[]::new);
    propertyTypes = typesByName.values().toArray(PropertyType[]::new);
    Map<String, Integer> indexesByName = new HashMap<>();
    for (Slice propertyName : propertyNames) {
      indexesByName.put(propertyName.toUtf8String(), indexesByName.size());
    }
    propertyIndexes = new NameTable<>(indexesByName);
    int mask = 0;
    for (int index = 0; index < propertyTypes.length; index++) {
      mask |= propertyTypes[index] == PropertyType.INTEGER ? 1 << index : 0;
    }
    integerMask = mask;
  }

  /** Returns the index of this label among the layout's vertex labels, or its edge labels. */
  public int getOrdinal() {
    return ordinal;
  }

  public Slice getName() {
    return name;
  }

  public boolean hasDirection(EdgeDirection direction) {
    return direction == EdgeDirection.OUT ? hasOutHalves : hasInHalves;
  }

  /** Returns whether the version and all properties of this label's edges are stored. */
  public boolean isWhole() {
    return isWhole;
  }

  public int getPropertyCount() {
    return propertyNames.length;
  }

  /** Returns the index of a listed property, or -1. Indexes ascend with the names' UTF-8 bytes. */
  public int findProperty(Slice propertyName) {
    Integer index = propertyIndexes.find(propertyName);
    return index == null ? -1 : index;
  }

  /** Returns a bit for each listed property of the type {@code integer}, by its index. */
  public int getIntegerMask() {
    return integerMask;
  }

  public Slice getPropertyName(int propertyIndex) {
    return propertyNames[propertyIndex];
  }

  public PropertyType getPropertyType(int propertyIndex) {
    return propertyTypes[propertyIndex];
  }
}
