package io.raftgraph.index.record;

import com.google.protobuf.WireFormat;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.index.list.Columns;
import io.raftgraph.index.list.EdgeBuffer;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of properties. A listed number or boolean of an edge is a column. Each other
 * stored property is an entry, also one whose value lacks the declared type: the log and a
 * recovered shard can hold elements from before the schema. Entries are in the order of their
 * names.
 *
 * <pre>
 * entry = index of a listed property:u8, value field of a Property | 0xFF, delimited Property
 * </pre>
 */
public final class StoredProperties {
  public static final int UNLISTED_MARKER = 0xFF;

  private StoredProperties() {}

  /** Returns the field number of the values of a property's column, or 0 if it has none. */
  public static int getColumnKind(PropertyType type) {
    return switch (type) {
      case INTEGER -> Property.INTEGER_VALUE_FIELD_NUMBER;
      case DOUBLE -> Property.DOUBLE_VALUE_FIELD_NUMBER;
      case BOOLEAN -> Property.BOOLEAN_VALUE_FIELD_NUMBER;
      default -> 0;
    };
  }

  /**
   * Stores what {@code label} selects of the remaining properties of {@code input}.
   *
   * @param edges its last edge gets the columns; null for a vertex
   */
  public static void encodeProperties(
      IndexedLabel label, PropertyReader input, @Nullable EdgeBuffer edges, WireWriter entries) {
    if (label.getPropertyCount() == 0 && !label.isWhole()) {
      return;
    }
    long emptyMask = 0;
    for (int index = 0; index < label.getPropertyCount(); index++) {
      emptyMask |= getColumnKind(label.getPropertyType(index)) == 0 ? 0 : 1L << index;
    }
    while (input.next()) {
      int index = label.findProperty(input.name());
      if (index < 0) {
        if (label.isWhole()) {
          input.encoded().writeDelimited(entries.writeByte(UNLISTED_MARKER));
        }
      } else if (edges != null
          && input.valueFieldNumber() == getColumnKind(label.getPropertyType(index))) {
        edges.setValue(edges.getEdgeCount() - 1, Columns.FIRST_PROPERTY + index, input.wireValue());
        emptyMask &= ~(1L << index);
      } else {
        writeValue(input, entries.writeByte(index));
      }
    }
    if (edges != null) {
      edges.setValue(edges.getEdgeCount() - 1, Columns.EMPTY_MASK, emptyMask);
    }
  }

  /** Appends the field of the current value of {@code property}, which a {@code Value} also has. */
  public static void writeValue(PropertyReader property, WireWriter output) {
    int fieldNumber = property.valueFieldNumber();
    switch (fieldNumber) {
      case Property.INTEGER_VALUE_FIELD_NUMBER, Property.BOOLEAN_VALUE_FIELD_NUMBER ->
          output.writeVarintField(fieldNumber, property.wireValue());
      case Property.DOUBLE_VALUE_FIELD_NUMBER ->
          output
              .writeByte((fieldNumber << 3) | WireFormat.WIRETYPE_FIXED64)
              .writeLong(property.wireValue());
      default -> property.bytesValue().writeField(output, fieldNumber);
    }
  }
}
