package io.raftgraph.engine.query;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;

/** Reuses the small buffers of one loop's reads, most recently used first to keep them in cache. */
final class BufferPool {
  private static final int MAX_POOLED_COUNT = 1024;
  private static final int MAX_POOLED_BYTES = 16 << 10;

  private final ArrayDeque<WireWriter> writers = new ArrayDeque<>();
  private final ArrayDeque<SliceTable> tables = new ArrayDeque<>();

  WireWriter acquireWriter() {
    return writers.isEmpty() ? new WireWriter() : writers.removeLast().clear();
  }

  SliceTable acquireTable() {
    return tables.isEmpty() ? new SliceTable() : tables.removeLast().clear();
  }

  void releaseWriter(WireWriter writer) {
    if (writers.size() < MAX_POOLED_COUNT && writer.array().length <= MAX_POOLED_BYTES) {
      writers.add(writer);
    }
  }

  void releaseTable(SliceTable table) {
    if (tables.size() < MAX_POOLED_COUNT && table.getMemoryBytes() <= MAX_POOLED_BYTES) {
      tables.add(table);
    }
  }
}
