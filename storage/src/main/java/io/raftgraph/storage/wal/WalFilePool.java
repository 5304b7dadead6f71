package io.raftgraph.storage.wal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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

  /** Files that are deleted instead of reused, because they may hold erased data. */
  private final Set<String> retiredPaths = new HashSet<>();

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
    environment
        .executor()
        .execute(
            () -> {
              prepareFile();
              endPreparation();
            });
  }

  /**
   * Starts to retire all present files and to replace the free ones with a new file.
   *
   * @param onDone receives false if no file could be created now; called on any thread
   */
  void retireFiles(Consumer<Boolean> onDone) {
    synchronized (this) {
      if (preparing) {
        onDone.accept(false);
        return;
      }
      preparing = true;
    }
    environment
        .executor()
        .execute(
            () -> {
              List<String> paths = listPaths(fileSystem);
              synchronized (this) {
                retiredPaths.addAll(paths);
              }
              boolean isPrepared = prepareFile();
              if (isPrepared) {
                removeRetiredFreePaths().forEach(fileSystem::delete);
              }
              endPreparation();
              onDone.accept(isPrepared);
            });
  }

  private synchronized List<String> removeRetiredFreePaths() {
    List<String> paths = freePaths.stream().filter(retiredPaths::contains).toList();
    freePaths.removeAll(paths);
    return paths;
  }

  private synchronized void endPreparation() {
    preparing = false;
  }

  private boolean prepareFile() {
    try {
      writeFreeFile(findUnusedPath(fileSystem));
      return true;
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot create a WAL file: {}", e.getMessage());
      return false;
    }
  }

  private void writeFreeFile(String path) {
    synchronized (this) {
      retiredPaths.remove(path);
    }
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
      fileSystem.delete(path);
      throw e;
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
        kept =
            !retiredPaths.contains(path) && freePaths.size() < maxFreeCount && freePaths.add(path);
      }
      if (!kept) {
        fileSystem.delete(path);
      }
    }
  }
}
