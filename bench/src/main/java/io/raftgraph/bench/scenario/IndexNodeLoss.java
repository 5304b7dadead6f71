package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.protocol.v1.NodeStatus;
import java.io.IOException;
import java.util.List;

/** Kills the index node that the seed selects, and launches it again a third of the run later. */
public final class IndexNodeLoss extends Disturbance {
  @Override
  void runActivity(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    List<NodeStatus> indexNodes =
        ClusterStatuses.listIndexNodes(session.getAdminClient().getStatus());
    int nodeId =
        indexNodes.get(Math.floorMod(session.getOptions().seed(), indexNodes.size())).getId();
    session.reportProgress("Killing the index node " + nodeId);
    session.getControl().killNodes(List.of(nodeId));
    sleepThroughPhase(run);
    session.getControl().launchNodes(List.of(nodeId));
  }

  @Override
  boolean isBackgroundWork() {
    return false;
  }
}
