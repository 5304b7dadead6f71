package io.raftgraph.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serializes the commands that update one {@code cluster.json}. */
final class ClusterLock {
  /** A file lock excludes only other processes. */
  private static final Map<Path, Object> MONITORS_BY_DIRECTORY = new ConcurrentHashMap<>();

  private ClusterLock() {}

  static void runLocked(Path directory, Runnable update) {
    synchronized (MONITORS_BY_DIRECTORY.computeIfAbsent(directory, _ -> new Object())) {
      try (FileChannel channel =
              FileChannel.open(
                  directory.resolve("cluster.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          FileLock _ = channel.lock()) {
        update.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
