package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The consecutive segment files of a log, and reads from them. Thread-safe; reads block. */
final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  private final FileSystem fileSystem;

  /** Immutable and ascending; replaced only by the {@link SegmentWriter}. */
  private volatile List<Segment> segments;

  SegmentFiles(FileSystem fileSystem, List<Segment> segments) {
    this.fileSystem = fileSystem;
    this.segments = List.copyOf(segments);
  }

  List<Segment> getSegments() {
    return segments;
  }

  void setSegments(List<Segment> segments) {
    this.segments = List.copyOf(segments);
  }

  /**
   * Sets {@code segments} after {@code changeFiles}, which may delete a file of the current ones.
   */
  synchronized void replaceSegments(List<Segment> segments, Runnable changeFiles) {
    changeFiles.run();
    setSegments(segments);
  }

  /**
   * Waits for {@link #replaceSegments}, so that a file that it deletes does not count as damaged.
   */
  private synchronized boolean containsSegment(Segment segment) {
    return segments.contains(segment);
  }

  /** Reads from one file; returns no bytes if no file holds {@code fromIndex}. */
  byte[] readRecords(long fromIndex, long toIndex, int maxBytes) {
    byte[] records =
        scan(
            position -> position.index() < fromIndex,
            cursor -> cursor.readEncodedRecords(fromIndex, toIndex, maxBytes));
    return records == null ? new byte[0] : records;
  }

  /** Like {@link #readRecords}, but decodes the entries. */
  List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    List<LogEntry> entries =
        scan(
            position -> position.index() < fromIndex,
            cursor -> cursor.readEntries(fromIndex, toIndex, maxBytes));
    return entries == null ? List.of() : entries;
  }

  /** See {@link SegmentLog#splitAfter}. Reads no file. */
  List<SegmentRange> splitAfter(LogPosition start, int targetBytes) {
    List<SegmentRange> ranges = new ArrayList<>();
    for (Segment segment : segments) {
      for (long offset = start.offset() + targetBytes;
          start.index() < segment.getEnd().index();
          offset += targetBytes) {
        long maxOffset = offset;
        LogPosition end =
            segment.getEnd().offset() <= maxOffset
                ? segment.getEnd()
                : segment.findIndexedPosition(position -> position.offset() <= maxOffset);
        if (end.index() > start.index()) {
          ranges.add(new SegmentRange(start, end));
          start = end;
        }
      }
    }
    return ranges;
  }

  /** Returns null if the segment of {@code range} was deleted meanwhile. */
  @Nullable EncodedRecords readRange(SegmentRange range, byte[] array) {
    List<Segment> current = segments;
    LogPosition start = range.start();
    Segment segment =
        current.get(
            Segment.findLastMatch(
                current, candidate -> candidate.getStart().index() <= start.index()));
    return read(
        segment,
        file -> {
          ByteBuffer content = ByteBuffer.wrap(array, 0, (int) range.getSizeBytes());
          file.read(segment.toFileOffset(start), content);
          return EncodedRecords.verify(segment.getPath(), content, start.index() + 1);
        });
  }

  /** Returns the last written position that satisfies {@code isAtOrBefore}, if any does. */
  @Nullable LogPosition findPosition(Predicate<LogPosition> isAtOrBefore) {
    return scan(
        isAtOrBefore,
        cursor -> {
          LogPosition position = cursor.getPosition();
          while (cursor.nextRecord() && isAtOrBefore.test(cursor.getPosition())) {
            position = cursor.getPosition();
          }
          return position;
        });
  }

  /** Reads the whole file of {@code segment}, and marks the segment if it is corrupt. */
  void verify(Segment segment) {
    try {
      read(
          segment,
          file -> {
            LogPosition.decode(segment.getPath(), file.readBuffer(0, LogPosition.ENCODED_SIZE));
            createCursor(segment, file, segment.getStart()).advanceToEnd();
            return segment;
          });
    } catch (CorruptFileException e) {
      LOG.warn("Scrub found a {}", e.getMessage());
    }
  }

  private <T> @Nullable T scan(
      Predicate<LogPosition> isAtOrBefore, Function<SegmentCursor, T> action) {
    List<Segment> current = segments;
    if (current.isEmpty() || !isAtOrBefore.test(current.getFirst().getStart())) {
      return null;
    }
    Segment segment =
        current.get(
            Segment.findLastMatch(current, candidate -> isAtOrBefore.test(candidate.getStart())));
    return read(
        segment,
        file ->
            action.apply(createCursor(segment, file, segment.findIndexedPosition(isAtOrBefore))));
  }

  private static SegmentCursor createCursor(
      Segment segment, StorageFile file, LogPosition position) {
    return new SegmentCursor(segment, file, position, segment.toFileOffset(segment.getEnd()));
  }

  /** Returns null if the segment was deleted meanwhile. */
  private <T> @Nullable T read(Segment segment, Function<StorageFile, T> action) {
    try (StorageFile file = fileSystem.open(segment.getPath(), FileSystem.OpenMode.READ)) {
      return action.apply(file);
    } catch (CorruptFileException | UncheckedIOException e) {
      if (!containsSegment(segment)) {
        return null;
      }
      segment.markCorrupt();
      throw e instanceof CorruptFileException
          ? e
          : new CorruptFileException(segment.getPath(), e.toString());
    }
  }
}
