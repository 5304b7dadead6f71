package io.raftgraph.bulk.backup;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Writes a snapshot of one shard, which the change stream supplies, to its backup file. */
final class ShardBackup implements ChangeHandler {
  private static final long STALL_TIMEOUT_SECONDS = 60;

  private final OutputStream output;
  private final AtomicBoolean hasProgress = new AtomicBoolean();
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean isComplete;
  private long vertexCount;
  private long edgeCount;
  private String lastToken = "";

  ShardBackup(OutputStream output) {
    this.output = output;
  }

  static Manifest.ShardFile copyShard(RaftGraphClient client, int shard, BackupDirectory directory)
      throws IOException, InterruptedException {
    ShardBackup backup;
    try (OutputStream output = directory.createShardFile(shard);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      backup = new ShardBackup(output);
      try (ChangeConsumer consumer =
          ChangeConsumer.newBuilder(client)
              .setShards(List.of(shard))
              .setStart(StartPosition.snapshot())
              .setResumable(false)
              .setFollow(false)
              .setOperations(Change.Operation.PUT_VERTEX, Change.Operation.PUT_OUT_EDGE)
              .setHandlerExecutor(executor)
              .start(backup)) {
        backup.awaitCompletion(consumer, shard);
      }
    }
    return new Manifest.ShardFile(
        shard, backup.vertexCount, backup.edgeCount, directory.sealShardFile(shard));
  }

  /** The consumer retries forever, but a scheduled backup must end if a shard is unavailable. */
  private void awaitCompletion(ChangeConsumer consumer, int shard) throws InterruptedException {
    var _ = consumer.getCompletion().whenComplete((_, _) -> ended.countDown());
    while (!ended.await(STALL_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      if (!takeProgress()) {
        throw new BulkException(
            "shard %d sent no row for %d s, so the backup is incomplete; see raftgraph status"
                .formatted(shard, STALL_TIMEOUT_SECONDS));
      }
    }
    if (!isComplete) {
      consumer.awaitCompletion();
    }
  }

  /** Returns whether the snapshot has advanced since the last call. */
  boolean takeProgress() {
    return hasProgress.getAndSet(false);
  }

  /** The filter drops in halves, so only the token advances at a vertex with many. */
  @Override
  public void onToken(int shard, String token) {
    if (!token.equals(lastToken)) {
      lastToken = token;
      hasProgress.set(true);
    }
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) throws IOException {
    row.writeDelimitedTo(output);
    hasProgress.set(true);
    if (row.hasVertex()) {
      vertexCount++;
    } else {
      edgeCount++;
    }
  }

  @Override
  public void onSnapshotEnd(int shard, String token) {
    isComplete = true;
    ended.countDown();
  }

  /** A resumed stream continues with the changes after its snapshot, which the backup omits. */
  @Override
  public void onChange(ChangeEvent event) {}
}
