package io.raftgraph.engine.shard;

import io.raftgraph.storage.file.FileSystem;
import java.util.HashSet;
import java.util.Set;

/**
 * The snapshot files of a node that transfers hold open, which must not be overwritten.
 * Thread-safe.
 */
public final class PinnedFiles {
  private final Set<String> paths = new HashSet<>();

  /** Must precede opening {@code path}. May block. */
  public synchronized void pin(String path) {
    paths.add(path);
  }

  public synchronized void unpin(String path) {
    paths.remove(path);
  }

  /** Renames {@code path} to {@code target}, and returns true, unless it is pinned. Blocks. */
  synchronized boolean renameUnlessPinned(FileSystem fileSystem, String path, String target) {
    if (paths.contains(path)) {
      return false;
    }
    fileSystem.rename(path, target);
    return true;
  }
}
