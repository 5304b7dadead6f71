package io.raftgraph.graph.store;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an encoded {@code PropertyMap} and its stored form. A stored property is a
 * symbol for its prefix (the name field and the value's tag) followed by the value's protobuf
 * bytes, or an inline symbol that holds the whole {@code Property} message. Values never enter the
 * dictionary, so erased data does not outlive its element.
 */
final class PropertyCodec {
  private static final int NAME_TAG = (Property.NAME_FIELD_NUMBER << 3) | 2;

  private final Slice message = new Slice();
  private final Slice prefix = new Slice();
  private final Slice storedName = new Slice();

  void compress(Slice properties, SymbolTable prefixes, WireWriter output) {
    byte[] array = properties.array();
    for (int offset = properties.offset(); offset < properties.end(); offset = message.end()) {
      int start = Varints.wrapDelimited(array, offset + 1, message).offset();
      int valueOffset = findValueOffset(message);
      int id =
          valueOffset < 0
              ? SymbolTable.ABSENT
              : prefixes.intern(prefix.wrap(array, start, valueOffset - start));
      SymbolTable.writeSymbol(id, message, output);
      if (id != SymbolTable.ABSENT) {
        output.writeRaw(array, valueOffset, message.end() - valueOffset);
      }
    }
  }

  /**
   * Writes the {@code stored} properties as the repeated field {@code fieldNumber}: all of them, or
   * only the one called {@code name}.
   */
  void expand(
      Slice stored,
      @Nullable Slice name,
      SymbolTable prefixes,
      int fieldNumber,
      WireWriter output) {
    byte[] array = stored.array();
    int offset = stored.offset();
    while (offset < stored.end()) {
      prefixes.resolveSymbol(array, offset, prefix);
      int valueOffset = SymbolTable.skipSymbol(array, offset);
      offset =
          SymbolTable.isInline(array, offset)
              ? valueOffset
              : skipValue(prefix.array()[prefix.end() - 1], array, valueOffset);
      Objects.checkFromToIndex(valueOffset, offset, stored.end());
      if (name == null || getName(prefix).equals(name)) {
        int valueBytes = offset - valueOffset;
        output.writeDelimitedTag(fieldNumber).writeVarint(prefix.length() + valueBytes);
        prefix.writeTo(output);
        output.writeRaw(array, valueOffset, valueBytes);
        if (name != null) {
          return;
        }
      }
    }
  }

  private Slice getName(Slice property) {
    return hasName(property)
        ? Varints.wrapDelimited(property.array(), property.offset() + 1, storedName)
        : storedName.wrap(property.array(), 0, 0);
  }

  private static boolean hasName(Slice property) {
    return !property.isEmpty() && property.array()[property.offset()] == NAME_TAG;
  }

  /** Returns the offset of the value, or -1 unless the message is one name and one value. */
  private static int findValueOffset(Slice property) {
    if (!hasName(property)) {
      return -1;
    }
    byte[] array = property.array();
    int tagOffset = Varints.skipDelimited(array, property.offset() + 1);
    boolean hasOneValue =
        tagOffset < property.end()
            && skipValue(array[tagOffset], array, tagOffset + 1) == property.end();
    return hasOneValue ? tagOffset + 1 : -1;
  }

  private static int skipValue(int tag, byte[] array, int offset) {
    return switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> Varints.skip(array, offset);
      case WireFormat.WIRETYPE_FIXED64 -> offset + Long.BYTES;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> Varints.skipDelimited(array, offset);
      default -> throw new MalformedDataException("tag " + tag + " is not a property value");
    };
  }
}
