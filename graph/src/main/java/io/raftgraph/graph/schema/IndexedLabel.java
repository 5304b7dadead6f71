package io.raftgraph.graph.schema;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the traversal index stores of one vertex or edge label. Immutable. */
public final class IndexedLabel {
  public static final int ALL_EDGES = Integer.MAX_VALUE;

  private final int ordinal;
  private final Slice name;
  private final boolean hasOutHalves;
  private final boolean hasInHalves;
  private final boolean isWhole;
  private final int newestCount;
  private final Slice[] propertyNames;
  private final Slice[] nameFields;
  private final int[] nameFieldSizes;
  private final PropertyType[] propertyTypes;
  private final NameTable<Integer> propertyIndexes;
  private final int integerMask;
  private final int columnMask;

  IndexedLabel(
      int ordinal,
      Slice name,
      Set<EdgeDirection> directions,
      boolean isWhole,
      int newestCount,
      SortedMap<Slice, PropertyType> typesByName) {
    this.ordinal = ordinal;
    this.name = name;
    this.isWhole = isWhole;
    this.newestCount = newestCount;
    hasOutHalves = directions.contains(EdgeDirection.OUT);
    hasInHalves = directions.contains(EdgeDirection.IN);
    propertyNames = typesByName.keySet().toArray(Slice[]::new);
    nameFields =
        Arrays.stream(propertyNames).map(IndexedLabel::encodeNameField).toArray(Slice[]::new);
    nameFieldSizes = Arrays.stream(nameFields).mapToInt(Slice::length).toArray();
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
    for (int index = 0; index < propertyTypes.length; index++) {
      PropertyType type = propertyTypes[index];
      mask |= type == PropertyType.DOUBLE || type == PropertyType.BOOLEAN ? 1 << index : 0;
    }
    columnMask = mask;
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

  /** Returns how many of a list's newest edges are stored, or {@link #ALL_EDGES}. */
  public int getMaxEdgeCount(EdgeDirection direction) {
    return direction == EdgeDirection.OUT ? newestCount : ALL_EDGES;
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

  /** Like {@link #getIntegerMask}, for all numbers and booleans, which an edge has in columns. */
  public int getColumnMask() {
    return columnMask;
  }

  public Slice getPropertyName(int propertyIndex) {
    return propertyNames[propertyIndex];
  }

  /** Returns the {@code name} field of a {@link Property}, in an array with spare words. */
  public Slice getNameField(int propertyIndex) {
    return nameFields[propertyIndex];
  }

  public int getNameFieldSize(int propertyIndex) {
    return nameFieldSizes[propertyIndex];
  }

  /** Returns the bit set of the listed properties that {@code nameFilter} accepts, or of all. */
  public int selectProperties(@Nullable Predicate<Slice> nameFilter) {
    int mask = 0;
    for (int index = 0; index < propertyNames.length; index++) {
      mask |= nameFilter == null || nameFilter.test(propertyNames[index]) ? 1 << index : 0;
    }
    return mask;
  }

  public PropertyType getPropertyType(int propertyIndex) {
    return propertyTypes[propertyIndex];
  }

  private static Slice encodeNameField(Slice name) {
    WireWriter field = new WireWriter(name.length() + Long.SIZE);
    name.writeField(field, Property.NAME_FIELD_NUMBER);
    return new Slice().wrap(field);
  }
}
