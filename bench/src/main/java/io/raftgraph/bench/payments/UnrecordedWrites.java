package io.raftgraph.bench.payments;

import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.util.Arrays;

/**
 * Finds writes in a cluster that the history lacks. The checker would report their effects as
 * violations.
 */
final class UnrecordedWrites {
  /** Covers the first payments of every generator of an earlier run. */
  private static final int PROBED_PAYMENT_COUNT = 256;

  private static final String ADVICE =
      "; pass the --history of the last run, or start from an empty cluster if that run was interrupted";

  private UnrecordedWrites() {}

  static void requireNone(BenchmarkSession session) throws IOException {
    if (!session
        .getAdminClient()
        .get(createVertexId(session.getWorkload().getDataSet().getKeys(), VertexLabel.ACCOUNT, 0))
        .getFound()) {
      throw new IOException("the cluster does not hold the data set of this --seed and --variant");
    }
    WriteHistory history = session.getHistory();
    if (history.getEndPayment() > 0) {
      long changeCount =
          Arrays.stream(ClusterStatuses.getLastSequences(session.getAdminClient().getStatus()))
              .sum();
      if (changeCount != history.getClusterChangeCount()) {
        throw new IOException(
            "the cluster holds %d changes, but the history ends at %d%s"
                .formatted(changeCount, history.getClusterChangeCount(), ADVICE));
      }
      return;
    }
    // The number of changes that loading causes is not fixed, because an edge creates missing
    // endpoints.
    Workload workload = session.getWorkload();
    for (int payment = 0; payment < PROBED_PAYMENT_COUNT; payment++) {
      if (workload.getWrite(payment) instanceof PaymentWrite.NewEdge(GeneratedEdge edge)
          && session
              .getAdminClient()
              .get(createRequest(workload.getDataSet().getKeys(), edge))
              .getFound()) {
        throw new IOException(
            "the cluster holds payment " + payment + " of an earlier run" + ADVICE);
      }
    }
  }

  private static GetRequest createRequest(Keys keys, GeneratedEdge edge) {
    return GetRequest.newBuilder()
        .setEdge(
            GetRequest.EdgeId.newBuilder()
                .setSource(createVertexId(keys, edge.label().getSourceLabel(), edge.source()))
                .setLabel(edge.label().getText())
                .setTarget(createVertexId(keys, edge.label().getTargetLabel(), edge.target()))
                .setKey(keys.formatEdgeKey(edge)))
        .build();
  }

  private static VertexId createVertexId(Keys keys, VertexLabel label, int index) {
    return Elements.createVertexId(label.getText(), keys.formatVertexKey(label, index));
  }
}
