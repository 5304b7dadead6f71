package io.raftgraph.cli.backup;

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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes a snapshot of one shard, which the change stream supplies, to its backup file. */
final class ShardBackup implements ChangeHandler {
  private final OutputStream output;
  private long vertexCount;
  private long edgeCount;

  private ShardBackup(OutputStream output) {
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
              .setFollow(false)
              .setOperations(Change.Operation.PUT_VERTEX, Change.Operation.PUT_OUT_EDGE)
              .setHandlerExecutor(executor)
              .start(backup)) {
        consumer.awaitCompletion();
      }
    }
    return new Manifest.ShardFile(
        shard, backup.vertexCount, backup.edgeCount, directory.sealShardFile(shard));
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) throws IOException {
    row.writeDelimitedTo(output);
    if (row.hasVertex()) {
      vertexCount++;
    } else {
      edgeCount++;
    }
  }

  @Override
  public void onChange(ChangeEvent event) {
    throw new IllegalStateException("a snapshot stream with follow=false delivered a change");
  }
}
