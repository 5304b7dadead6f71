package io.raftgraph.index;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.record.StoredProperties;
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
  private final WireWriter columnField = new WireWriter();
  private final Slice message = new Slice();
  private final Slice properties = new Slice();
  private final WireWriter propertiesBuffer = new WireWriter(0);

  /** Returns the label of the element, or null if it has no properties in the index. */
  abstract @Nullable IndexedLabel getStoredLabel();

  /** Returns the entries of {@link StoredProperties}. */
  abstract Slice readEntries();

  /** Returns the bit set of the listed properties for which {@link #readColumn} has a value. */
  abstract int getFilledColumnMask();

  /** Loads the value of a listed property into {@code result}, if its column has one. */
  @CanIgnoreReturnValue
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
    if (label != null) {
      writeProperties(
          label.selectProperties(nameFilter),
          nameFilter,
          PropertyMap.PROPERTIES_FIELD_NUMBER,
          output);
    }
  }

  /**
   * Appends each selected property of an existing element as field {@code fieldNumber}, in the
   * order of their names.
   *
   * @param listedMask the result of {@link IndexedLabel#selectProperties} for {@code nameFilter}
   */
  public final void writeProperties(
      int listedMask, @Nullable Predicate<Slice> nameFilter, int fieldNumber, WireWriter output) {
    IndexedLabel label = requireNonNull(getStoredLabel());
    Slice entries = readEntries();
    byte[] array = entries.array();
    int columnMask = listedMask & getFilledColumnMask();
    for (int offset = entries.offset(), end; offset < entries.end(); offset = end) {
      end = skipEntry(array, offset);
      int marker = Byte.toUnsignedInt(array[offset]);
      if (marker == StoredProperties.UNLISTED_MARKER) {
        Slice name = value.moveToMessage(Varints.wrapDelimited(array, offset + 1, message)).name();
        while (columnMask != 0
            && label.getPropertyName(Integer.numberOfTrailingZeros(columnMask)).compareTo(name)
                < 0) {
          columnMask = writeFirstColumn(label, columnMask, fieldNumber, output);
        }
        if (nameFilter == null || nameFilter.test(name)) {
          message.writeField(output, fieldNumber);
        }
      } else if ((listedMask & (1 << marker)) != 0) {
        while (Integer.numberOfTrailingZeros(columnMask) < marker) {
          columnMask = writeFirstColumn(label, columnMask, fieldNumber, output);
        }
        writeListed(label.getNameField(marker), array, offset + 1, end, fieldNumber, output);
      }
    }
    while (columnMask != 0) {
      columnMask = writeFirstColumn(label, columnMask, fieldNumber, output);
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

  static int skipEntry(byte[] array, int offset) {
    return Byte.toUnsignedInt(array[offset]) == StoredProperties.UNLISTED_MARKER
        ? Varints.skipDelimited(array, offset + 1)
        : PropertyReader.skipValueField(array, offset + 1);
  }

  /** Writes the first property of {@code columnMask}, and returns the others. */
  private int writeFirstColumn(
      IndexedLabel label, int columnMask, int fieldNumber, WireWriter output) {
    int index = Integer.numberOfTrailingZeros(columnMask);
    readColumn(index, columnValue);
    StoredProperties.writeValue(columnValue, columnField.clear());
    writeListed(
        label.getNameField(index), columnField.array(), 0, columnField.size(), fieldNumber, output);
    return columnMask & (columnMask - 1);
  }

  /** The range from {@code start} to {@code end} is the value field of a {@code Property}. */
  private static void writeListed(
      Slice nameField, byte[] array, int start, int end, int fieldNumber, WireWriter output) {
    int offset = Varints.reserveField(output, fieldNumber, nameField.length() + end - start);
    byte[] target = output.array();
    offset = ShortRanges.appendRange(nameField.array(), 0, nameField.length(), target, offset);
    ShortRanges.appendRange(array, start, end - start, target, offset);
  }
}
