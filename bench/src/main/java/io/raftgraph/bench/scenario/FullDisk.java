package io.raftgraph.bench.scenario;

import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * For a third of the run, the node that the seed selects is below its disk reserve. It restarts
 * with a reserve that no disk has, because the nodes of a local cluster share one disk.
 */
public final class FullDisk extends Disturbance {
  @Override
  void runActivity(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = session.listNodesOfFailingRack();
    int nodeId = nodeIds.get(Math.floorMod(session.getOptions().seed(), nodeIds.size()));
    session.reportProgress("Restarting node " + nodeId + " below its disk reserve");
    restartNode(session, nodeId, "100000TiB");
    sleepThroughPhase(run);
    restartNode(session, nodeId, "auto");
  }

  @Override
  boolean isBackgroundWork() {
    return false;
  }

  private static void restartNode(BenchmarkSession session, int nodeId, String reserve)
      throws IOException, InterruptedException {
    session.getControl().updateSettings(nodeId, Map.of("disk.reserve", reserve));
    session.getControl().killNodes(List.of(nodeId));
    session.getControl().launchNodes(List.of(nodeId));
  }
}
