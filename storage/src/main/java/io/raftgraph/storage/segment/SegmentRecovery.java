package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.file.Truncation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds, at start, the verified run of segments that continues a shard's snapshot.
 *
 * <p>The constructor only reads. Segments after the snapshot are verified in full; older ones by
 * header and size, because the scrub covers their content.
 */
public final class SegmentRecovery {
  /** Suffix of unusable files, which are kept until the replica has been repaired. */
  public static final String QUARANTINE_SUFFIX = ".quarantined";

  /**
   * An empty file that exists from before a copied snapshot appears until the log restarts at it.
   */
  public static final String INSTALL_MARKER_NAME = "installing";

  private static final Logger LOG = LoggerFactory.getLogger(SegmentRecovery.class);

  private final FileSystem fileSystem;
  private final String directory;
  private final LogPosition snapshotEnd;
  private final List<Segment> run = new ArrayList<>();
  private final List<CorruptFileException> damages = new ArrayList<>();
  private boolean isTailUnreadable;
  private boolean hasLostHistory;

  /** The term of the last entry of the segments up to the snapshot's index, or 0. */
  private long loggedSnapshotTerm;

  /** A failure after the snapshot in the last segment, which a power loss can explain. */
  private @Nullable CorruptFileException tornTail;

  /** {@code snapshotIndex} and {@code snapshotTerm} are 0 if the shard has no snapshot. */
  public SegmentRecovery(
      FileSystem fileSystem, String directory, long snapshotIndex, long snapshotTerm) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.snapshotEnd = new LogPosition(snapshotIndex, snapshotTerm, 0, 0);
    findConsecutiveSegments();
    verifySegmentsAfterSnapshot();
    if (getEnd().index() < snapshotIndex) {
      run.clear();
      hasLostHistory = !fileSystem.exists(directory + "/" + INSTALL_MARKER_NAME);
      if (!hasLostHistory) {
        damages.clear();
      }
    }
  }

  /** Returns the end of the verified committed log. */
  public LogPosition getEnd() {
    return run.isEmpty() ? snapshotEnd : run.getLast().getEnd();
  }

  /** Returns the files that did not verify. A torn tail counts only if {@code isTailRequired}. */
  public List<String> getDamagedPaths(boolean isTailRequired) {
    return Stream.concat(damages.stream(), Stream.ofNullable(isTailRequired ? tornTail : null))
        .map(CorruptFileException::getPath)
        .toList();
  }

  /** Returns whether segments before the snapshot are outside the verified run. */
  public boolean hasLostHistory() {
    return hasLostHistory;
  }

  /** Returns whether the segments have a later epoch than the snapshot, at or before its index. */
  public boolean hasSnapshotOfEarlierEpoch(LongToIntFunction getEpoch) {
    return getEpoch.applyAsInt(snapshotEnd.term()) < getEpoch.applyAsInt(loggedSnapshotTerm);
  }

  private void recordDamage(CorruptFileException damage) {
    damages.add(damage);
    LOG.warn("Found a {}", damage.getMessage());
  }

  private void findConsecutiveSegments() {
    long previousFileSize = 0;
    for (String name : fileSystem.list(directory)) {
      if (!name.endsWith(Segment.SUFFIX)) {
        continue;
      }
      String path = directory + "/" + name;
      try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
        LogPosition start = LogPosition.decode(path, file.readBuffer(0, LogPosition.ENCODED_SIZE));
        Segment segment = new Segment(directory, start);
        if (!segment.getPath().equals(path)) {
          throw new CorruptFileException(path, "the header does not match the file name");
        }
        if (!run.isEmpty()
            && (run.getLast().toFileOffset(start) == previousFileSize
                || isInterruptedTrim(start, previousFileSize))
            && previousFileSize > LogPosition.ENCODED_SIZE) {
          run.getLast().setEnd(start);
        } else if (start.index() <= snapshotEnd.index()) {
          if (!run.isEmpty()) {
            hasLostHistory = true;
            recordDamage(
                new CorruptFileException(
                    run.getLast().getPath(), "it does not end where " + name + " starts"));
          }
          run.clear();
        } else {
          return;
        }
        run.add(segment);
        previousFileSize = file.getSize();
      } catch (CorruptFileException e) {
        hasLostHistory |= path.compareTo(Segment.formatPath(directory, snapshotEnd.index())) <= 0;
        recordDamage(e);
      }
    }
  }

  /** A crash in {@link SegmentLog#trimPrefix} leaves a segment that starts within the first one. */
  private boolean isInterruptedTrim(LogPosition start, long firstFileSize) {
    return run.size() == 1
        && start.index() <= snapshotEnd.index()
        && start.offset() > run.getFirst().getStart().offset()
        && run.getFirst().toFileOffset(start) < firstFileSize;
  }

  private void verifySegmentsAfterSnapshot() {
    int first =
        Segment.findLastMatch(run, segment -> segment.getStart().index() <= snapshotEnd.index());
    for (int segmentIndex = first; segmentIndex < run.size(); segmentIndex++) {
      Segment segment = run.get(segmentIndex);
      try (StorageFile file = fileSystem.open(segment.getPath(), FileSystem.OpenMode.READ)) {
        SegmentCursor cursor = new SegmentCursor(segment, file, segment.getStart(), file.getSize());
        try {
          if (segmentIndex == first) {
            cursor.advanceTo(snapshotEnd.index());
            loggedSnapshotTerm = cursor.getPosition().term();
          }
          cursor.advanceToEnd();
        } catch (CorruptFileException e) {
          if (segmentIndex == run.size() - 1
              && !e.isUnreadable()
              && cursor.getPosition().index() >= snapshotEnd.index()) {
            tornTail = e;
          } else {
            damages.add(e);
          }
          LOG.warn(
              "The verified log ends at index {}: {}",
              cursor.getPosition().index(),
              e.getMessage());
          run.subList(segmentIndex + 1, run.size()).clear();
          isTailUnreadable = e.isUnreadable();
        }
        segment.setEnd(cursor.getPosition());
      }
    }
  }

  /**
   * Quarantines the files outside the verified run, makes the run durable and opens it.
   *
   * @param rewriteTail whether an fsync may have failed, after which the page cache can hold data
   *     of the last segment that no later fsync would write
   */
  public SegmentLog open(SegmentLog.Environment environment, boolean rewriteTail) {
    Set<String> verifiedPaths = run.stream().map(Segment::getPath).collect(Collectors.toSet());
    List<String> names = fileSystem.list(directory);
    for (String name : names) {
      String path = directory + "/" + name;
      if (name.endsWith(ChecksummedFileWriter.TEMPORARY_SUFFIX)) {
        Truncation.deleteInSteps(fileSystem, path);
      } else if (name.endsWith(Segment.SUFFIX) && !verifiedPaths.contains(path)) {
        fileSystem.rename(path, path + QUARANTINE_SUFFIX);
      }
    }
    if (!names.isEmpty()) {
      fileSystem.syncDirectory(directory);
    }
    if (names.contains(INSTALL_MARKER_NAME)) {
      deleteInstallMarker(fileSystem, directory);
    }
    SegmentLog log = new SegmentLog(environment, directory, run);
    if (run.isEmpty()) {
      log.reset(snapshotEnd);
    } else {
      syncLastSegment(rewriteTail);
    }
    return log;
  }

  /**
   * Durably quarantines every segment and snapshot, instead of {@link #open}. The oldest go first,
   * so after a crash the remaining files hold the same end, their snapshot, or no usable log.
   */
  public void quarantineAllFiles() {
    fileSystem.list(directory).stream()
        .filter(name -> name.endsWith(Segment.SUFFIX) || name.endsWith(".snapshot"))
        .sorted()
        .map(name -> directory + "/" + name)
        .forEach(path -> fileSystem.rename(path, path + QUARANTINE_SUFFIX));
    fileSystem.syncDirectory(directory);
  }

  /** Durably deletes {@link #INSTALL_MARKER_NAME} from {@code directory}. */
  public static void deleteInstallMarker(FileSystem fileSystem, String directory) {
    fileSystem.delete(directory + "/" + INSTALL_MARKER_NAME);
    fileSystem.syncDirectory(directory);
  }

  private void syncLastSegment(boolean rewrite) {
    String path = run.getLast().getPath();
    String targetPath = isTailUnreadable ? path + ChecksummedFileWriter.TEMPORARY_SUFFIX : path;
    long size = run.getLast().toFileOffset(getEnd());
    try (StorageFile source = fileSystem.open(path, FileSystem.OpenMode.READ);
        StorageFile target = fileSystem.open(targetPath, FileSystem.OpenMode.WRITE)) {
      target.truncate(size);
      int step = ChecksummedFileWriter.SYNC_INTERVAL_BYTES;
      for (long offset = 0; (rewrite || isTailUnreadable) && offset < size; offset += step) {
        target.write(offset, source.readBuffer(offset, (int) Math.min(step, size - offset)));
      }
      target.sync();
    }
    if (isTailUnreadable) {
      fileSystem.rename(targetPath, path);
      fileSystem.syncDirectory(directory);
    }
  }
}
