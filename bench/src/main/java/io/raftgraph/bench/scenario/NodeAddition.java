package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The last nodes, at most one per rack, start without replicas and then receive their share. They
 * are drained members instead of new ones, so that they have cores of their own.
 */
public final class NodeAddition extends Disturbance {
  private final List<Integer> nodeIds;

  /** {@code nodeCount} must exceed {@link ClusterShape#RACK_COUNT}. */
  public NodeAddition(int nodeCount) {
    nodeIds =
        IntStream.rangeClosed(
                Math.max(ClusterShape.RACK_COUNT, nodeCount - ClusterShape.RACK_COUNT) + 1,
                nodeCount)
            .boxed()
            .toList();
  }

  @Override
  public void prepareCluster(BenchmarkSession session) {
    nodeIds.forEach(id -> session.getControl().runCommand("admin", "drain", "--node=" + id));
    // No replica returns before a rebalance.
    nodeIds.parallelStream()
        .forEach(
            id -> session.getControl().runCommand("admin", "drain", "--cancel", "--node=" + id));
  }

  @Override
  void runActivity(BenchmarkSession session, PaymentRun run) {
    session.reportProgress("Moving replicas to the nodes " + nodeIds);
    session.getControl().runCommand("admin", "rebalance");
  }

  @Override
  boolean isBackgroundWork() {
    return true;
  }
}
