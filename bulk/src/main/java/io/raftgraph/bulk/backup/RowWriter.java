package io.raftgraph.bulk.backup;

import io.raftgraph.bulk.HistoryCheck;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.RestoreState;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.WriteRequest;

/** Writes backup rows to a cluster in batches of idempotent puts. */
final class RowWriter {
  private static final int BATCH_ROWS = 2000;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int TIMEOUT_MS = 120_000;

  private final RaftGraphClient client;
  private final WriteRequest.Builder batch;
  private final HistoryCheck history;
  private int byteCount;

  /** The batches fence those of the earlier runs of {@code restore}. */
  RowWriter(RaftGraphClient client, RestoreState restore, HistoryCheck history) {
    this.history = history;
    batch =
        WriteRequest.newBuilder()
            .setTimeoutMs(TIMEOUT_MS)
            .setAllowLargeTimestamps(true)
            .setAllowSmallTimestamps(true)
            .setWriterId(restore.getBackupId())
            .setWriterEpoch(restore.getEpoch());
    this.client = client;
  }

  void addRow(SnapshotRow row) {
    Mutation put = createPut(row);
    batch.addMutations(put);
    byteCount += put.getSerializedSize();
    if (batch.getMutationsCount() == BATCH_ROWS || byteCount >= BATCH_BYTES) {
      flushRows();
    }
  }

  void flushRows() {
    if (batch.getMutationsCount() > 0) {
      history.checkResponse(client.write(batch.build()));
      batch.clearMutations();
      byteCount = 0;
    }
  }

  private static Mutation createPut(SnapshotRow row) {
    Mutation.Builder put = Mutation.newBuilder();
    if (row.hasVertex()) {
      return put.setPutVertex(
              PutVertex.newBuilder()
                  .setVertex(row.getVertex())
                  .addAllProperties(row.getAfter().getPropertiesList())
                  .setReplace(true))
          .build();
    }
    Edge edge = row.getEdge();
    return put.setPutEdge(
            PutEdge.newBuilder()
                .setSource(edge.getSource())
                .setLabel(edge.getLabel())
                .setTarget(edge.getTarget())
                .setKey(edge.getKey())
                .setTimestampMs(edge.getTimestampMs())
                .addAllProperties(row.getAfter().getPropertiesList())
                .setReplace(true))
        .build();
  }
}
