package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.file.FileSystem;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The free space of a node's disk, sampled in the background. Thread-safe. */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BASE_RESERVE_BYTES = 1L << 30;
  private static final long SPACE_ERROR_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

  private final FileSystem fileSystem;
  private final NodeStorage storage;
  private final Platform platform;
  private final long configuredReserveBytes;
  private final long walFileBytes;
  private final AtomicLongArray checkpointBytesByLoop;
  private volatile long spareBytes;
  private volatile long sampledReserveBytes;
  private volatile boolean isFull;
  private volatile boolean isExhausted;
  private volatile LongPredicate isBackfillPaused = _ -> false;
  private volatile LongSupplier pendingRepairBytes = () -> 0;

  /** Confined to the control loop. */
  private boolean isSampling;

  // Used by one sample at a time.
  private long spaceErrorCount;
  private long lastSpaceErrorNs;

  public DiskSpace(Node node, NodeStorage storage) {
    fileSystem = node.getPlatform().getFileSystem();
    this.storage = storage;
    platform = node.getPlatform();
    configuredReserveBytes = node.getConfig().settings().get(RetentionSettings.DISK_RESERVE);
    walFileBytes = node.getConfig().settings().get(ShardSettings.WAL_FILE_SIZE);
    checkpointBytesByLoop = new AtomicLongArray(node.getLoops().size());
    node.getPlatform()
        .getMeterRegistry()
        .gauge("raftgraph.disk.full", this, space -> space.isFull ? 1 : 0);
    node.addProblemSource(() -> listProblems(node.getConfig().nodeId()));
    takeSample();
    EngineLoop loop = node.getControlLoop();
    loop.scheduleRepeating(SAMPLE_INTERVAL_NS, () -> startSample(loop));
  }

  /** Returns whether writes that grow data must be refused. The reserve remains for deletes. */
  boolean isFull() {
    return isFull;
  }

  /** Returns whether the reserve is used up too, so that the WAL has stalled or soon may. */
  boolean isExhausted() {
    return isExhausted;
  }

  public void setBackfillPauseSource(LongPredicate isBackfillPaused) {
    this.isBackfillPaused = isBackfillPaused;
  }

  /** Returns whether the node's backfills wait for free space. */
  boolean isBackfillPaused() {
    return isBackfillPaused.test(spareBytes);
  }

  /** Returns the free space above the reserve. */
  long getSpareBytes() {
    return spareBytes;
  }

  /** Returns whether the free space is at least twice the reserve. */
  boolean hasHeadroom() {
    return !isFull && spareBytes >= sampledReserveBytes;
  }

  /** Returns whether a quarter more than the reserve stays free after writing {@code byteCount}. */
  boolean hasRoomFor(long byteCount) {
    return !isFull && spareBytes - byteCount >= sampledReserveBytes / 4;
  }

  /** Like {@link #getSpareBytes}, but not sampled. Blocks. */
  public long measureSpareBytes() {
    return Math.max(0, fileSystem.getFreeBytes() - getReserveBytes());
  }

  /**
   * Returns the free space less {@code reserveCount} reserves and the bytes that the repairs of the
   * suspended replicas need. It may be negative. Blocks.
   */
  public long measureBytesAboveReserves(int reserveCount) {
    return fileSystem.getFreeBytes()
        - reserveCount * getReserveBytes()
        - pendingRepairBytes.getAsLong();
  }

  void setPendingRepairSource(LongSupplier pendingRepairBytes) {
    this.pendingRepairBytes = pendingRepairBytes;
  }

  /** Sets the size of the largest snapshot that a replica of {@code loop} would write now. */
  void setCheckpointBytes(EngineLoop loop, long byteCount) {
    checkpointBytesByLoop.set(loop.getIndex(), byteCount);
  }

  private List<Problem> listProblems(int nodeId) {
    if (!isFull) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.CRITICAL)
            .setDescription(
                "Node %d has less free disk space than `disk.reserve`, or cannot allocate a file, so its shards refuse puts unless its replicas are suspended."
                    .formatted(nodeId))
            .setRemedy("Free space or inodes on its disk, or lower the retention.")
            .build());
  }

  private void startSample(EngineLoop loop) {
    if (!isSampling) {
      isSampling = true;
      loop.runInBackground(
          Platform.Pool.IO,
          Executors.callable(this::takeSample, loop),
          _ -> isSampling = false,
          loop.getNode().getPlatform()::halt);
    }
  }

  private void takeSample() {
    long freeBytes = fileSystem.getFreeBytes();
    long reserveBytes = getReserveBytes();
    sampledReserveBytes = reserveBytes;
    spareBytes = Math.max(0, freeBytes - reserveBytes);
    boolean wasFull = isFull;
    boolean hasFailedAllocation = hasRecentSpaceError() || storage.getWal().isStalled();
    isFull = freeBytes < reserveBytes || hasFailedAllocation;
    isExhausted = freeBytes < Math.min(walFileBytes, reserveBytes) || hasFailedAllocation;
    if (isFull != wasFull) {
      LOG.warn(
          "The disk has {} bytes free, and is {}", freeBytes, isFull ? "full" : "no longer full");
    }
  }

  private boolean hasRecentSpaceError() {
    long errorCount = fileSystem.getSpaceErrorCount();
    if (errorCount != spaceErrorCount) {
      spaceErrorCount = errorCount;
      lastSpaceErrorNs = platform.getMonotonicTimeNs();
    }
    return errorCount > 0
        && platform.getMonotonicTimeNs() - lastSpaceErrorNs < SPACE_ERROR_LIFETIME_NS;
  }

  /** Neither a delete nor retention frees space before a checkpoint, so one must always fit. */
  private long getReserveBytes() {
    if (configuredReserveBytes != RetentionSettings.AUTO) {
      return configuredReserveBytes;
    }
    return Math.min(MAX_BASE_RESERVE_BYTES, fileSystem.getTotalBytes() / 4)
        + IntStream.range(0, checkpointBytesByLoop.length())
            .mapToLong(checkpointBytesByLoop::get)
            .max()
            .orElse(0);
  }
}
