package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed entries of one shard: segment files, followed by a buffer of unwritten entries.
 *
 * <p>Thread-safe. {@link #append} and the getters never block; every other method does file I/O and
 * belongs on a background thread. Reads verify checksums and throw {@link CorruptFileException}.
 */
public final class SegmentLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
  private static final int MAX_WRITE_BUFFER_BYTES = 256 << 10;

  /**
   * What all logs of a node share.
   *
   * @param failureHandler stops the node after a write or sync failure other than a full disk
   */
  public record Environment(
      FileSystem fileSystem,
      long segmentSize,
      Executor executor,
      Consumer<RuntimeException> failureHandler) {}

  private final Environment environment;
  private final String directory;
  private final SegmentFiles files;

  /** Its monitor serializes file modifications, and is taken before the monitor of this log. */
  private final SegmentWriter writer;

  private boolean stopped;
  private boolean deleted;

  /** This and the next field are guarded by this log. */
  private UnwrittenRecords unwritten;

  private boolean flushScheduled;
  private volatile boolean isCopying;
  private final AtomicBoolean hasFailedFlush = new AtomicBoolean();

  /** Creates an empty log; its directory is created with the first file. */
  public SegmentLog(Environment environment, String directory) {
    this(environment, directory, List.of());
  }

  SegmentLog(Environment environment, String directory, List<Segment> segments) {
    this.environment = environment;
    this.directory = directory;
    this.files = new SegmentFiles(environment.fileSystem(), segments);
    this.writer =
        new SegmentWriter(environment.fileSystem(), directory, environment.segmentSize(), files);
    this.unwritten =
        new UnwrittenRecords(segments.isEmpty() ? LogPosition.START : segments.getLast().getEnd());
  }

  /** Returns the position before the first entry. */
  public synchronized LogPosition getStart() {
    List<Segment> segments = files.getSegments();
    return segments.isEmpty() ? unwritten.getStart() : segments.getFirst().getStart();
  }

  /** Returns the position after the last entry. */
  public synchronized LogPosition getEnd() {
    return unwritten.getEnd();
  }

  /** Returns the first index held, which is the last index plus one if the log is empty. */
  public long getFirstIndex() {
    return getStart().index() + 1;
  }

  public long getLastIndex() {
    return getEnd().index();
  }

  /** Returns the size of the appended entries that are only in memory. */
  public synchronized long getUnwrittenBytes() {
    return unwritten.getSizeBytes();
  }

  /** Returns the index before the entries that are only in memory. */
  public synchronized long getWrittenIndex() {
    return unwritten.getStart().index();
  }

  public List<SegmentRange> getSegmentRanges() {
    return files.getSegments().stream().map(Segment::getRange).toList();
  }

  /** Returns the file of one of {@link #getSegmentRanges}. */
  public String getPath(SegmentRange segment) {
    return Segment.formatPath(directory, segment.start().index() + 1);
  }

  /** Returns the segments in which a read found damage. {@link #adopt} replaces them. */
  public List<SegmentRange> getCorruptRanges() {
    return files.getSegments().stream().filter(Segment::isCorrupt).map(Segment::getRange).toList();
  }

  /** Appends the next entry. A {@code timeMs} below that of the previous entry is raised to it. */
  public void append(LogEntry entry, long timeMs) {
    synchronized (this) {
      checkNextIndex(entry.index());
      unwritten.addRecord(new SegmentRecord(entry, Math.max(timeMs, unwritten.getEnd().timeMs())));
    }
    scheduleFlushIfDue();
  }

  /**
   * Appends the next entries as another replica stores them. Uses their array until {@link
   * #getWrittenIndex} reaches the last.
   */
  public void appendRecords(EncodedRecords records) {
    synchronized (this) {
      checkNextIndex(records.getFirstIndex());
      unwritten.addChunk(records);
    }
    scheduleFlushIfDue();
  }

  private void checkNextIndex(long index) {
    if (index != unwritten.getEnd().index() + 1) {
      throw new IllegalArgumentException(
          "entry " + index + " does not follow " + unwritten.getEnd().index() + " in " + directory);
    }
  }

  /** Starts to write the buffered entries in the background. Does not block. */
  public void requestFlush() {
    scheduleFlush(1);
  }

  private void scheduleFlushIfDue() {
    scheduleFlush(
        Math.min(
            isCopying ? ChecksummedFileWriter.SYNC_INTERVAL_BYTES : MAX_WRITE_BUFFER_BYTES,
            environment.segmentSize() / 2));
  }

  private void scheduleFlush(long minBytes) {
    if (claimFlush(minBytes)) {
      environment.executor().execute(this::flushInBackground);
    }
  }

  private synchronized boolean claimFlush(long minBytes) {
    if (flushScheduled || unwritten.getSizeBytes() < minBytes) {
      return false;
    }
    flushScheduled = true;
    return true;
  }

  /**
   * Sets whether a repair appends. Its entries are written in larger units and bypass the page
   * cache.
   */
  public void setCopying(boolean isCopying) {
    this.isCopying = isCopying;
  }

  private void flushInBackground() {
    try {
      modifyFiles(this::writeBufferedRecords);
    } catch (UncheckedIOException e) {
      // The WAL keeps the entries until they are synced.
      LOG.warn("Cannot write to {}: {}", directory, e.getMessage());
      hasFailedFlush.set(e instanceof StorageFullException);
    }
  }

  /** Repeats the background write that found the disk full, if any. Does not block. */
  public void retryFailedFlush() {
    if (hasFailedFlush.getAndSet(false)) {
      environment.executor().execute(this::flushInBackground);
    }
  }

  private void writeBufferedRecords() {
    UnwrittenRecords remaining = copyUnwrittenRecords();
    while (remaining.getSizeBytes() > 0) {
      ByteBuffer encoded = remaining.encodePrefix(ChecksummedFileWriter.SYNC_INTERVAL_BYTES);
      while (encoded.hasRemaining()) {
        remaining.removeThrough(writer.write(remaining.getStart(), encoded, isCopying));
        synchronized (this) {
          unwritten.removeThrough(remaining.getStart());
        }
      }
    }
    // Entries that arrived meanwhile may be the last, because appends wait for a large backlog.
    synchronized (this) {
      flushScheduled = false;
    }
    scheduleFlushIfDue();
  }

  private synchronized UnwrittenRecords copyUnwrittenRecords() {
    return unwritten.copy();
  }

  /** Makes all appended entries durable, or throws {@link StorageFullException}. */
  public void sync() {
    modifyFiles(
        () -> {
          writeBufferedRecords();
          if (files.getSegments().isEmpty() && getStart().index() > 0) {
            // The header keeps the offset of a log that was reset.
            writer.startSegment(getStart());
          }
          writer.sync();
        });
  }

  /** Like {@link #sync}, but does nothing after {@link #deleteDirectory}. */
  public void syncUnlessDeleted() {
    synchronized (writer) {
      if (!deleted) {
        sync();
      }
    }
  }

  /** Closes the log and deletes its directory with all files in it. */
  public void deleteDirectory() {
    synchronized (writer) {
      deleted = true;
      close();
      environment.fileSystem().deleteRecursively(directory);
    }
  }

  /** Ends the last segment early unless it is empty, so that it can be deleted or replaced. */
  public void sealActiveSegment() {
    modifyFiles(
        () -> {
          writeBufferedRecords();
          List<Segment> segments = files.getSegments();
          if (!segments.isEmpty()
              && (segments.getLast().getRange().getSizeBytes() > 0
                  || segments.getLast().isCorrupt())) {
            writer.startSegment(segments.getLast().getEnd());
          }
        });
  }

  /**
   * Returns consecutive entries from {@code fromIndex}: at least one, unless the log does not hold
   * that index, and at most one past {@code maxBytes}. May stop early at the end of a segment.
   */
  public List<LogEntry> readEntries(long fromIndex, int maxBytes) {
    return readEntries(fromIndex, Long.MAX_VALUE, maxBytes);
  }

  /** Like {@link #readEntries(long, int)}, but stops after {@code toIndex}. */
  public List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    List<SegmentRecord> records = getUnwrittenRecords(fromIndex, toIndex, maxBytes);
    return records == null
        ? files.readEntries(fromIndex, toIndex, maxBytes)
        : records.stream().map(SegmentRecord::entry).toList();
  }

  /** Like {@link #readEntries}, but stops after {@code toIndex} and returns the stored bytes. */
  public byte[] readRecords(long fromIndex, long toIndex, int maxBytes) {
    List<SegmentRecord> records = getUnwrittenRecords(fromIndex, toIndex, maxBytes);
    return records == null
        ? files.readRecords(fromIndex, toIndex, maxBytes)
        : SegmentRecord.encodeAll(records);
  }

  /** Returns null if {@code fromIndex} precedes the unwritten records. */
  private synchronized @Nullable List<SegmentRecord> getUnwrittenRecords(
      long fromIndex, long toIndex, int maxBytes) {
    return fromIndex <= unwritten.getStart().index()
        ? null
        : unwritten.readRecords(fromIndex, toIndex, maxBytes);
  }

  /**
   * Splits the written entries after {@code index} into ranges of about {@code targetBytes}, each
   * within one segment.
   */
  public List<SegmentRange> splitAfter(long index, int targetBytes) {
    LogPosition start = findPosition(position -> position.index() <= index);
    if (start == null || start.index() != index) {
      throw new CorruptFileException(directory, "entry " + (index + 1) + " is missing");
    }
    return files.splitAfter(start, targetBytes);
  }

  /** Reads one result of {@link #splitAfter} into {@code array}. */
  public EncodedRecords readRange(SegmentRange range, byte[] array) {
    EncodedRecords records = files.readRange(range, array);
    if (records == null) {
      throw new CorruptFileException(directory, "entry " + range.end().index() + " is missing");
    }
    return records;
  }

  /**
   * Returns the last position that satisfies {@code isAtOrBefore}, or null if none does. The
   * predicate, such as a bound on index, time or offset, must hold for a prefix of the log.
   */
  public @Nullable LogPosition findPosition(Predicate<LogPosition> isAtOrBefore) {
    synchronized (this) {
      if (isAtOrBefore.test(unwritten.getStart())) {
        return unwritten.findPosition(isAtOrBefore);
      }
    }
    return files.findPosition(isAtOrBefore);
  }

  /** Reads the segment that starts at {@code start}; damage shows in {@link #getCorruptRanges}. */
  public void verifySegment(LogPosition start) {
    List<Segment> segments = files.getSegments();
    int segmentIndex =
        Segment.findLastMatch(segments, segment -> segment.getStart().index() <= start.index());
    if (!segments.isEmpty()) {
      files.verify(segments.get(segmentIndex));
      if (segmentIndex < segments.size() - SegmentWriter.INDEXED_SEGMENT_COUNT) {
        segments.get(segmentIndex).clearIndex();
      }
    }
  }

  /** Deletes the sealed segments that hold only entries before {@code firstRetainedIndex}. */
  public void truncatePrefix(long firstRetainedIndex) {
    modifyFiles(
        () ->
            writer.deleteSegments(
                Segment.findLastMatch(
                    files.getSegments(),
                    segment -> segment.getStart().index() < firstRetainedIndex)));
  }

  /**
   * Like {@link #truncatePrefix}, but also replaces a sealed segment that has earlier entries by a
   * copy without them. The shard's snapshot must include those entries.
   *
   * @param allowsOverlap whether a crash may leave both segments. Otherwise it may leave only the
   *     copy, for {@link #restoreQuarantinedSegment}, so the snapshot must include the whole
   *     segment
   */
  public void trimPrefix(long firstRetainedIndex, boolean allowsOverlap) {
    truncatePrefix(firstRetainedIndex);
    List<Segment> segments = files.getSegments();
    LogPosition start = findPosition(position -> position.index() < firstRetainedIndex);
    if (segments.size() < 2 || start == null || start.equals(segments.getFirst().getStart())) {
      return;
    }
    Segment first = segments.getFirst();
    try (SegmentCopy copy = createCopy(start)) {
      while (copy.getRange().end().index() < first.getEnd().index()) {
        long index = copy.getRange().end().index() + 1;
        byte[] records = files.readRecords(index, first.getEnd().index(), MAX_WRITE_BUFFER_BYTES);
        if (records.length == 0) {
          // The segment was deleted meanwhile.
          return;
        }
        copy.append(EncodedRecords.verify(first.getPath(), ByteBuffer.wrap(records), index));
      }
      modifyFiles(() -> writer.replaceFirstSegment(first, copy, allowsOverlap));
    }
  }

  /**
   * Empties the log; the next entry follows {@code start}. The files are quarantined, for {@link
   * #restoreQuarantinedSegment}. No append may run concurrently.
   */
  public void reset(LogPosition start) {
    modifyFiles(
        () -> {
          writer.quarantineSegments();
          synchronized (this) {
            unwritten = new UnwrittenRecords(start);
          }
        });
  }

  /** Starts a file for the entries after {@code start} that are copied from another replica. */
  public SegmentCopy createCopy(LogPosition start) {
    return new SegmentCopy(environment.fileSystem(), directory, start);
  }

  /**
   * Durably adds {@code copy} if it ends where the log starts, or replaces the sealed segment with
   * the same entries. Returns false, and changes nothing, if it does neither.
   */
  public boolean adopt(SegmentCopy copy) {
    AtomicBoolean adopted = new AtomicBoolean();
    modifyFiles(
        () -> {
          if (files.getSegments().isEmpty()) {
            writer.startSegment(getStart());
          }
          adopted.set(writer.adopt(copy));
        });
    return adopted.get();
  }

  /**
   * Returns whether the entry {@code index} is outside the log, but intact in a quarantined
   * segment.
   */
  public boolean hasQuarantinedEntry(long index) {
    return (index < getFirstIndex() || index > getLastIndex())
        && QuarantinedSegments.containsEntry(environment.fileSystem(), directory, index);
  }

  /** Deletes the quarantined segments that hold only entries before {@code firstRetainedIndex}. */
  public void deleteQuarantinedBefore(long firstRetainedIndex) {
    QuarantinedSegments.deleteBefore(environment.fileSystem(), directory, firstRetainedIndex);
  }

  /** Prepends the quarantined segment that ends where the log starts, if an intact one exists. */
  public boolean restoreQuarantinedSegment() {
    Segment segment =
        QuarantinedSegments.findPredecessor(environment.fileSystem(), directory, getStart());
    if (segment == null) {
      return false;
    }
    sync();
    modifyFiles(() -> writer.restore(segment));
    return true;
  }

  private void modifyFiles(Runnable modification) {
    synchronized (writer) {
      if (stopped) {
        throw new UncheckedIOException(new IOException(directory + " is closed"));
      }
      try {
        modification.run();
      } catch (UncheckedIOException e) {
        if (!(e instanceof StorageFullException)) {
          stopped = true;
          environment.failureHandler().accept(e);
        }
        throw e;
      }
    }
  }

  /** Closes the files without writing buffered entries, which the WAL still holds. */
  @Override
  public void close() {
    synchronized (writer) {
      stopped = true;
      writer.close();
    }
  }
}
