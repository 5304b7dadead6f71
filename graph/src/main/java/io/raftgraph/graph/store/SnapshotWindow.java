package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.SnapshotContent.UNIT_BYTES;

import java.util.zip.CRC32C;

/** A reusable, verified heap copy of a range of a snapshot. Not thread-safe. */
final class SnapshotWindow {
  /** Follows the range, for word accesses. The array ends with zeros, which end a cut varint. */
  private static final int PADDING_BYTES = ShortRanges.MAX_BYTES;

  private final CRC32C checksum = new CRC32C();
  private byte[] array = new byte[0];
  private SnapshotContent content = SnapshotContent.EMPTY;
  private long start;
  private long end;

  /** Returns the copy, which the next {@link #loadRange} may overwrite or replace. */
  byte[] array() {
    return array;
  }

  /** Ensures that {@link #array} holds the range, and returns the index of its first byte. */
  @SuppressWarnings("ReferenceEquality")
  int loadRange(SnapshotContent source, long offset, int length) {
    if (source != content || offset < start || length < 0 || length > end - offset) {
      readRange(source, offset, length);
    }
    return (int) (offset - start);
  }

  int readInt(SnapshotContent source, long offset) {
    int index = loadRange(source, offset, Integer.BYTES);
    return ShortRanges.getInt(array, index);
  }

  long readLong(SnapshotContent source, long offset) {
    int index = loadRange(source, offset, Long.BYTES);
    return ShortRanges.getLong(array, index);
  }

  private void readRange(SnapshotContent source, long offset, int length) {
    source.checkRange(offset, length);
    content = source;
    start = offset & -UNIT_BYTES;
    // The window stays empty if the verification fails.
    end = start;
    long unitsEnd = (offset + length + UNIT_BYTES - 1) & -UNIT_BYTES;
    int capacity = Math.toIntExact(unitsEnd - start + PADDING_BYTES);
    if (array.length < capacity) {
      array = new byte[Math.max(capacity, 2 * array.length)];
    }
    if (length > 0) {
      long verifiedEnd = Math.min(unitsEnd, source.sizeBytes);
      source.readUnits(start, verifiedEnd, array, checksum);
      end = verifiedEnd;
    }
  }
}
