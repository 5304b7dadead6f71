package io.raftgraph.index.record;

import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.UnsafeApi;

/**
 * What a vertex's record tells of the edges that one of its lists omits because of {@code newest}.
 * The list has every edge that is newer than {@link #getMaxTimestampMs}, and no older one.
 * Reusable.
 *
 * <pre>
 * section = (id of the list's section:u8 count:i64 maxTimestamp:i64)*, each with a count above 0
 * </pre>
 */
public final class OmittedEdges {
  private static final int COUNT_OFFSET = 1;
  private static final int TIMESTAMP_OFFSET = COUNT_OFFSET + Long.BYTES;
  private static final int ENTRY_BYTES = TIMESTAMP_OFFSET + Long.BYTES;

  private long count;
  private long maxTimestampMs;

  /** Reads the entry of a list from {@code record}, which may be NULL. */
  public void readEntry(long record, int listSectionId) {
    count = 0;
    int index = VertexRecords.searchSection(record, VertexRecords.OMISSIONS_SECTION);
    if (index < 0) {
      return;
    }
    long start = VertexRecords.getSectionAddress(record, index);
    long end = start + VertexRecords.getSectionLength(record, index);
    for (long entry = start; entry < end; entry += ENTRY_BYTES) {
      if (Byte.toUnsignedInt(UnsafeApi.getByte(entry)) == listSectionId) {
        count = UnsafeApi.getLong(entry + COUNT_OFFSET);
        maxTimestampMs = UnsafeApi.getLong(entry + TIMESTAMP_OFFSET);
      }
    }
  }

  /** Appends the section of {@code record}, with this as the entry of a list. */
  public void writeSection(long record, int listSectionId, WireWriter output) {
    int index = VertexRecords.searchSection(record, VertexRecords.OMISSIONS_SECTION);
    long start = index < 0 ? 0 : VertexRecords.getSectionAddress(record, index);
    long end = index < 0 ? 0 : start + VertexRecords.getSectionLength(record, index);
    for (long entry = start; entry < end; entry += ENTRY_BYTES) {
      if (Byte.toUnsignedInt(UnsafeApi.getByte(entry)) != listSectionId) {
        NativeBytes.appendRange(entry, ENTRY_BYTES, output);
      }
    }
    if (count > 0) {
      output.writeByte(listSectionId).writeLong(count).writeLong(maxTimestampMs);
    }
  }

  public long getCount() {
    return count;
  }

  /** Returns a bound on the timestamps, which is defined only if the count is above 0. */
  public long getMaxTimestampMs() {
    return maxTimestampMs;
  }

  /** Returns whether an omitted edge may be at or after {@code timestampMs}. */
  public boolean reaches(long timestampMs) {
    return count > 0 && maxTimestampMs >= timestampMs;
  }

  public void clear() {
    count = 0;
  }

  /** Adds {@code addedCount} edges, none of which is after {@code timestampMs}. */
  public void addEdges(long addedCount, long timestampMs) {
    maxTimestampMs = reaches(timestampMs) ? maxTimestampMs : timestampMs;
    count += addedCount;
  }

  public void removeEdge() {
    count--;
  }
}
