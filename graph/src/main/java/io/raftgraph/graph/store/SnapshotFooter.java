package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The end of a snapshot, which locates everything else.
 *
 * @param tableOffset the offset of the vertex table, which is also the size of the vertex data
 * @param homeSlotCount the number of table slots that hashes map to
 * @param slotCount the number of table slots, overflow included
 */
record SnapshotFooter(
    long tableOffset,
    int homeSlotCount,
    int slotCount,
    long vertexCount,
    long outEdgeCount,
    long inEdgeCount,
    SymbolTable labels,
    SymbolTable propertyPrefixes,
    SortedMap<String, Extent> sections) {
  private static final int MAGIC = 0x4E534752;
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;

  /** A byte range of the snapshot. */
  record Extent(long offset, long length) {}

  static SnapshotFooter createEmpty() {
    return new SnapshotFooter(
        0, 0, 0, 0, 0, 0, new SymbolTable(), new SymbolTable(), new TreeMap<>());
  }

  static SnapshotFooter readFrom(MemorySegment content) {
    long trailerOffset = content.byteSize() - TRAILER_BYTES;
    WireReader trailer = readRange(content, trailerOffset, TRAILER_BYTES);
    int footerBytes = trailer.readInt();
    int formatVersion = trailer.readInt();
    if (trailer.readInt() != MAGIC) {
      throw new MalformedDataException("the snapshot does not end with its magic number");
    }
    if (formatVersion != Snapshot.FORMAT_VERSION) {
      throw new MalformedDataException(
          "snapshot format "
              + formatVersion
              + " is not supported; expected "
              + Snapshot.FORMAT_VERSION);
    }
    WireReader input = readRange(content, trailerOffset - footerBytes, footerBytes);
    SnapshotFooter footer =
        new SnapshotFooter(
            input.readVarint(),
            input.readVarint32(),
            input.readVarint32(),
            input.readVarint(),
            input.readVarint(),
            input.readVarint(),
            SymbolTable.readFrom(input),
            SymbolTable.readFrom(input),
            new TreeMap<>());
    checkRange(content, footer.tableOffset, (long) footer.slotCount * VertexTable.SLOT_BYTES);
    while (input.hasRemaining()) {
      String name = input.readString();
      Extent extent = new Extent(input.readVarint(), input.readVarint());
      checkRange(content, extent.offset, extent.length);
      footer.sections.put(name, extent);
    }
    return footer;
  }

  static void checkRange(MemorySegment content, long offset, long length) {
    if (offset < 0 || length < 0 || length > content.byteSize() - offset) {
      throw new MalformedDataException(
          "%d bytes at offset %d are outside the snapshot of %d bytes"
              .formatted(length, offset, content.byteSize()));
    }
  }

  void writeTo(WireWriter output) {
    int start = output.size();
    output.writeVarint(tableOffset).writeVarint(homeSlotCount).writeVarint(slotCount);
    output.writeVarint(vertexCount).writeVarint(outEdgeCount).writeVarint(inEdgeCount);
    labels.writeTo(output);
    propertyPrefixes.writeTo(output);
    sections.forEach(
        (name, extent) ->
            output.writeString(name).writeVarint(extent.offset).writeVarint(extent.length));
    output.writeInt(output.size() - start).writeInt(Snapshot.FORMAT_VERSION).writeInt(MAGIC);
  }

  private static WireReader readRange(MemorySegment content, long offset, int length) {
    checkRange(content, offset, length);
    return new WireReader(content.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE));
  }
}
