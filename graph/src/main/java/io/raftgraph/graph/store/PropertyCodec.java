package io.raftgraph.graph.store;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;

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

  /** Writes the {@code stored} properties as the repeated field {@code fieldNumber}. */
  void expand(Slice stored, SymbolTable prefixes, int fieldNumber, WireWriter output) {
    byte[] array = stored.array();
    int offset = stored.offset();
    int end = stored.end();
    while (offset < end) {
      int valueOffset = SymbolTable.skipSymbol(array, offset);
      if (SymbolTable.isInline(array, offset)) {
        prefixes.resolveSymbol(array, offset, message).writeField(output, fieldNumber);
        offset = valueOffset;
        continue;
      }
      Slice entry = prefixes.getEntry(Varints.readInt(array, offset) >>> 1);
      offset = skipValue(getValueTag(entry), array, valueOffset);
      int valueBytes = offset - Objects.checkFromToIndex(valueOffset, offset, array.length);
      int target = Varints.reserveField(output, fieldNumber, entry.length() + valueBytes);
      target = ShortRanges.appendRange(entry.array(), 0, entry.length(), output.array(), target);
      ShortRanges.appendRange(array, valueOffset, valueBytes, output.array(), target);
    }
  }

  /** Points {@code result} at the property of {@code stored} that is called {@code name}. */
  boolean findProperty(Slice stored, Slice name, SymbolTable prefixes, PropertyReader result) {
    byte[] array = stored.array();
    int offset = stored.offset();
    int end = stored.end();
    while (offset < end) {
      int valueOffset = SymbolTable.skipSymbol(array, offset);
      if (SymbolTable.isInline(array, offset)) {
        result.moveToMessage(prefixes.resolveSymbol(array, offset, message));
        if (result.name().equals(name)) {
          return true;
        }
        offset = valueOffset;
        continue;
      }
      // An entry is the name's tag, its one-byte length, the name and the value's tag.
      Slice entry = prefixes.getEntry(Varints.readInt(array, offset) >>> 1);
      offset = skipValue(getValueTag(entry), array, valueOffset);
      Objects.checkFromToIndex(valueOffset, offset, end);
      if (entry.length() == name.length() + 3
          && ShortRanges.areEqual(entry.array(), 2, name.array(), name.offset(), name.length())) {
        result.moveToValue(
            prefix.wrap(entry.array(), 2, name.length()),
            getValueTag(entry),
            message.wrap(array, valueOffset, offset - valueOffset));
        return true;
      }
    }
    return false;
  }

  private static int getValueTag(Slice entry) {
    return entry.array()[entry.end() - 1];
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

  static int skipValue(int tag, byte[] array, int offset) {
    return switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> Varints.skip(array, offset);
      case WireFormat.WIRETYPE_FIXED64 -> offset + Long.BYTES;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> Varints.skipDelimited(array, offset);
      default -> throw new MalformedDataException("tag " + tag + " is not a property value");
    };
  }
}
