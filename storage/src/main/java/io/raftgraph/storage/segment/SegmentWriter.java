package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.file.Truncation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Modifies the files of a log. Every method blocks, and the caller serializes them.
 *
 * <p>A segment is synced before its successor is created, so only the last can have a torn tail.
 */
final class SegmentWriter {
  /** Older segments are rarely read, so their sparse index is rebuilt on demand. */
  static final int INDEXED_SEGMENT_COUNT = 16;

  private static final int MIN_UNCACHED_BYTES = 256 << 10;

  private final FileSystem fileSystem;
  private final String directory;
  private final long segmentSize;
  private final SegmentFiles files;
  private @Nullable StorageFile activeFile;
  private long unsyncedBytes;

  SegmentWriter(FileSystem fileSystem, String directory, long segmentSize, SegmentFiles files) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.segmentSize = segmentSize;
    this.files = files;
  }

  /**
   * Writes the records of {@code encoded}, which follow {@code start}, up to the end of one
   * segment. Consumes them, and returns the position after the last.
   */
  LogPosition write(LogPosition start, ByteBuffer encoded, boolean isUncached) {
    if (files.getSegments().isEmpty()
        || start.offset() >= getCutOffset(files.getSegments().getLast())) {
      startSegment(start);
    }
    Segment segment = files.getSegments().getLast();
    LogPosition end = indexRecords(segment, start, encoded);
    int length = (int) (end.offset() - start.offset());
    if (activeFile == null) {
      activeFile = fileSystem.open(segment.getPath(), FileSystem.OpenMode.WRITE);
    }
    ByteBuffer records = encoded.slice(encoded.position(), length);
    if (isUncached && length >= MIN_UNCACHED_BYTES) {
      activeFile.writeUncached(segment.toFileOffset(start), records);
      // Only the partial blocks at both ends stay in the page cache.
      unsyncedBytes += 2L * FileSystem.BLOCK_SIZE;
    } else {
      activeFile.write(segment.toFileOffset(start), records);
      unsyncedBytes += length;
    }
    encoded.position(encoded.position() + length);
    segment.setEnd(end);
    if (unsyncedBytes >= ChecksummedFileWriter.LIVE_SYNC_INTERVAL_BYTES) {
      sync();
    }
    return end;
  }

  /**
   * Adds the records of {@code encoded} that belong to {@code segment} to its index, and returns
   * their end.
   */
  private LogPosition indexRecords(Segment segment, LogPosition start, ByteBuffer encoded) {
    long endOffset = Math.min(getCutOffset(segment), start.offset() + encoded.remaining());
    for (long offset = start.offset(); ; ) {
      int recordOffset = encoded.position() + (int) (offset - start.offset());
      offset += SegmentRecord.getSize(encoded, recordOffset);
      segment.indexRecord(encoded, recordOffset, offset);
      if (offset >= endOffset) {
        return SegmentRecord.readPosition(encoded, recordOffset, offset);
      }
    }
  }

  /** A segment ends with the record that reaches a multiple of the segment size. */
  private long getCutOffset(Segment segment) {
    return (Math.floorDiv(segment.getStart().offset(), segmentSize) + 1) * segmentSize;
  }

  /** Seals the last segment and creates an empty one, which appears only with a valid header. */
  void startSegment(LogPosition start) {
    List<Segment> segments = new ArrayList<>(files.getSegments());
    if (activeFile != null) {
      // A write that failed on a full disk may have left a partial record.
      activeFile.truncate(segments.getLast().toFileOffset(start));
      activeFile.sync();
    }
    close();
    Segment segment = new Segment(directory, start);
    try (SegmentCopy copy = new SegmentCopy(fileSystem, directory, start)) {
      copy.commit(start);
    }
    // The new file has replaced that of an empty segment with the same start.
    if (!segments.isEmpty() && segments.getLast().getStart().equals(start)) {
      segments.removeLast();
    }
    segments.add(segment);
    files.setSegments(segments);
    if (segments.size() > INDEXED_SEGMENT_COUNT) {
      segments.get(segments.size() - INDEXED_SEGMENT_COUNT - 1).clearIndex();
    }
  }

  void sync() {
    if (activeFile != null && unsyncedBytes > 0) {
      activeFile.sync();
      unsyncedBytes = 0;
    }
  }

  void quarantineSegments() {
    List<Segment> segments = files.getSegments();
    close();
    files.setSegments(List.of());
    for (Segment segment : segments) {
      if (fileSystem.exists(segment.getPath())) {
        fileSystem.rename(segment.getPath(), segment.getPath() + SegmentRecovery.QUARANTINE_SUFFIX);
      }
    }
    if (!segments.isEmpty()) {
      fileSystem.syncDirectory(directory);
    }
  }

  /** Takes {@code segment} out of quarantine if it still precedes the first segment. */
  void restore(Segment segment) {
    List<Segment> segments = new ArrayList<>(files.getSegments());
    if (!segments.isEmpty() && segments.getFirst().getStart().equals(segment.getEnd())) {
      fileSystem.rename(segment.getPath() + SegmentRecovery.QUARANTINE_SUFFIX, segment.getPath());
      fileSystem.syncDirectory(directory);
      segments.addFirst(segment);
      files.setSegments(segments);
    }
  }

  /**
   * Deletes the first {@code count} segments, which must be sealed. A crash leaves no hole, so
   * recovery can take one for damage.
   */
  void deleteSegments(int count) {
    List<Segment> segments = files.getSegments();

    if (count > 0) {
      files.setSegments(segments.subList(count, segments.size()));
      segments
          .subList(0, count)
          .forEach(segment -> Truncation.deleteDurably(fileSystem, directory, segment.getPath()));
    }
  }

  /**
   * Replaces {@code first}, if it still is the first segment, by {@code copy}, which has its last
   * entries. A crash may leave both files if {@code allowsOverlap}, and otherwise {@code copy}
   * quarantined.
   */
  void replaceFirstSegment(Segment first, SegmentCopy copy, boolean allowsOverlap) {
    List<Segment> segments = new ArrayList<>(files.getSegments());
    if (segments.indexOf(first) == 0) {
      Segment segment = new Segment(directory, copy.getRange().start());
      segment.setEnd(first.getEnd());
      segments.set(0, segment);
      if (allowsOverlap) {
        copy.commit(segment.getStart());
        files.setSegments(segments);
        Truncation.deleteDurably(fileSystem, directory, first.getPath());
      } else {
        String quarantinedPath = segment.getPath() + SegmentRecovery.QUARANTINE_SUFFIX;
        copy.commit(segment.getStart(), quarantinedPath);
        files.replaceSegments(
            segments,
            () -> {
              Truncation.deleteDurably(fileSystem, directory, first.getPath());
              fileSystem.rename(quarantinedPath, segment.getPath());
            });
        fileSystem.syncDirectory(directory);
      }
    }
  }

  /** Adds {@code copy} before the first segment or in place of a sealed one, if it fits there. */
  boolean adopt(SegmentCopy copy) {
    List<Segment> segments = new ArrayList<>(files.getSegments());
    LogPosition start = copy.getRange().start();
    LogPosition end = copy.getRange().end();
    int successorIndex =
        Segment.findLastMatch(segments, segment -> segment.getStart().index() <= end.index());
    if (segments.isEmpty()
        || (successorIndex > 0
            && segments.get(successorIndex - 1).getStart().index() != start.index())) {
      return false;
    }
    LogPosition successorStart = segments.get(successorIndex).getStart();
    if (successorStart.index() != end.index()
        || successorStart.term() != end.term()
        || start.index() == end.index()) {
      return false;
    }
    long offset = successorStart.offset() - copy.getRange().getSizeBytes();
    Segment segment =
        new Segment(
            directory, new LogPosition(start.index(), start.term(), start.timeMs(), offset));
    segment.setEnd(successorStart);
    copy.commit(segment.getStart());
    if (successorIndex == 0) {
      segments.addFirst(segment);
    } else {
      segments.set(successorIndex - 1, segment);
    }
    files.setSegments(segments);
    return true;
  }

  void close() {
    if (activeFile != null) {
      activeFile.close();
      activeFile = null;
      unsyncedBytes = 0;
    }
  }
}
