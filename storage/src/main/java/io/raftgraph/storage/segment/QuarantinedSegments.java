package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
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
    String path =
        fileSystem.list(directory).stream()
            .filter(name -> name.endsWith(SUFFIX))
            .map(name -> directory + "/" + name)
            .collect(Collectors.toCollection(TreeSet::new))
            .lower(Segment.formatPath(directory, end.index() + 1));
    if (path == null) {
      return null;
    }
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.WRITE)) {
      Segment segment =
          new Segment(
              directory, LogPosition.decode(path, file.readBuffer(0, LogPosition.ENCODED_SIZE)));
      SegmentCursor cursor = new SegmentCursor(segment, file, segment.getStart(), file.getSize());
      boolean hasRecord = true;
      while (hasRecord && cursor.getPosition().index() < end.index()) {
        hasRecord = cursor.advance();
      }
      if (!cursor.getPosition().equals(end) || !path.startsWith(segment.getPath())) {
        return null;
      }
      // The log can start inside this segment, at a snapshot. It already holds the later entries.
      file.truncate(segment.toFileOffset(end));
      file.sync();
      segment.setEnd(end);
      return segment;
    } catch (CorruptFileException e) {
      return null;
    }
  }
}
