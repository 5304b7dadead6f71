package io.raftgraph.graph.store;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * A reusable reader of the vertices and edge halves of a packed log entry:
 *
 * <pre>
 * element = vertex, edge?, image before?, image after?
 * vertex  = id of the bytes that precede the key's length, delimited key
 * edge    = id of the label, neighbor vertex, delimited edge key,
 *           zigzag differences of timestamp and version from the previous edge
 * image   = delimited stored properties
 * </pre>
 *
 * Ids and property symbols refer to the entry's own dictionary. Values have the layout of an {@link
 * EdgeRecord}, so a store copies them, and looks up each symbol only once per entry.
 */
public final class PackedElement {
  /** The roles of a dictionary entry. The same bytes can have several. */
  private static final int EDGE_LABEL = 0;

  private static final int NEIGHBOR_LABEL = 1;
  private static final int PROPERTY_PREFIX = 2;
  private static final int ROLE_COUNT = 3;

  public final Slice vertex = new Slice();
  public final Slice label = new Slice();
  public final Slice neighbor = new Slice();
  public final Slice key = new Slice();
  public long timestampMs;
  public long edgeVersion;

  private final Slice neighborLabel = new Slice();
  private final SymbolTable symbols = new SymbolTable();

  /** By id and role: the id in the store's dictionary plus 1, or 0 if none is known. */
  private int[] storeIds = new int[0];

  /**
   * By one-byte symbol of a property: the store's one-byte symbol, plus 256 times the value's tag;
   * or 0.
   */
  private final char[] shortSymbols = new char[1 << Byte.SIZE];

  private byte[] array = new byte[0];
  private int position;
  private int vertexId;
  private int labelId;
  private int neighborId;

  private int beforeOffset;
  private int afterOffset;

  /** Starts an entry, whose elements follow the dictionary in the array of {@code input}. */
  public void readDictionary(WireReader input) {
    symbols.replaceEntries(input);
    storeIds = new int[ROLE_COUNT * symbols.getEntryCount()];
    Arrays.fill(shortSymbols, 0, Byte.MAX_VALUE, (char) 0);
    array = input.array();
    vertexId = SymbolTable.ABSENT;
    neighborId = SymbolTable.ABSENT;
    timestampMs = 0;
    edgeVersion = 0;
  }

  /** Reads the element at {@code offset}, and returns the offset after it. */
  public int readElement(int offset, boolean isEdge, boolean hasBefore, boolean hasAfter) {
    position = offset;
    vertexId = readVertex(vertexId, vertex);
    if (isEdge) {
      readEdge();
    }
    beforeOffset = position;
    afterOffset = hasBefore ? Varints.skipDelimited(array, beforeOffset) : beforeOffset;
    return hasAfter ? Varints.skipDelimited(array, afterOffset) : afterOffset;
  }

  /** Appends the image before the change as a {@code PropertyMap}. */
  public WireWriter expandBefore(WireWriter output) {
    return expandImage(beforeOffset, output);
  }

  /** Appends the image after the change as a {@code PropertyMap}. */
  public WireWriter expandAfter(WireWriter output) {
    return expandImage(afterOffset, output);
  }

  /**
   * Returns {@code labels.intern(label)}. All calls for one entry must pass the tables of one
   * store.
   */
  int internLabel(SymbolTable labels) {
    int index = ROLE_COUNT * labelId + EDGE_LABEL;
    return storeIds[index] > 0 ? storeIds[index] - 1 : internSymbol(index, label, labels);
  }

  /** Appends the identity of an {@link EdgeRecord}. */
  void writeIdentity(SymbolTable labels, WireWriter output) {
    int index = ROLE_COUNT * neighborId + NEIGHBOR_LABEL;
    int storeId =
        storeIds[index] > 0
            ? storeIds[index] - 1
            : internSymbol(index, VertexIds.getLabel(neighbor, neighborLabel), labels);
    EdgeRecord.writeIdentity(storeId, neighborLabel, neighbor, key, output);
  }

  /** Appends what {@link PropertyCodec#compress} would for the image after the change. */
  void writeStoredProperties(SymbolTable prefixes, WireWriter output) {
    byte[] source = array;
    int end = Varints.skipDelimited(source, afterOffset);
    int offset = end - Varints.readInt(source, afterOffset);
    // While symbols keep their size, one copy suffices, in which they are replaced.
    int displacement = output.reserve(end - offset) - offset;
    byte[] target = output.array();
    ShortRanges.appendRange(source, offset, end - offset, target, offset + displacement);
    char[] replacements = shortSymbols;
    while (offset < end) {
      int replacement = replacements[source[offset] & 0xFF];
      if (replacement == 0) {
        output.truncate(offset + displacement);
        translateProperties(offset, end, prefixes, output);
        return;
      }
      target[offset + displacement] = (byte) replacement;
      offset = PropertyCodec.skipValue(replacement >>> Byte.SIZE, source, offset + 1);
    }
  }

  private void translateProperties(int offset, int end, SymbolTable prefixes, WireWriter output) {
    byte[] source = array;
    byte[] entries = symbols.getEntryBytes();
    while (offset < end) {
      int start = offset;
      int valueOffset = SymbolTable.skipSymbol(source, start);
      if (SymbolTable.isInline(source, start)) {
        offset = valueOffset;
        output.writeRaw(source, start, offset - start);
        continue;
      }
      int id = Varints.readInt(source, start) >>> 1;
      int tag = entries[symbols.getEntryOffset(id + 1) - 1];
      offset = PropertyCodec.skipValue(tag, source, valueOffset);
      int storeId = storeIds[ROLE_COUNT * id + PROPERTY_PREFIX] - 1;
      if (storeId == SymbolTable.ABSENT) {
        writeUnknownProperty(id, start, offset, prefixes, output);
      } else {
        writeAfterSymbol(storeId, valueOffset, offset, output);
        if (2 * Math.max(id, storeId) <= Byte.MAX_VALUE) {
          shortSymbols[2 * id] = (char) ((tag << Byte.SIZE) + 2 * storeId);
        }
      }
    }
  }

  private void writeUnknownProperty(
      int id, int start, int end, SymbolTable prefixes, WireWriter output) {
    int storeId =
        internSymbol(
            ROLE_COUNT * id + PROPERTY_PREFIX, symbols.getEntry(id, new Slice()), prefixes);
    int valueOffset = Varints.skip(array, start);
    if (storeId != SymbolTable.ABSENT) {
      writeAfterSymbol(storeId, valueOffset, end, output);
      return;
    }
    WireWriter property = new WireWriter();
    symbols.getEntry(id, new Slice()).writeTo(property);
    property.writeRaw(array, valueOffset, end - valueOffset);
    SymbolTable.writeSymbol(storeId, new Slice().wrap(property), output);
  }

  private int internSymbol(int index, Slice text, SymbolTable table) {
    int storeId = table.intern(text);
    storeIds[index] = storeId + 1;
    return storeId;
  }

  /** Appends the symbol of {@code storeId}, and the bytes from {@code start} to {@code end}. */
  private void writeAfterSymbol(int storeId, int start, int end, WireWriter output) {
    int symbol = 2 * storeId;
    int target = output.reserve((symbol > Byte.MAX_VALUE ? 2 : 1) + end - start);
    byte[] bytes = output.array();
    ShortRanges.appendRange(
        array, start, end - start, bytes, WireWriter.setVarint(bytes, target, symbol));
  }

  private void readEdge() {
    labelId = readInt();
    symbols.getEntry(labelId, label);
    neighborId = readVertex(neighborId, neighbor);
    int keyLength = readInt();
    key.wrap(array, position, keyLength);
    position += keyLength;
    timestampMs += readDifference();
    edgeVersion += readDifference();
  }

  /**
   * Assembles the id in the array of {@code result}, which nothing else uses, and returns the id of
   * its prefix.
   */
  private int readVertex(int previousPrefixId, Slice result) {
    int prefixId = readInt();
    int keyOffset = position;
    position = Varints.skipDelimited(array, keyOffset);
    int prefixOffset = symbols.getEntryOffset(prefixId);
    int prefixLength = symbols.getEntryOffset(prefixId + 1) - prefixOffset;
    int length = prefixLength + position - keyOffset;
    byte[] id = result.array();
    if (id.length < length + ShortRanges.MAX_BYTES) {
      id = Arrays.copyOf(id, 2 * length + ShortRanges.MAX_BYTES);
    }
    if (prefixId != previousPrefixId) {
      ShortRanges.appendRange(symbols.getEntryBytes(), prefixOffset, prefixLength, id, 0);
    }
    ShortRanges.appendRange(array, keyOffset, position - keyOffset, id, prefixLength);
    result.wrap(id, 0, length);
    return prefixId;
  }

  private int readInt() {
    int offset = position;
    int first = array[offset];
    position = first >= 0 ? offset + 1 : Varints.skip(array, offset);
    return first >= 0 ? first : Varints.readInt(array, offset);
  }

  private long readDifference() {
    long encoded = Varints.readLong(array, position);
    position = Varints.skip(array, position);
    return CodedInputStream.decodeZigZag64(encoded);
  }

  private WireWriter expandImage(int offset, WireWriter output) {
    PropertyCodec.expand(
        array,
        Varints.skip(array, offset),
        Varints.skipDelimited(array, offset),
        symbols,
        null,
        output);
    return output;
  }
}
