package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;

/** Writes a {@link VertexHeader} after the lists of each vertex of a new snapshot. */
final class VertexHeaderWriter {
  private final SnapshotOutput output;
  private final VertexTableWriter table;
  private final WireWriter entries = new WireWriter();
  private long startOffset;

  VertexHeaderWriter(SnapshotOutput output, VertexTableWriter table) {
    this.output = output;
    this.table = table;
  }

  /** Precedes the first list of a vertex. */
  void beginVertex() {
    startOffset = output.getPosition();
    entries.clear();
  }

  void addList(Slice listKey, int recordCount, long recordBytes) {
    if (recordCount > 0) {
      listKey.writeDelimited(entries);
      entries.writeVarint(recordCount).writeVarint(recordBytes);
    }
  }

  /** Writes nothing for a vertex that has neither a row nor an edge. */
  void endVertex(Slice id, int hash, long version, Slice storedProperties) throws IOException {
    if (version == 0 && entries.size() == 0) {
      return;
    }
    long headerOffset = output.getPosition();
    table.addVertex(hash, headerOffset);
    WireWriter buffer = output.buffer;
    int bodyOffset = buffer.beginDelimited();
    id.writeDelimited(buffer);
    buffer.writeVarint(version).writeVarint(storedProperties.length());
    buffer.writeVarint(headerOffset - startOffset).writeRaw(entries.array(), 0, entries.size());
    buffer.endDelimited(bodyOffset);
    storedProperties.writeTo(buffer);
    output.flushIfFull();
  }
}
