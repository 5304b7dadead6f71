package io.raftgraph.engine.membership;

import io.raftgraph.engine.metadata.StatusService;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.TraversalIndexStatus.State;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Answers one {@link SafeToStopRequest}: probes every group, and then looks for cold nodes and
 * unfinished indexes.
 */
final class SafeToStopCheck {
  private final StatusService statusService;
  private final Set<Integer> stoppedNodes;
  private final RequestContext context;
  private final SortedSet<Integer> shardsAtRisk = new TreeSet<>();
  private int pendingShardCount;

  private SafeToStopCheck(
      StatusService statusService, Set<Integer> stoppedNodes, RequestContext context) {
    this.statusService = statusService;
    this.stoppedNodes = stoppedNodes;
    this.context = context;
  }

  static void install(
      EngineLoop loop, Replicas replicas, StatusService statusService, ClusterCapacity capacity) {
    QuorumProbe.install(replicas, capacity);
    loop.getEndpoints()
        .register(
            SafeToStopRequest.class,
            (request, context) -> {
              request
                  .getNodesList()
                  .forEach(new MapEditor(loop.getTopology().getClusterMap())::getNode);
              new SafeToStopCheck(statusService, new TreeSet<>(request.getNodesList()), context)
                  .probeShards(loop);
            });
  }

  private void probeShards(EngineLoop loop) {
    pendingShardCount = loop.getTopology().getMetadataShard() + 1;
    for (int shard = 0; shard <= loop.getTopology().getMetadataShard(); shard++) {
      int probedShard = shard;
      new QuorumProbe(
              loop,
              shard,
              listExcludedNodes(loop.getTopology().getPlacement(shard)),
              hasQuorum -> recordResult(probedShard, hasQuorum))
          .start();
    }
  }

  /**
   * A move to a stopped node can complete before the stop, and remove the replica that it replaces.
   */
  private Set<Integer> listExcludedNodes(ShardPlacement placement) {
    Set<Integer> excludedNodes = new TreeSet<>(stoppedNodes);
    if (stoppedNodes.contains(placement.getJoiningNode())) {
      excludedNodes.add(placement.getLeavingNode());
    }
    return excludedNodes;
  }

  private void recordResult(int shard, boolean hasQuorum) {
    if (!hasQuorum) {
      shardsAtRisk.add(shard);
    }
    if (--pendingShardCount == 0) {
      statusService.collectStatus(this::sendResponse);
    }
  }

  private void sendResponse(StatusResponse status) {
    List<Integer> coldNodes =
        status.getNodesList().stream()
            .flatMap(node -> node.getColdPeersList().stream())
            .filter(nodeId -> !stoppedNodes.contains(nodeId))
            .distinct()
            .sorted()
            .toList();
    List<Integer> buildingNodes =
        listIndexNodes(status, State.READY).anyMatch(stoppedNodes::contains)
            ? listIndexNodes(status, State.BUILDING)
                .filter(nodeId -> !stoppedNodes.contains(nodeId))
                .toList()
            : List.of();
    context.respond(
        SafeToStopResponse.newBuilder()
            .setSafe(shardsAtRisk.isEmpty() && coldNodes.isEmpty() && buildingNodes.isEmpty())
            .addAllBuildingIndexNodes(buildingNodes)
            .addAllColdNodes(coldNodes)
            .addAllShardsAtRisk(shardsAtRisk)
            .build());
  }

  private static Stream<Integer> listIndexNodes(StatusResponse status, State state) {
    return status.getNodesList().stream()
        .filter(node -> node.getTraversalIndex().getState() == state)
        .map(NodeStatus::getId);
  }
}
