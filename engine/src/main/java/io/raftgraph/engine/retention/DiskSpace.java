package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.file.FileSystem;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The free space of a node's disk, sampled in the background. Thread-safe. */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_AUTO_RESERVE_BYTES = 1L << 30;

  private final FileSystem fileSystem;
  private final NodeStorage storage;
  private final long configuredReserveBytes;
  private volatile long freeBytes;
  private volatile long totalBytes;
  private volatile boolean isFull;

  DiskSpace(Node node) {
    fileSystem = node.getPlatform().getFileSystem();
    storage = node.getServices().get(NodeStorage.class);
    configuredReserveBytes = node.getConfig().settings().get(RetentionSettings.DISK_RESERVE);
    node.getPlatform()
        .getMeterRegistry()
        .gauge("raftgraph.disk.full", this, space -> space.isFull ? 1 : 0);
    takeSample();
    scheduleSample(node.getControlLoop());
  }

  /** Returns whether writes that grow data must be refused. The reserve remains for deletes. */
  public boolean isFull() {
    return isFull;
  }

  /**
   * Returns the size cap for a log of {@code logBytes} on a disk with {@code replicaCount} logs.
   */
  long getLogShare(long logBytes, long replicaCount) {
    return Math.max(totalBytes / 16 / replicaCount, (freeBytes / replicaCount + logBytes) / 3);
  }

  private void scheduleSample(EngineLoop loop) {
    loop.schedule(
        SAMPLE_INTERVAL_NS,
        () ->
            loop.runInBackground(
                Platform.Pool.IO,
                Executors.callable(this::takeSample, loop),
                this::scheduleSample,
                loop.getNode().getPlatform()::halt));
  }

  private void takeSample() {
    freeBytes = fileSystem.getFreeBytes();
    totalBytes = fileSystem.getTotalBytes();
    long reserveBytes =
        configuredReserveBytes == RetentionSettings.AUTO
            ? Math.min(MAX_AUTO_RESERVE_BYTES, totalBytes / 4)
            : configuredReserveBytes;
    boolean wasFull = isFull;
    isFull = freeBytes < reserveBytes || storage.getWal().isStalled();
    if (isFull != wasFull) {
      LOG.warn(
          "The disk has {} bytes free; puts are {}",
          freeBytes,
          isFull ? "refused" : "accepted again");
    }
  }
}
