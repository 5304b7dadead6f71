package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * An experiment: each replica has its own preallocated WAL file and its own group commit thread.
 * Only the write path exists. Recovery does not read these files, and they wrap around when full.
 */
final class ShardWalWriters {
  /**
   * Overlaps the syncs of different shards. Off because a restart loses the WAL; turn it on only to
   * repeat the comparison in journal/wal.md.
   */
  static final boolean IS_ENABLED = Boolean.getBoolean("raftgraph.experiment.wal_per_shard");

  private static final String DIRECTORY = "wal-per-shard";
  private static final int FILE_SIZE = 4 << 20;

  /** A submission, and the number of its shards that are not yet durable. */
  private static final class PendingSubmission {
    final WriteAheadLog.Submission submission;
    int remainingShardCount;

    PendingSubmission(WriteAheadLog.Submission submission, int shardCount) {
      this.submission = submission;
      this.remainingShardCount = shardCount;
    }
  }

  private record ShardBatch(PendingSubmission owner, List<WalRecord> records) {}

  private final FileSystem fileSystem;
  private final Runnable onSync;
  private final Consumer<RuntimeException> onFailure;
  private final Map<Integer, BlockingQueue<ShardBatch>> queues = new ConcurrentHashMap<>();
  private final Map<WalAppender, ArrayDeque<PendingSubmission>> pendingSubmissions =
      new ConcurrentHashMap<>();

  ShardWalWriters(FileSystem fileSystem, Runnable onSync, Consumer<RuntimeException> onFailure) {
    this.fileSystem = fileSystem;
    this.onSync = onSync;
    this.onFailure = onFailure;
  }

  /** Called on the submission's event loop. */
  void submit(WriteAheadLog.Submission submission) {
    Map<Integer, List<WalRecord>> recordsByShard = new HashMap<>();
    for (WalRecord record : submission.records()) {
      recordsByShard.computeIfAbsent(record.shard(), _ -> new ArrayList<>()).add(record);
    }
    PendingSubmission owner = new PendingSubmission(submission, recordsByShard.size());
    ArrayDeque<PendingSubmission> pending = getPendingSubmissions(submission.appender());
    synchronized (pending) {
      pending.add(owner);
    }
    recordsByShard.forEach(
        (shard, records) ->
            queues.computeIfAbsent(shard, this::startWriter).add(new ShardBatch(owner, records)));
  }

  private ArrayDeque<PendingSubmission> getPendingSubmissions(WalAppender appender) {
    return pendingSubmissions.computeIfAbsent(appender, _ -> new ArrayDeque<>());
  }

  private BlockingQueue<ShardBatch> startWriter(int shard) {
    BlockingQueue<ShardBatch> queue = new LinkedBlockingQueue<>();
    Thread.ofPlatform().name("wal-" + shard).daemon().start(() -> commitBatches(shard, queue));
    return queue;
  }

  private void commitBatches(int shard, BlockingQueue<ShardBatch> queue) {
    WriteAheadLog.writerThreadInitializer.run();
    fileSystem.createDirectories(DIRECTORY);
    String path = DIRECTORY + "/" + shard;
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.DIRECT_WRITE)) {
      file.write(0, WalFrames.allocateAligned(FILE_SIZE));
      file.sync();
      ByteBuffer buffer = WalFrames.allocateAligned(FileSystem.BLOCK_SIZE);
      List<ShardBatch> batches = new ArrayList<>();
      List<WalRecord> records = new ArrayList<>();
      long offset = 0;
      for (long sequence = 1; ; sequence++) {
        batches.add(queue.take());
        queue.drainTo(batches);
        batches.forEach(batch -> records.addAll(batch.records()));
        int maxSize = WalFrames.computeMaxFrameSize(records);
        if (maxSize > buffer.capacity()) {
          buffer = WalFrames.allocateAligned(2 * maxSize);
        }
        WalFrames.encode(buffer, 1, sequence, records);
        long frameOffset = offset + buffer.remaining() > FILE_SIZE ? 0 : offset;
        offset = frameOffset + buffer.remaining();
        file.write(frameOffset, buffer);
        file.sync();
        onSync.run();
        batches.forEach(batch -> completeShard(batch.owner()));
        batches.clear();
        records.clear();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (UncheckedIOException e) {
      onFailure.accept(e);
    }
  }

  /** Reports the longest prefix of a loop's submissions that is durable. */
  private void completeShard(PendingSubmission owner) {
    WalAppender appender = owner.submission.appender();
    ArrayDeque<PendingSubmission> pending = getPendingSubmissions(appender);
    synchronized (pending) {
      owner.remainingShardCount--;
      long durablePosition = 0;
      while (!pending.isEmpty() && pending.element().remainingShardCount == 0) {
        durablePosition = pending.remove().submission.position();
      }
      if (durablePosition > 0) {
        appender.reportDurable(durablePosition);
      }
    }
  }
}
