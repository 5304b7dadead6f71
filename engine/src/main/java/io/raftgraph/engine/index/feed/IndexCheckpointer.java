package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.storage.file.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and deletes the {@link PartFile}s of a node, one at a time. A file is replaced long before
 * the retention floor reaches it, so that it outlasts an outage and holds no erased data beyond
 * that deadline. Files use only spare disk space. Owned by the control loop.
 */
public final class IndexCheckpointer {
  /**
   * In bytes per second.
   *
   * @param urgentRate for a part whose file is missing or overdue
   * @param yieldsToWal whether the writes pause on a busy node, because replicas use the disk
   */
  public record Rates(long urgentRate, long replacementRate, boolean yieldsToWal) {}

  private static final Logger LOG = LoggerFactory.getLogger(IndexCheckpointer.class);

  /** Between two attempts for one shard. */
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long FAILURE_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long SPACE_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  // Shares of the retained entries that follow a file. The rest remains for an outage.
  private static final double DUE_LOG_SHARE = 1.0 / 8;
  private static final double OVERDUE_LOG_SHARE = 1.0 / 4;

  private final EngineLoop loop;
  private final Rates rates;
  private final BackgroundQueue queue;
  private final LongSupplier spareDiskBytes;

  /** By shard: when the last attempt began. */
  private final long[] attemptTimesNs;

  /** The shards whose last write has lacked space. Background tasks change it. */
  private final Set<Integer> shardsWithoutSpace = ConcurrentHashMap.newKeySet();

  private @Nullable LiveIndex live;
  private long spaceCheckTimeNs;
  private long intervalNs;
  private long retryTimeNs;
  private int nextShard;
  private boolean isRunning;
  private boolean mayHaveFiles = true;

  /** {@code spareDiskBytes} may block. While it is negative, files are deleted. */
  public IndexCheckpointer(
      EngineLoop loop, BackgroundScheduler scheduler, Rates rates, LongSupplier spareDiskBytes) {
    this.loop = loop;
    this.rates = rates;
    queue = scheduler.createSerialQueue(Priority.CHECKPOINT, rates.replacementRate());
    this.spareDiskBytes = spareDiskBytes;
    attemptTimesNs = new long[loop.getTopology().getShardCount()];
    Arrays.fill(attemptTimesNs, loop.getNowNs());
    loop.getNode().addProblemSource(this::listProblems);
  }

  /** Must be called periodically. Without an {@code index}, all files are deleted. */
  public void tick(@Nullable LiveIndex index, long checkpointIntervalNs) {
    live = index;
    intervalNs = checkpointIntervalNs;
    mayHaveFiles |= index != null;
    startNextTask();
  }

  private void startNextTask() {
    LiveIndex index = live;
    if (isRunning || loop.getNowNs() < retryTimeNs) {
      return;
    }
    if (index == null && mayHaveFiles) {
      mayHaveFiles = false;
      runTask(this::deleteFiles, () -> {});
    }
    if (index != null && index.isFed() && loop.getNowNs() >= spaceCheckTimeNs) {
      index.retain();
      runTask(
          () -> releaseSpace(index),
          () -> {
            index.release();
            spaceCheckTimeNs = loop.getNowNs() + SPACE_CHECK_INTERVAL_NS;
          });
      return;
    }
    for (int count = 0; index != null && index.isFed() && count < attemptTimesNs.length; count++) {
      int shard = nextShard;
      nextShard = (shard + 1) % attemptTimesNs.length;
      PartFile file = index.getFile(shard);
      if (file.isObsolete() || isCheckpointDue(index.getPart(shard), file)) {
        attemptTimesNs[shard] = loop.getNowNs();
        ShardPart part = index.getPart(shard);
        part.clearUnsavedBytes();
        boolean isUrgent =
            file.getAppliedIndex() < 0 || getUnsavedLogShare(part, file) > OVERDUE_LOG_SHARE;
        queue.setRate(isUrgent ? rates.urgentRate() : rates.replacementRate());
        index.retain();
        long updateUptimeMs = index.getSupplier(shard).getUpdateUptimeMs();
        runTask(() -> updateFile(index, shard, updateUptimeMs), index::release);
        return;
      }
    }
  }

  private boolean isCheckpointDue(ShardPart part, PartFile file) {
    PartCoverage state = part.getState();
    long ageNs = loop.getNowNs() - attemptTimesNs[part.getShard()];
    if (state == null
        || state.getPosition().index() == file.getAppliedIndex()
        || ageNs < MIN_INTERVAL_NS) {
      return false;
    }
    if (ageNs >= intervalNs) {
      return true;
    }
    // A part that is catching up is saved once it has done so.
    if (state.getCoveredRound() == 0) {
      return false;
    }
    if (file.getAppliedIndex() < 0 || part.getFloorIndex() > file.getAppliedIndex() + 1) {
      return true;
    }
    // After a restart, the loads of the other parts need the disk more.
    return loop.getNode().getIndexNodes().isOwnIndexReady()
        && (getUnsavedLogShare(part, file) > DUE_LOG_SHARE || part.hasLongUnsavedLog());
  }

  /** Returns the share of the retained entries that follow the file, or 0 if none has expired. */
  private static double getUnsavedLogShare(ShardPart part, PartFile file) {
    PartCoverage state = part.getState();
    long floorIndex = part.getFloorIndex();
    if (state == null || floorIndex <= 1) {
      return 0;
    }
    long lastIndex = state.getPosition().index();
    return (double) (lastIndex - file.getAppliedIndex()) / Math.max(1, lastIndex - floorIndex);
  }

  /** Deletes files until the spare space is not negative. Blocks. */
  private boolean releaseSpace(LiveIndex index) {
    for (int shard = 0; shard < attemptTimesNs.length; shard++) {
      PartFile file = index.getFile(shard);
      if (file.getAppliedIndex() >= 0) {
        if (spareDiskBytes.getAsLong() >= 0) {
          break;
        }
        file.delete();
        shardsWithoutSpace.add(shard);
      }
    }
    return true;
  }

  /** Blocks. */
  private boolean updateFile(LiveIndex index, int shard, long updateUptimeMs) throws IOException {
    PartFile file = index.getFile(shard);
    if (file.isObsolete()) {
      file.delete();
      return true;
    }
    try {
      switch (file.write(updateUptimeMs, this::runSync, queue::throttleThread, spareDiskBytes)) {
        case WRITTEN -> {
          index.getCounters().checkpointWrites().increment();
          shardsWithoutSpace.remove(shard);
        }
        case NO_SPACE -> shardsWithoutSpace.add(shard);
        case CANCELLED -> {}
      }
      return true;
    } catch (IOException | UncheckedIOException e) {
      // The former file may hold erased data.
      file.markObsolete();
      throw e;
    }
  }

  private List<Problem> listProblems() {
    int shardCount = shardsWithoutSpace.size();
    if (shardCount == 0) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.WARNING)
            .setDescription(
                "Node %d lacks the disk space for the traversal index checkpoints of %d of %d shards, so a restart copies their snapshots."
                    .formatted(loop.getNodeId(), shardCount, attemptTimesNs.length))
            .setRemedy(
                "Free space on its disk. The checkpoints need about the size of the index above disk.reserve, or above twice that on a node with replicas.")
            .build());
  }

  private boolean runSync(Runnable sync) {
    if (rates.yieldsToWal()) {
      return queue.runDiskTransfer(sync);
    }
    sync.run();
    return false;
  }

  /** Blocks. */
  private boolean deleteFiles() {
    shardsWithoutSpace.clear();
    FileSystem fileSystem = loop.getNode().getPlatform().getFileSystem();
    if (fileSystem.exists(PartFile.DIRECTORY)) {
      fileSystem.deleteRecursively(PartFile.DIRECTORY);
      fileSystem.syncDirectory("");
    }
    return true;
  }

  /** {@code task} returns whether it has succeeded. */
  private void runTask(Callable<Boolean> task, Runnable onEnded) {
    isRunning = true;
    Consumer<Boolean> endTask =
        isSuccessful -> {
          onEnded.run();
          queue.finishTask(loop);
          isRunning = false;
          mayHaveFiles |= !isSuccessful;
          retryTimeNs = isSuccessful ? 0 : loop.getNowNs() + FAILURE_DELAY_NS;
          startNextTask();
        };
    queue.submitTask(
        loop,
        0,
        () ->
            loop.runInBackground(
                Platform.Pool.BULK,
                task,
                endTask,
                failure -> {
                  LOG.warn("Cannot update a traversal index checkpoint: {}", failure.toString());
                  endTask.accept(false);
                }));
  }
}
