package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The calls of one {@code admin init}, in the order of {@code ClusterInitializer}. A lost message
 * or a refusal interrupts the command.
 */
final class InitOperator {
  private final FoundingSimulation simulation;
  private final List<NodeInfo> nodes;
  private final int replicaCount;
  private final Map<Integer, Long> noncesByNode = new TreeMap<>();

  /** {@code nodeIds} are in ascending order. */
  InitOperator(FoundingSimulation simulation, List<Integer> nodeIds, int replicaCount) {
    this.simulation = simulation;
    this.nodes = nodeIds.stream().map(FoundingProcess::describeNode).toList();
    this.replicaCount = replicaCount;
  }

  void start() {
    PrepareInitRequest request =
        PrepareInitRequest.newBuilder()
            .addAllNodes(nodes.stream().map(NodeInfo::getId).toList())
            .addAllPeerAddresses(nodes.stream().map(NodeInfo::getPeerAddress).toList())
            .build();
    for (NodeInfo node : nodes) {
      callNode(
          node,
          process -> {
            long nonce = process.protocol.prepareInit(request);
            simulation.copyDiskSometimes(process.machine);
            simulation.sendMessage(() -> recordNonce(node, nonce));
          });
    }
  }

  private void recordNonce(NodeInfo preparedNode, long nonce) {
    noncesByNode.put(preparedNode.getId(), nonce);
    if (noncesByNode.size() < nodes.size()) {
      return;
    }
    ClusterMap map =
        Placement.createMap(nodes, 1, replicaCount, simulation.scheduler.getRandom()).toBuilder()
            .addAllInitNonces(noncesByNode.values())
            .build();
    sendInit(
        nodes.getFirst(),
        map,
        () -> nodes.stream().skip(1).forEach(node -> sendInit(node, map, () -> {})));
  }

  private void sendInit(NodeInfo node, ClusterMap map, Runnable onResponse) {
    long nonce = requireNonNull(noncesByNode.get(node.getId()));
    callNode(
        node,
        process -> {
          process.protocol.acceptInit(
              InitRequest.newBuilder().setNonce(nonce).setClusterMap(map).build());
          process.runWhenServing(() -> simulation.sendMessage(onResponse));
        });
  }

  private void callNode(NodeInfo node, Consumer<FoundingProcess> handler) {
    simulation.sendToNode(
        node.getId(),
        process -> {
          try {
            handler.accept(process);
          } catch (RaftGraphException e) {
            simulation.coverage.increment("founding.refused." + e.getDetail().getCode());
          }
        });
  }
}
