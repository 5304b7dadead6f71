package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.storage.file.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and deletes the {@link PartFile}s of a node, one at a time. A file is replaced before the
 * retention floor is far past it, which is the deadline for erased data. Owned by the control loop.
 */
public final class IndexCheckpointer {
  /**
   * In bytes per second.
   *
   * @param firstRate for a part without a file, which a restart would have to copy again
   * @param yieldsToWal whether the writes pause on a busy node, because replicas use the disk
   */
  public record Rates(long firstRate, long replacementRate, boolean yieldsToWal) {}

  private static final Logger LOG = LoggerFactory.getLogger(IndexCheckpointer.class);

  /** Between two attempts for one shard. */
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long FAILURE_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private final EngineLoop loop;
  private final Rates rates;
  private final BackgroundQueue queue;
  private final LongSupplier spareDiskBytes;

  /** By shard: when the last attempt began. */
  private final long[] attemptTimesNs;

  private @Nullable LiveIndex live;
  private long intervalNs;
  private long retryTimeNs;
  private int nextShard;
  private boolean isRunning;
  private boolean mayHaveFiles = true;

  /** {@code spareDiskBytes} may block. */
  public IndexCheckpointer(
      EngineLoop loop, BackgroundScheduler scheduler, Rates rates, LongSupplier spareDiskBytes) {
    this.loop = loop;
    this.rates = rates;
    queue = scheduler.createSerialQueue(Priority.CHECKPOINT, rates.replacementRate());
    this.spareDiskBytes = spareDiskBytes;
    attemptTimesNs = new long[loop.getTopology().getShardCount()];
    Arrays.fill(attemptTimesNs, loop.getNowNs());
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
    for (int count = 0; index != null && index.isFed() && count < attemptTimesNs.length; count++) {
      int shard = nextShard;
      nextShard = (shard + 1) % attemptTimesNs.length;
      PartFile file = index.getFile(shard);
      if (file.isObsolete() || isCheckpointDue(index.getPart(shard), file)) {
        attemptTimesNs[shard] = loop.getNowNs();
        index.getPart(shard).clearUnsavedBytes();
        queue.setRate(file.getAppliedIndex() < 0 ? rates.firstRate() : rates.replacementRate());
        index.retain();
        long updateUptimeMs = index.getSupplier(shard).getUpdateUptimeMs();
        runTask(() -> updateFile(index, file, updateUptimeMs), index::release);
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
    // A part that is catching up is saved once it has done so.
    return ageNs >= intervalNs
        || (state.getCoveredRound() > 0
            && (file.getAppliedIndex() < 0
                || part.getFloorIndex() > file.getAppliedIndex() + 1
                || part.hasLongUnsavedLog()));
  }

  /** Blocks. */
  private boolean updateFile(LiveIndex index, PartFile file, long updateUptimeMs)
      throws IOException {
    if (file.isObsolete()) {
      file.delete();
      return true;
    }
    // The replicas need the disk more. Twice the mean part allows for a larger one.
    if (spareDiskBytes.getAsLong()
        < 2 * index.getIndex().getMemoryBytes() / attemptTimesNs.length) {
      file.delete();
      return false;
    }
    try {
      if (file.write(updateUptimeMs, this::runSync, queue::throttleThread)) {
        index.getCounters().checkpointWrites().increment();
      }
      return true;
    } catch (IOException | UncheckedIOException e) {
      // The former file may hold erased data.
      file.markObsolete();
      throw e;
    }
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
