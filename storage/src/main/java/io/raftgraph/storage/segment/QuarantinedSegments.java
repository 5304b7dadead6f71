package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.file.Truncation;
import java.nio.ByteBuffer;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds history among the segment files that a reset or a recovery set aside. */
final class QuarantinedSegments {
  private static final String SUFFIX = Segment.SUFFIX + SegmentRecovery.QUARANTINE_SUFFIX;

  private QuarantinedSegments() {}

  /**
   * Returns the verified and synced segment that ends at {@code end}, or null. An equal index and
   * term of its last entry imply that all its entries belong to the same log.
   */
  static @Nullable Segment findPredecessor(
      FileSystem fileSystem, String directory, LogPosition end) {
    String path = findPath(fileSystem, directory, end.index());
    if (path == null) {
      return null;
    }
    try (StorageFile source = fileSystem.open(path, FileSystem.OpenMode.READ);
        StorageFile file = fileSystem.open(path, FileSystem.OpenMode.WRITE)) {
      Segment segment = verifyThrough(directory, path, source, end.index());
      LogPosition reached = segment.getEnd();
      if (reached.index() != end.index()
          || reached.term() != end.term()
          || !path.startsWith(segment.getPath())) {
        return null;
      }
      // The log can start inside this segment, at a snapshot. It already holds the later entries.
      file.truncate(segment.toFileOffset(reached));
      // Offsets restart at 0 in a log that was recovered from a snapshot alone.
      LogPosition start = segment.getStart();
      Segment rebased =
          new Segment(
              directory,
              new LogPosition(
                  start.index(),
                  start.term(),
                  start.timeMs(),
                  start.offset() + end.offset() - reached.offset()));
      if (!rebased.getStart().equals(start)) {
        file.write(0, ByteBuffer.wrap(rebased.getStart().encode()));
      }
      file.sync();
      rebased.setEnd(end);
      return rebased;
    } catch (CorruptFileException e) {
      return null;
    }
  }

  /**
   * Returns whether a quarantined segment is intact from its start through the entry {@code index}.
   */
  static boolean containsEntry(FileSystem fileSystem, String directory, long index) {
    String path = findPath(fileSystem, directory, index);
    if (path == null) {
      return false;
    }
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      Segment segment = verifyThrough(directory, path, file, index);
      return segment.getEnd().index() == index && path.startsWith(segment.getPath());
    } catch (CorruptFileException e) {
      return false;
    }
  }

  /** Deletes the quarantined segments that end before the entry {@code index}. */
  static void deleteBefore(FileSystem fileSystem, String directory, long index) {
    NavigableSet<String> paths = listPathsThrough(fileSystem, directory, index);
    if (!paths.isEmpty() && !endsBefore(fileSystem, directory, paths.last(), index)) {
      paths.pollLast();
    }
    paths.forEach(path -> Truncation.deleteDurably(fileSystem, directory, path));
  }

  private static boolean endsBefore(
      FileSystem fileSystem, String directory, String path, long index) {
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      return verifyThrough(directory, path, file, index).getEnd().index() < index;
    } catch (CorruptFileException e) {
      return false;
    }
  }

  /** Returns the last quarantined segment that starts at or before the entry {@code index}. */
  private static @Nullable String findPath(FileSystem fileSystem, String directory, long index) {
    return listPathsThrough(fileSystem, directory, index).pollLast();
  }

  /** Returns the quarantined segments that start at or before the entry {@code index}. */
  private static NavigableSet<String> listPathsThrough(
      FileSystem fileSystem, String directory, long index) {
    return fileSystem.list(directory).stream()
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> directory + "/" + name)
        .collect(Collectors.toCollection(TreeSet::new))
        .headSet(Segment.formatPath(directory, index + 1), false);
  }

  /**
   * Returns the segment in {@code file}, which ends at the entry {@code index} or with the file.
   */
  private static Segment verifyThrough(
      String directory, String path, StorageFile file, long index) {
    Segment segment =
        new Segment(
            directory, LogPosition.decode(path, file.readBuffer(0, LogPosition.ENCODED_SIZE)));
    SegmentCursor cursor = new SegmentCursor(segment, file, segment.getStart(), file.getSize());
    boolean hasRecord = true;
    while (hasRecord && cursor.getPosition().index() < index) {
      hasRecord = cursor.nextRecord();
    }
    segment.setEnd(cursor.getPosition());
    return segment;
  }
}
