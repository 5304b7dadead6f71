package io.raftgraph.engine.recovery;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.rebuild.Rebuilds;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import java.util.ArrayList;
import java.util.List;

/** Installs this package on a node. */
public final class RecoveryService {
  private RecoveryService() {}

  /** Blocks. Must precede the start of the replicas. */
  public static void install(
      Node node, NodeReplicas replicas, ControlPlane controlPlane, ClusterClock clock) {
    List<PlanExecutor> executors = new ArrayList<>();
    for (EngineLoop loop : node.getLoops()) {
      executors.add(
          new PlanExecutor(
              loop,
              replicas.get(loop),
              new Rebuilds(replicas.get(loop), clock),
              controlPlane.getStore(loop)));
      executors.getLast().install();
      loop.getEndpoints()
          .register(
              ForceLeaderRequest.class,
              (request, context) ->
                  new PlanCoordinator(loop, controlPlane.getStore(loop), request, context)
                      .surveyNodes());
    }
    PlanStore store = new PlanStore(node.getControlLoop(), controlPlane, executors);
    new Fence(
            node.getControlLoop(),
            store,
            () -> node.broadcast(loop -> executors.get(loop.getIndex()).updateReplicas()))
        .install();
  }
}
