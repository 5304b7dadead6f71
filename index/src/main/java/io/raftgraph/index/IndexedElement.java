package io.raftgraph.index;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.record.StoredProperties;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The properties that the index has of a cursor's current vertex or edge. A property that the
 * layout does not select appears absent, so the caller checks the layout first.
 */
public abstract sealed class IndexedElement implements SizedPropertySource
    permits IndexedVertexCursor, IndexedEdgeCursor {
  private final PropertyReader value = new PropertyReader();
  private final PropertyReader columnValue = new PropertyReader();
  private final Slice message = new Slice();
  private final Slice properties = new Slice();
  private final WireWriter propertiesBuffer = new WireWriter(0);

  /** Returns the label of the element, or null if it has no properties in the index. */
  abstract @Nullable IndexedLabel getStoredLabel();

  /** Returns the entries of {@link StoredProperties}. */
  abstract Slice readEntries();

  /** Loads the value of a listed property into {@code result}, if its column has one. */
  abstract boolean readColumn(int propertyIndex, PropertyReader result);

  @Override
  public final boolean findProperty(Slice name, PropertyReader result) {
    IndexedLabel label = getStoredLabel();
    if (label == null) {
      return false;
    }
    int propertyIndex = label.findProperty(name);
    return propertyIndex >= 0
        ? findProperty(propertyIndex, result)
        : label.isWhole() && findUnlistedEntry(name, result);
  }

  /** Like {@link #findProperty(Slice, PropertyReader)}, for a listed property of the label. */
  public final boolean findProperty(int propertyIndex, PropertyReader result) {
    return readColumn(propertyIndex, result) || findListedEntry(propertyIndex, result);
  }

  /** Appends the properties that {@code nameFilter} accepts, or all, as a {@code PropertyMap}. */
  public final void writeProperties(@Nullable Predicate<Slice> nameFilter, WireWriter output) {
    IndexedLabel label = getStoredLabel();
    if (label == null) {
      return;
    }
    Slice entries = readEntries();
    byte[] array = entries.array();
    int nextColumn = 0;
    for (int offset = entries.offset(); offset < entries.end(); offset = skipEntry(array, offset)) {
      int marker = Byte.toUnsignedInt(array[offset]);
      if (marker == StoredProperties.UNLISTED_MARKER) {
        value.moveToMessage(Varints.wrapDelimited(array, offset + 1, message));
      } else {
        value.readValueField(array, offset + 1);
      }
      Slice name =
          marker == StoredProperties.UNLISTED_MARKER ? value.name() : label.getPropertyName(marker);
      while (nextColumn < label.getPropertyCount()
          && (marker == StoredProperties.UNLISTED_MARKER
              ? label.getPropertyName(nextColumn).compareTo(name) < 0
              : nextColumn <= marker)) {
        writeColumn(label, nextColumn++, nameFilter, output);
      }
      writeProperty(name, value, nameFilter, output);
    }
    while (nextColumn < label.getPropertyCount()) {
      writeColumn(label, nextColumn++, nameFilter, output);
    }
  }

  @Override
  public final Slice properties() {
    writeProperties(null, propertiesBuffer.clear());
    return properties.wrap(propertiesBuffer);
  }

  private boolean findListedEntry(int propertyIndex, PropertyReader result) {
    Slice entries = readEntries();
    byte[] array = entries.array();
    for (int offset = entries.offset(); offset < entries.end(); offset = skipEntry(array, offset)) {
      if (array[offset] == propertyIndex) {
        result.readValueField(array, offset + 1);
        return true;
      }
    }
    return false;
  }

  private boolean findUnlistedEntry(Slice name, PropertyReader result) {
    Slice entries = readEntries();
    byte[] array = entries.array();
    for (int offset = entries.offset(); offset < entries.end(); offset = skipEntry(array, offset)) {
      if (Byte.toUnsignedInt(array[offset]) == StoredProperties.UNLISTED_MARKER
          && result
              .moveToMessage(Varints.wrapDelimited(array, offset + 1, message))
              .name()
              .equals(name)) {
        return true;
      }
    }
    return false;
  }

  private static int skipEntry(byte[] array, int offset) {
    return Byte.toUnsignedInt(array[offset]) == StoredProperties.UNLISTED_MARKER
        ? Varints.skipDelimited(array, offset + 1)
        : PropertyReader.skipValueField(array, offset + 1);
  }

  private void writeColumn(
      IndexedLabel label, int index, @Nullable Predicate<Slice> nameFilter, WireWriter output) {
    if (readColumn(index, columnValue)) {
      writeProperty(label.getPropertyName(index), columnValue, nameFilter, output);
    }
  }

  private static void writeProperty(
      Slice name, PropertyReader value, @Nullable Predicate<Slice> nameFilter, WireWriter output) {
    if (nameFilter == null || nameFilter.test(name)) {
      int start = output.beginDelimitedField(PropertyMap.PROPERTIES_FIELD_NUMBER);
      name.writeField(output, Property.NAME_FIELD_NUMBER);
      StoredProperties.writeValue(value, output);
      output.endDelimited(start);
    }
  }
}
