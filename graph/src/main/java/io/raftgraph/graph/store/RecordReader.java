package io.raftgraph.graph.store;

import org.jspecify.annotations.Nullable;

/**
 * Reads one sorted sequence of records. It copies them to the heap in batches: one copy overlaps
 * the cache misses of many records, and no caller ever holds a pointer to memory that may be freed.
 */
abstract sealed class RecordReader permits DeltaRecordReader, SnapshotRecordReader {
  /** The current record. Its array is the batch buffer. */
  final EdgeRecord record = new EdgeRecord();

  /** The index of this reader's layer in its view; 0 is the newest. */
  int layer;

  private int batchBytes;

  final boolean next() {
    int offset = record.end;
    if (offset >= batchBytes || Varints.skipDelimited(record.array, offset) > batchBytes) {
      batchBytes = loadBatch(offset);
      record.end = 0;
      if (batchBytes == 0) {
        return false;
      }
      offset = 0;
    }
    record.moveTo(offset);
    return true;
  }

  /** Advances to the first record after {@code position}, or to the next one if it is null. */
  final boolean advancePast(@Nullable EdgeRecord position, SymbolTable labels) {
    while (next()) {
      if (position == null || record.compare(position, labels) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Searches the next {@code recordCount} records for the identity of {@code position}. */
  final boolean scanForIdentity(EdgeRecord position, int recordCount) {
    for (int index = 0; index < recordCount && next(); index++) {
      if (record.hasIdentityOf(position)) {
        return true;
      }
    }
    return false;
  }

  final void discardBatch() {
    batchBytes = 0;
    record.end = 0;
  }

  /** Returns the buffer for a batch of {@code byteCount} bytes. */
  final byte[] prepareBuffer(int byteCount) {
    if (record.array.length <= byteCount) {
      record.array = new byte[Math.max(byteCount + 1, 2 * record.array.length)];
    }
    // Terminates a length varint that the end of the batch cuts.
    record.array[byteCount] = 0;
    return record.array;
  }

  /**
   * Loads the batch that follows the first {@code consumedBytes} of the current one. Returns its
   * size, which covers at least one whole record, or 0 at the end.
   */
  abstract int loadBatch(int consumedBytes);
}
