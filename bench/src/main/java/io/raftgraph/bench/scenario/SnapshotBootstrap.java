package io.raftgraph.bench.scenario;

import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * A new consumer reads the snapshots of all shards. The rows that payments neither create nor
 * delete are counted, and must be those of the data set.
 */
public final class SnapshotBootstrap extends Disturbance {
  private static final List<EdgeLabel> FIXED_LABELS = List.of(EdgeLabel.USED, EdgeLabel.OWNS);

  @Override
  void runActivity(BenchmarkSession session, PaymentRun run) throws InterruptedException {
    session.reportProgress("Reading the snapshots of all shards");
    List<String> labels = FIXED_LABELS.stream().map(EdgeLabel::getText).toList();
    LongAdder vertexCount = new LongAdder();
    LongAdder halfCount = new LongAdder();
    ChangeHandler handler =
        new ChangeHandler() {
          @Override
          public void onChange(ChangeEvent event) {}

          @Override
          public void onSnapshotRow(int shard, SnapshotRow row) {
            if (row.hasVertex()) {
              vertexCount.increment();
            } else if (labels.contains(row.getEdge().getLabel())) {
              halfCount.increment();
            }
          }
        };
    try (RaftGraphClient client = session.getControl().createClientBuilder().connect();
        ChangeConsumer consumer =
            ChangeConsumer.newBuilder(client)
                .setStart(StartPosition.snapshot())
                .setFollow(false)
                .setHandlerExecutor(Runnable::run)
                .start(handler)) {
      consumer.awaitCompletion();
    }

    DataSet dataSet = session.getWorkload().getDataSet();
    long expectedVertexCount =
        Arrays.stream(VertexLabel.values()).mapToLong(dataSet::getVertexCount).sum();
    long expectedHalfCount = 2 * FIXED_LABELS.stream().mapToLong(dataSet::getEdgeCount).sum();
    if (vertexCount.sum() != expectedVertexCount || halfCount.sum() != expectedHalfCount) {
      run.getViolations()
          .addViolation(
              "the snapshots have %d vertices and %d halves of %s, but %d and %d were expected"
                  .formatted(
                      vertexCount.sum(),
                      halfCount.sum(),
                      labels,
                      expectedVertexCount,
                      expectedHalfCount));
    }
  }

  @Override
  boolean isBackgroundWork() {
    return true;
  }
}
