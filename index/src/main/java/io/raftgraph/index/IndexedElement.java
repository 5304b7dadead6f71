package io.raftgraph.index;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.record.StoredProperties;
import io.raftgraph.index.result.CompactWriter;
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
  private final SelectedProperties selected = new SelectedProperties();
  private final Slice message = new Slice();
  private final Slice properties = new Slice();
  private final CompactWriter propertiesBuffer = new CompactWriter(new WireWriter(0));

  /** Where the value field of the next selected column goes, after the entries in their array. */
  private int spareOffset;

  /** Returns the label of the element, or null if it has no properties in the index. */
  abstract @Nullable IndexedLabel getStoredLabel();

  /** Returns the entries of {@link StoredProperties}. */
  abstract Slice readEntries();

  /** Returns the bit set of the listed properties for which {@link #readColumn} has a value. */
  abstract int getFilledColumnMask();

  /** Loads the value of a listed property into {@code result}, if its column has one. */
  @CanIgnoreReturnValue
  abstract boolean readColumn(int propertyIndex, PropertyReader result);

  /** Writes the value field of a filled column at {@code offset}, and returns its end. */
  abstract int writeColumnField(int propertyIndex, byte[] array, int offset);

  /** Returns the array of the last {@link #readEntries}. */
  abstract byte[] getEntryArray();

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

  /**
   * Chooses the properties of an existing element for {@link #writeSelected}.
   *
   * @param listedMask the result of {@link IndexedLabel#selectProperties} for {@code nameFilter}
   */
  public final void selectProperties(int listedMask, @Nullable Predicate<Slice> nameFilter) {
    IndexedLabel label = requireNonNull(getStoredLabel());
    Slice entries = readEntries();
    byte[] array = entries.array();
    int entriesEnd = entries.end();
    int columnMask = listedMask & getFilledColumnMask();
    selected.clear();
    spareOffset = entriesEnd;
    for (int offset = entries.offset(), end; offset < entriesEnd; offset = end) {
      end = skipEntry(array, offset);
      int marker = Byte.toUnsignedInt(array[offset]);
      if (marker == StoredProperties.UNLISTED_MARKER) {
        columnMask = selectUnlisted(label, array, offset, columnMask, nameFilter);
      } else if ((listedMask & (1 << marker)) != 0) {
        while (Integer.numberOfTrailingZeros(columnMask) < marker) {
          columnMask = selectFirstColumn(label, array, columnMask);
        }
        selected.addProperty(label, marker, offset + 1, end);
      }
    }
    while (columnMask != 0) {
      columnMask = selectFirstColumn(label, array, columnMask);
    }
  }

  /** Returns the number of plain bytes that {@link #writeSelected} appends. */
  public final int getSelectedBytes() {
    return selected.getByteCount();
  }

  /**
   * Appends each selected property as field {@code fieldNumber} (1-15), in the order of their
   * names. The cursor must not have moved since {@link #selectProperties}.
   */
  public final void writeSelected(int fieldNumber, CompactWriter output) {
    IndexedLabel label = requireNonNull(getStoredLabel());
    int labelCode = 2 * label.getOrdinal() + (this instanceof IndexedEdgeCursor ? 1 : 0);
    selected.writeFields(label, labelCode, getEntryArray(), fieldNumber, output);
  }

  /** See {@link SelectedProperties#computeShape}. */
  final long computeSelectedShape() {
    return selected.computeShape(getEntryArray());
  }

  /** See {@link SelectedProperties#writeValues}. */
  final void writeSelectedValues(WireWriter record) {
    selected.writeValues(getEntryArray(), record);
  }

  @Override
  public final Slice properties() {
    IndexedLabel label = getStoredLabel();
    propertiesBuffer.clear();
    if (label != null) {
      selectProperties(label.selectProperties(null), null);
      writeSelected(PropertyMap.PROPERTIES_FIELD_NUMBER, propertiesBuffer);
    }
    return properties.wrap(propertiesBuffer.getLiterals());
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

  /** Selects an entry after the columns that precede its name, and returns the other columns. */
  private int selectUnlisted(
      IndexedLabel label,
      byte[] array,
      int offset,
      int columnMask,
      @Nullable Predicate<Slice> nameFilter) {
    Slice name = value.moveToMessage(Varints.wrapDelimited(array, offset + 1, message)).name();
    int remainingMask = columnMask;
    while (remainingMask != 0
        && label.getPropertyName(Integer.numberOfTrailingZeros(remainingMask)).compareTo(name)
            < 0) {
      remainingMask = selectFirstColumn(label, array, remainingMask);
    }
    if (nameFilter == null || nameFilter.test(name)) {
      selected.addProperty(
          label, StoredProperties.UNLISTED_MARKER, message.offset(), message.end());
    }
    return remainingMask;
  }

  /** Selects the first property of {@code columnMask}, and returns the others. */
  private int selectFirstColumn(IndexedLabel label, byte[] array, int columnMask) {
    int index = Integer.numberOfTrailingZeros(columnMask);
    int start = spareOffset;
    spareOffset = writeColumnField(index, array, start);
    selected.addProperty(label, index, start, spareOffset);
    return columnMask & (columnMask - 1);
  }
}
