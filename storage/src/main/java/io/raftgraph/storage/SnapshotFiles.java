package io.raftgraph.storage;

import io.raftgraph.storage.file.FileSystem;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of a shard's snapshot files. Thread-safe; all methods but {@link #getPath} block. */
public final class SnapshotFiles {
  private static final Pattern NAME = Pattern.compile("(\\d{20})-(\\d+)\\.snapshot");

  private final FileSystem fileSystem;
  private final String directory;

  SnapshotFiles(FileSystem fileSystem, String directory) {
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

  public @Nullable SnapshotId getLatest() {
    List<SnapshotId> ids = list();
    return ids.isEmpty() ? null : ids.getLast();
  }

  public void delete(SnapshotId id) {
    fileSystem.delete(getPath(id));
  }
}
