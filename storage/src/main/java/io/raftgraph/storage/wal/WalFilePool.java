package io.raftgraph.storage.wal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the WAL: those that hold needed frames, and pre-written ones that are free.
 *
 * <p>Overwriting a pre-written file changes no metadata, so its fdatasync needs no journal commit.
 * Thread-safe.
 */
final class WalFilePool {
  private static final Logger LOG = LoggerFactory.getLogger(WalFilePool.class);
  private static final String SUFFIX = ".wal";
  private static final int ZERO_FILL_SIZE = 256 << 10;

  private final FileSystem fileSystem;
  private final WriteAheadLog.Environment environment;
  private final WalControl control;
  private final TreeMap<Long, String> usedPathsByFirstSequence = new TreeMap<>();
  private final ArrayDeque<String> freePaths;
  private boolean preparing;

  WalFilePool(
      FileSystem fileSystem,
      WriteAheadLog.Environment environment,
      WalControl control,
      List<String> freePaths) {
    this.fileSystem = fileSystem;
    this.environment = environment;
    this.control = control;
    this.freePaths =
        new ArrayDeque<>(freePaths.isEmpty() ? List.of(findUnusedPath(fileSystem)) : freePaths);
  }

  static List<String> listPaths(FileSystem fileSystem) {
    return fileSystem.list(WalControl.DIRECTORY).stream()
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> WalControl.DIRECTORY + "/" + name)
        .toList();
  }

  private static String findUnusedPath(FileSystem fileSystem) {
    for (int number = 0; ; number++) {
      String path = WalControl.DIRECTORY + "/" + number + SUFFIX;
      if (!fileSystem.exists(path)) {
        return path;
      }
    }
  }

  /** Assigns a free file to the frames from {@code firstSequence} on; null if none is free. */
  synchronized @Nullable String acquireFile(long firstSequence) {
    String path = freePaths.poll();
    if (path != null) {
      usedPathsByFirstSequence.put(firstSequence, path);
    }
    return path;
  }

  /** Starts to pre-write a file in the background if none is free. */
  void ensureFreeFile() {
    synchronized (this) {
      if (preparing || !freePaths.isEmpty()) {
        return;
      }
      preparing = true;
    }
    environment.executor().execute(this::prepareFile);
  }

  private void prepareFile() {
    String path = findUnusedPath(fileSystem);
    ByteBuffer zeros =
        WalFrames.allocateAligned((int) Math.min(ZERO_FILL_SIZE, environment.fileSize()));
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.DIRECT_WRITE)) {
      for (long offset = 0; offset < environment.fileSize(); offset += zeros.capacity()) {
        file.write(offset, zeros.clear());
      }
      file.sync();
      fileSystem.syncDirectory(WalControl.DIRECTORY);
      addFreeFiles(List.of(path));
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot create a WAL file: {}", e.getMessage());
      fileSystem.delete(path);
    }
    synchronized (this) {
      preparing = false;
    }
  }

  /** Frees the files that hold only frames before the durable frame {@code sequence}. Blocks. */
  void releaseBefore(long sequence) {
    long firstSequence;
    synchronized (this) {
      firstSequence = requireNonNull(usedPathsByFirstSequence.floorKey(sequence));
    }
    new WalControl(control.incarnation(), control.previousIncarnation(), firstSequence)
        .write(fileSystem);
    List<String> releasedPaths;
    synchronized (this) {
      releasedPaths = List.copyOf(usedPathsByFirstSequence.headMap(firstSequence).values());
      usedPathsByFirstSequence.headMap(firstSequence).clear();
    }
    addFreeFiles(releasedPaths);
  }

  /** Keeps as many of {@code paths} as one reuse interval needs, and deletes the others. Blocks. */
  void addFreeFiles(List<String> paths) {
    long maxFreeCount = environment.reuseIntervalBytes() / environment.fileSize() + 3;
    for (String path : paths) {
      boolean kept;
      synchronized (this) {
        kept = freePaths.size() < maxFreeCount && freePaths.add(path);
      }
      if (!kept) {
        fileSystem.delete(path);
      }
    }
  }
}
