package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The end of a log that is only in memory: copied chunks, followed by single records. Not
 * thread-safe.
 */
final class UnwrittenRecords {
  private record Chunk(EncodedRecords records, LogPosition end) {}

  /** The first may be written in part. */
  private final List<Chunk> chunks = new ArrayList<>();

  private final List<SegmentRecord> records = new ArrayList<>();
  private LogPosition start;
  private LogPosition end;

  UnwrittenRecords(LogPosition start) {
    this.start = start;
    this.end = start;
  }

  LogPosition getStart() {
    return start;
  }

  LogPosition getEnd() {
    return end;
  }

  long getSizeBytes() {
    return end.offset() - start.offset();
  }

  UnwrittenRecords copy() {
    UnwrittenRecords copy = new UnwrittenRecords(start);
    copy.chunks.addAll(chunks);
    copy.records.addAll(records);
    copy.end = end;
    return copy;
  }

  void addRecord(SegmentRecord record) {
    records.add(record);
    end = end.advancePast(record);
  }

  void addChunk(EncodedRecords chunk) {
    if (!records.isEmpty()) {
      chunks.add(new Chunk(EncodedRecords.encode(records), end));
      records.clear();
    }
    end = chunk.getEnd(end);
    chunks.add(new Chunk(chunk, end));
  }

  void removeThrough(LogPosition position) {
    start = position;
    chunks.removeIf(chunk -> chunk.end().index() <= position.index());
    records.subList(0, (int) Math.max(0, position.index() - getIndexBeforeRecords())).clear();
  }

  /**
   * Returns about {@code targetBytes} of the first records, in the scratch buffer of this thread.
   */
  ByteBuffer encodePrefix(int targetBytes) {
    return chunks.isEmpty() ? encodeRecords(targetBytes) : joinChunks(targetBytes);
  }

  /**
   * Returns the records from {@code fromIndex} through {@code toIndex}, at most one past {@code
   * maxBytes}.
   */
  List<SegmentRecord> readRecords(long fromIndex, long toIndex, int maxBytes) {
    List<SegmentRecord> result = new ArrayList<>();
    long size = 0;
    Iterator<SegmentRecord> iterator = iterateFrom(fromIndex);
    while (size < maxBytes && fromIndex + result.size() <= toIndex && iterator.hasNext()) {
      result.add(iterator.next());
      size += result.getLast().getEncodedSize();
    }
    return result;
  }

  /** Returns the last position that satisfies {@code isAtOrBefore}, which holds for the start. */
  LogPosition findPosition(Predicate<LogPosition> isAtOrBefore) {
    LogPosition position = start;
    for (Chunk chunk : chunks) {
      position = isAtOrBefore.test(chunk.end()) ? chunk.end() : position;
    }
    for (Iterator<SegmentRecord> iterator = iterateFrom(position.index() + 1);
        iterator.hasNext(); ) {
      LogPosition next = position.advancePast(iterator.next());
      if (!isAtOrBefore.test(next)) {
        break;
      }
      position = next;
    }
    return position;
  }

  private long getIndexBeforeRecords() {
    return end.index() - records.size();
  }

  /** Stops at the end of the chunk that holds {@code fromIndex}, if one does. */
  private Iterator<SegmentRecord> iterateFrom(long fromIndex) {
    for (Chunk chunk : chunks) {
      if (fromIndex <= chunk.end().index()) {
        List<SegmentRecord> decoded = new ArrayList<>();
        for (EncodedRecords.Cursor cursor = chunk.records().openCursor(0); cursor.nextRecord(); ) {
          if (cursor.getIndex() >= fromIndex) {
            decoded.add(cursor.decodeRecord());
          }
        }
        return decoded.iterator();
      }
    }
    return records.listIterator(
        (int) Math.min(records.size(), fromIndex - 1 - getIndexBeforeRecords()));
  }

  private ByteBuffer encodeRecords(int targetBytes) {
    List<SegmentRecord> prefix = readRecords(start.index() + 1, end.index(), targetBytes);
    return SegmentRecord.encodeAll(
        prefix, Buffers.getScratchBuffer(SegmentRecord.sumEncodedSizes(prefix)));
  }

  private ByteBuffer joinChunks(int targetBytes) {
    int lastChunk =
        Segment.findLastMatch(
            chunks, chunk -> chunk.end().offset() - start.offset() <= targetBytes);
    ByteBuffer buffer =
        Buffers.getScratchBuffer((int) (chunks.get(lastChunk).end().offset() - start.offset()));
    for (Chunk chunk : chunks.subList(0, lastChunk + 1)) {
      int size = chunk.records().getSizeBytes();
      int length = (int) Math.min(size, chunk.end().offset() - start.offset());
      buffer.put(chunk.records().getBytes(), size - length, length);
    }
    return buffer.flip();
  }
}
