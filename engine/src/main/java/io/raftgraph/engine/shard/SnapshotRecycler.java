package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.Truncation;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the files of superseded snapshots to a node's next checkpoints. Overwriting a file
 * allocates no pages or disk blocks, whereas deleting it can block the WAL while the device
 * discards its blocks. A file that no checkpoint takes soon is deleted in small steps. Thread-safe.
 */
final class SnapshotRecycler {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRecycler.class);
  private static final String DIRECTORY = "recycled";
  private static final long REUSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private record SpareFile(String path, long sizeBytes) {}

  private final Node node;
  private final Platform platform;
  private final FileSystem fileSystem;

  /** Deleting such a file costs no more than one truncation step, or than deleting a segment. */
  private final long maxSmallFileBytes;

  private final PinnedFiles pinnedFiles;

  private final List<SpareFile> spareFiles = new ArrayList<>();

  /** Deletes the files of the previous start. Blocks. */
  SnapshotRecycler(Node node, PinnedFiles pinnedFiles) {
    this.pinnedFiles = pinnedFiles;
    this.node = node;
    platform = node.getPlatform();
    fileSystem = platform.getFileSystem();
    maxSmallFileBytes =
        Math.min(
            Truncation.STEP_BYTES, node.getConfig().settings().get(ShardSettings.SEGMENT_SIZE));
    for (String name : fileSystem.list(DIRECTORY)) {
      platform.runInBackground(Platform.Pool.BULK, () -> deleteFile(DIRECTORY + "/" + name));
    }
  }

  /**
   * Takes over {@code path}, unless it is small or pinned, and reuses it once its mapping {@code
   * snapshot} is released. Blocks.
   */
  void retireFile(String path, Snapshot snapshot) {
    if (snapshot.getSizeBytes() <= maxSmallFileBytes || !fileSystem.exists(path)) {
      return;
    }
    SpareFile spare =
        new SpareFile(
            DIRECTORY + "/" + Long.toHexString(platform.createRandom().nextLong()) + ".spare",
            snapshot.getSizeBytes());
    fileSystem.createDirectories(DIRECTORY);
    if (!pinnedFiles.renameUnlessPinned(fileSystem, path, spare.path())) {
      return;
    }
    runOrUnlink(spare.path(), () -> fileSystem.syncDirectory(FileSystem.getParent(path)));
    snapshot.setReleaseListener(() -> addSpareFile(spare));
  }

  /** Renames a file of a similar size to {@code path}, if there is one. Blocks. */
  void reuseFile(String path, long expectedBytes) {
    SpareFile spare = takeSpareFile(file -> file.sizeBytes() <= 2 * expectedBytes);
    if (spare != null) {
      runOrUnlink(spare.path(), () -> fileSystem.rename(spare.path(), path));
      runOrUnlink(path, () -> fileSystem.syncDirectory(DIRECTORY));
      platform.getMeterRegistry().counter("raftgraph.checkpoints.recycled.files").increment();
    }
  }

  /**
   * After a failure of {@code step}, nothing refers to {@code path}, which may hold erased values.
   * It is not truncated, because it may be mapped, and a power loss may restore its former name.
   */
  private void runOrUnlink(String path, Runnable step) {
    try {
      step.run();
    } catch (UncheckedIOException e) {
      fileSystem.delete(path);
      throw e;
    }
  }

  private synchronized void addSpareFile(SpareFile spare) {
    spareFiles.add(spare);
    EngineLoop loop = node.getControlLoop();
    loop.execute(() -> loop.schedule(REUSE_TIMEOUT_NS, () -> expireSpareFile(spare)));
  }

  private void expireSpareFile(SpareFile spare) {
    if (takeSpareFile(spare::equals) != null) {
      platform.runInBackground(Platform.Pool.BULK, () -> deleteFile(spare.path()));
    }
  }

  private synchronized @Nullable SpareFile takeSpareFile(Predicate<SpareFile> condition) {
    SpareFile spare = spareFiles.stream().filter(condition).findFirst().orElse(null);
    spareFiles.remove(spare);
    return spare;
  }

  private void deleteFile(String path) {
    try {
      Truncation.deleteInSteps(fileSystem, path);
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot delete {} before the next start: {}", path, e.getMessage());
    }
  }
}
