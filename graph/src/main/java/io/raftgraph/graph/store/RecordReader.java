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

  /** Whether a scan of {@link MergedListReader} has yet to consume {@link #record}. */
  boolean hasRecord;

  /** At least {@link ShortRanges#MAX_BYTES} of the array follow it. */
  int batchEnd;

  final boolean next() {
    int offset = record.end;
    // The unsigned comparison also covers an overflow, caused by a length that the batch cuts.
    if (offset >= batchEnd
        || Integer.compareUnsigned(Varints.skipDelimited(record.array, offset), batchEnd) > 0) {
      if (!loadBatch(batchEnd - offset)) {
        return false;
      }
      offset = record.end;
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
    batchEnd = 0;
    record.end = 0;
  }

  final void setBatch(byte[] array, int offset, int length) {
    record.array = array;
    record.end = offset;
    batchEnd = offset + length;
  }

  /**
   * Calls {@link #setBatch} with at least one whole record, or returns false at the end. The new
   * batch starts with the last {@code unreadBytes} of the current one.
   */
  abstract boolean loadBatch(int unreadBytes);
}
