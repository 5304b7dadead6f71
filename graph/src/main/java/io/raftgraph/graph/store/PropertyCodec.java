package io.raftgraph.graph.store;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an encoded {@code PropertyMap} and its stored form. A stored property is a
 * symbol for its prefix (the name field and the value's tag) followed by the value's protobuf
 * bytes, or an inline symbol that holds the whole {@code Property} message. Values never enter the
 * dictionary, so erased data does not outlive its element.
 */
final class PropertyCodec {
  private static final int NAME_TAG = (Property.NAME_FIELD_NUMBER << 3) | 2;

  /** A dictionary entry is the name's tag, its one-byte length, the name and the value's tag. */
  private static final int NAME_OFFSET = 2;

  private PropertyCodec() {}

  static void compress(Slice properties, SymbolTable prefixes, WireWriter output) {
    byte[] array = properties.array();
    int offset = properties.offset();
    while (offset < properties.end()) {
      int start = Varints.skip(array, offset + 1);
      offset = Varints.skipDelimited(array, offset + 1);
      int valueOffset = findValueOffset(array, start, offset);
      int id =
          valueOffset < 0 ? SymbolTable.ABSENT : prefixes.intern(array, start, valueOffset - start);
      if (id == SymbolTable.ABSENT) {
        SymbolTable.writeSymbol(id, new Slice().wrap(array, start, offset - start), output);
      } else {
        int target = output.writeVarint(2L * id).reserve(offset - valueOffset);
        ShortRanges.appendRange(array, valueOffset, offset - valueOffset, output.array(), target);
      }
    }
  }

  /**
   * Appends the stored properties from {@code offset} to {@code end} as a {@code PropertyMap}:
   * those that {@code nameFilter} accepts, or all if it is null.
   */
  static void expand(
      byte[] array,
      int offset,
      int end,
      SymbolTable prefixes,
      @Nullable Predicate<Slice> nameFilter,
      WireWriter output) {
    byte[] entries = prefixes.getEntryBytes();
    while (offset < end) {
      int valueOffset = SymbolTable.skipSymbol(array, offset);
      if (SymbolTable.isInline(array, offset)) {
        expandInline(prefixes.resolveSymbol(array, offset, new Slice()), nameFilter, output);
        offset = valueOffset;
        continue;
      }
      int id = Varints.readInt(array, offset) >>> 1;
      int entryOffset = prefixes.getEntryOffset(id);
      int entryEnd = prefixes.getEntryOffset(id + 1);
      offset = skipValue(entries[entryEnd - 1], array, valueOffset);
      int nameOffset = entryOffset + NAME_OFFSET;
      if (nameFilter != null
          && !nameFilter.test(new Slice().wrap(entries, nameOffset, entryEnd - 1 - nameOffset))) {
        continue;
      }
      int target =
          Varints.reserveField(
              output,
              PropertyMap.PROPERTIES_FIELD_NUMBER,
              entryEnd - entryOffset + offset - valueOffset);
      target =
          ShortRanges.appendRange(
              entries, entryOffset, entryEnd - entryOffset, output.array(), target);
      ShortRanges.appendRange(array, valueOffset, offset - valueOffset, output.array(), target);
    }
  }

  /**
   * Points {@code result} at the stored property called {@code name}, from {@code offset} to {@code
   * end}.
   */
  static boolean findProperty(
      byte[] array, int offset, int end, Slice name, SymbolTable prefixes, PropertyReader result) {
    byte[] entries = prefixes.getEntryBytes();
    while (offset < end) {
      int valueOffset = SymbolTable.skipSymbol(array, offset);
      if (SymbolTable.isInline(array, offset)) {
        if (result
            .moveToMessage(prefixes.resolveSymbol(array, offset, new Slice()))
            .name()
            .equals(name)) {
          return true;
        }
        offset = valueOffset;
        continue;
      }
      int id = Varints.readInt(array, offset) >>> 1;
      int nameOffset = prefixes.getEntryOffset(id) + NAME_OFFSET;
      int tagOffset = prefixes.getEntryOffset(id + 1) - 1;
      if (tagOffset - nameOffset == name.length()
          && ShortRanges.areEqual(
              entries, nameOffset, name.array(), name.offset(), name.length())) {
        result.readValue(entries[tagOffset], array, valueOffset);
        return true;
      }
      offset = skipValue(entries[tagOffset], array, valueOffset);
    }
    return false;
  }

  /**
   * Returns the offset of the stored property with the one-byte {@code symbol}, or {@code end} if
   * there is none before a longer symbol.
   */
  static int findSymbol(byte[] array, int offset, int end, int symbol, SymbolTable prefixes) {
    while (offset < end && array[offset] >= 0 && !SymbolTable.isInline(array, offset)) {
      if (array[offset] == symbol) {
        return offset;
      }
      int tag = prefixes.getEntryBytes()[prefixes.getEntryOffset(array[offset] / 2 + 1) - 1];
      offset = skipValue(tag, array, offset + 1);
    }
    return end;
  }

  /** Clears in {@code ids} the ids of the stored properties from {@code offset} to {@code end}. */
  static void clearUsedIds(byte[] array, int offset, int end, SymbolTable prefixes, BitSet ids) {
    while (offset < end) {
      int valueOffset = SymbolTable.skipSymbol(array, offset);
      if (SymbolTable.isInline(array, offset)) {
        offset = valueOffset;
      } else {
        int id = Varints.readInt(array, offset) >>> 1;
        ids.clear(id);
        offset =
            skipValue(
                prefixes.getEntryBytes()[prefixes.getEntryOffset(id + 1) - 1], array, valueOffset);
      }
    }
  }

  static int skipValue(int tag, byte[] array, int offset) {
    return switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> Varints.skip(array, offset);
      case WireFormat.WIRETYPE_FIXED64 -> offset + Long.BYTES;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> Varints.skipDelimited(array, offset);
      default -> throw new MalformedDataException("tag " + tag + " is not a property value");
    };
  }

  private static void expandInline(
      Slice property, @Nullable Predicate<Slice> nameFilter, WireWriter output) {
    if (nameFilter == null
        || nameFilter.test(new PropertyReader().moveToMessage(property).name())) {
      property.writeField(output, PropertyMap.PROPERTIES_FIELD_NUMBER);
    }
  }

  /**
   * Returns the offset of a {@code Property}'s value, or -1 unless it is one name and one value.
   */
  private static int findValueOffset(byte[] array, int start, int end) {
    if (start == end || array[start] != NAME_TAG) {
      return -1;
    }
    int tagOffset = Varints.skipDelimited(array, start + 1);
    return tagOffset < end && skipValue(array[tagOffset], array, tagOffset + 1) == end
        ? tagOffset + 1
        : -1;
  }
}
