package io.raftgraph.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serializes the commands that update one {@code cluster.json}. */
final class ClusterLock {
  /** A file lock excludes only other processes. */
  private static final Map<Path, Object> MONITORS_BY_FILE = new ConcurrentHashMap<>();

  private ClusterLock() {}

  static void runLocked(Path directory, Runnable update) {
    runWithFileLock(directory.resolve("cluster.lock"), update);
  }

  /** Excludes other start commands, so that none finds a cluster whose creation may still fail. */
  static void runStartCommand(Path directory, Runnable command) {
    try {
      runWithFileLock(
          Files.createDirectories(directory).toRealPath().resolve("start.lock"), command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runWithFileLock(Path file, Runnable update) {
    synchronized (MONITORS_BY_FILE.computeIfAbsent(file, _ -> new Object())) {
      try (FileChannel channel =
              FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          FileLock _ = channel.lock()) {
        update.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
