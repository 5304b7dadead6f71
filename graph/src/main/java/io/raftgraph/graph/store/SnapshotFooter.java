package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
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
  /** A byte range of the snapshot. */
  record Extent(long offset, long length) {}

  static SnapshotFooter createEmpty() {
    return new SnapshotFooter(
        0, 0, 0, 0, 0, 0, new SymbolTable(), new SymbolTable(), new TreeMap<>());
  }

  static SnapshotFooter readFrom(SnapshotContent content) {
    SnapshotWindow window = new SnapshotWindow();
    long sizeOffset = content.sizeBytes - Integer.BYTES;
    int footerBytes = window.readInt(content, sizeOffset);
    int index = window.loadRange(content, sizeOffset - footerBytes, footerBytes);
    WireReader input = new WireReader(window.array(), index, footerBytes);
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
    content.checkRange(
        footer.tableOffset,
        (long) footer.slotCount
            * VertexTable.getSlotBytes(content.hasFixedWidthIndexes(), footer.tableOffset));
    while (input.hasRemaining()) {
      String name = input.readString();
      Extent extent = new Extent(input.readVarint(), input.readVarint());
      content.checkRange(extent.offset, extent.length);
      footer.sections.put(name, extent);
    }
    return footer;
  }

  Extent getSection(String name) {
    Extent extent = sections.get(name);
    if (extent == null) {
      throw new MalformedDataException("snapshot has no section named " + name);
    }
    return extent;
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
    output.writeInt(output.size() - start);
  }
}
