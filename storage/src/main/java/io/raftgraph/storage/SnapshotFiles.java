package io.raftgraph.storage;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.segment.SegmentRecovery;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of a shard's snapshot files. Thread-safe; all methods but {@link #getPath} block. */
public final class SnapshotFiles {
  private static final Pattern NAME = Pattern.compile("(\\d{20})-(\\d+)\\.snapshot");

  private final FileSystem fileSystem;
  private final String directory;

  public SnapshotFiles(FileSystem fileSystem, String directory) {
    this.fileSystem = fileSystem;
    this.directory = directory;
  }

  public String getPath(SnapshotId id) {
    return String.format(Locale.ROOT, "%s/%020d-%d.snapshot", directory, id.index(), id.term());
  }

  /** Creates the directory, and returns the path to which the snapshot {@code id} is written. */
  public String preparePath(SnapshotId id) {
    fileSystem.createDirectories(directory);
    return getPath(id);
  }

  /** Returns the complete snapshots in ascending order. */
  public List<SnapshotId> list() {
    return fileSystem.list(directory).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> new SnapshotId(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .toList();
  }

  public @Nullable SnapshotId findByIndex(long index) {
    return list().stream().filter(id -> id.index() == index).findFirst().orElse(null);
  }

  public @Nullable SnapshotId getLatest() {
    List<SnapshotId> ids = list();
    return ids.isEmpty() ? null : ids.getLast();
  }

  /**
   * Reads about {@code maxBytes} of snapshot {@code id} from {@code firstChunk} on.
   *
   * @return the next chunk to verify, or 0 at the end of the file
   * @throws CorruptFileException if the file is damaged or missing
   */
  public int verify(SnapshotId id, int firstChunk, long maxBytes) {
    String path = getPath(id);
    if (!fileSystem.exists(path)) {
      throw new CorruptFileException(path, "the file is missing");
    }
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      ChunkTable table = ChunkTable.read(path, file);
      ByteBuffer buffer = Buffers.allocate(table.getChunkLength(0));
      for (int chunk = firstChunk; chunk < table.getChunkCount(); chunk++) {
        if (table.getChunkOffset(chunk - firstChunk) >= maxBytes) {
          return chunk;
        }
        file.read(table.getChunkOffset(chunk), buffer.clear().limit(table.getChunkLength(chunk)));
        table.verifyChunk(path, chunk, buffer.flip());
      }
      return 0;
    }
  }

  /**
   * Like {@link #verify}, but returns 0 after a failure if a later snapshot exists: a checkpoint or
   * a repair may delete or overwrite {@code id} at any time.
   */
  public int verifyUnlessSuperseded(SnapshotId id, int firstChunk, long maxBytes) {
    try {
      return verify(id, firstChunk, maxBytes);
    } catch (CorruptFileException | UncheckedIOException e) {
      SnapshotId latest = getLatest();
      if (latest != null && latest.index() > id.index()) {
        return 0;
      }
      throw e;
    }
  }

  /** Until {@link #finishInstall}, segments that end before the latest snapshot are no damage. */
  public void beginInstall() {
    String path = directory + "/" + SegmentRecovery.INSTALL_MARKER_NAME;
    fileSystem.open(path, FileSystem.OpenMode.WRITE).close();
    fileSystem.syncDirectory(directory);
  }

  public void finishInstall() {
    SegmentRecovery.deleteInstallMarker(fileSystem, directory);
  }

  /**
   * Deletes the snapshots before the durable snapshot {@code latest}, except {@code keptIndexes}.
   */
  public void deleteBefore(SnapshotId latest, Set<Long> keptIndexes) {
    list().stream()
        .filter(id -> id.index() < latest.index() && !keptIndexes.contains(id.index()))
        .forEach(this::delete);
  }

  public void delete(SnapshotId id) {
    fileSystem.delete(getPath(id));
  }
}
