package io.raftgraph.cli.bulk;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;

/**
 * Fills a {@link VertexLabelIndex} from a cluster, for edge files that come without vertex files.
 */
final class StoredVertexReader implements ChangeHandler {
  private final VertexLabelIndex labelIndex;

  private StoredVertexReader(VertexLabelIndex labelIndex) {
    this.labelIndex = labelIndex;
  }

  static void readVertices(RaftGraphClient client, VertexLabelIndex labelIndex)
      throws InterruptedException {
    try (ChangeConsumer consumer =
        ChangeConsumer.newBuilder(client)
            .setStart(StartPosition.snapshot())
            .setFollow(false)
            .setOperations(Change.Operation.PUT_VERTEX)
            .start(new StoredVertexReader(labelIndex))) {
      consumer.awaitCompletion();
    }
  }

  /** The snapshot is current, so every change is later than the start of the import. */
  @Override
  public void onChange(ChangeEvent event) {}

  @Override
  public synchronized void onSnapshotRow(int shard, SnapshotRow row) {
    labelIndex.addStoredVertex(row.getVertex());
  }
}
