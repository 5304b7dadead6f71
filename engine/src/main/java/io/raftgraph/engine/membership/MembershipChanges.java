package io.raftgraph.engine.membership;

import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Validates an operator's change and applies it to the map. */
final class MembershipChanges {
  private static final Pattern ADDRESS = Pattern.compile("\\S{1,255}:\\d{1,5}");

  private MembershipChanges() {}

  /** Applies {@code change}, or throws a {@link RaftGraphException}. */
  static void applyChange(MapEditor map, MembershipChange change) {
    switch (change.getChangeCase()) {
      case ADD_NODE -> addNode(map, change.getAddNode());
      case UPDATE_NODE -> updateNode(map, change.getUpdateNode());
      case DRAIN_NODE -> drainNode(map, change.getDrainNode());
      case UNDRAIN_NODE ->
          map.putNode(map.getNode(change.getUndrainNode()).toBuilder().setDraining(false).build());
      case REMOVE_NODE -> removeNode(map, change.getRemoveNode());
      case REBALANCE -> map.setRebalancing(true);
      case PREFER_LEADER ->
          preferLeader(
              map, change.getPreferLeader().getShard(), change.getPreferLeader().getNode());
      case CHANGE_NOT_SET -> checkArgument(false, "the request names no change");
    }
  }

  private static void addNode(MapEditor map, NodeInfo node) {
    checkArgument(
        !map.hasNode(node.getId()) || map.getNode(node.getId()).equals(node),
        "the cluster already has another node with the id " + node.getId());
    checkAddresses(map, node);
    Placement.checkNodeIds(List.of(node));
    map.putNode(node);
  }

  private static void updateNode(MapEditor map, NodeInfo node) {
    String rack = map.getNode(node.getId()).getRack();
    checkArgument(
        rack.equals(node.getRack()),
        "node "
            + node.getId()
            + " must stay in rack '"
            + rack
            + "'; use a new id for another rack");
    checkAddresses(map, node);
    map.putNode(node.toBuilder().setDraining(map.getNode(node.getId()).getDraining()).build());
  }

  private static void drainNode(MapEditor map, int nodeId) {
    if (map.isRemoved(nodeId)) {
      return;
    }
    map.putNode(map.getNode(nodeId).toBuilder().setDraining(true).build());
    for (ShardPlacement placement : map.getPlacements()) {
      ShardPlacement target =
          ShardPlacement.newBuilder().addAllNodes(MapEditor.getTargetNodes(placement)).build();
      for (int member : target.getNodesList()) {
        checkArgument(
            !map.getNode(member).getDraining()
                || map.findDestinations(target, member).findAny().isPresent(),
            "no node can take the replicas of node "
                + member
                + "; first add a node to rack '"
                + map.getNode(member).getRack()
                + "'");
      }
    }
  }

  private static void removeNode(MapEditor map, int nodeId) {
    checkArgument(
        !Placement.holdsReplica(map.build(), nodeId),
        "node " + nodeId + " still holds replicas; drain it first");
    map.removeNode(nodeId);
  }

  private static void preferLeader(MapEditor map, int shard, int nodeId) {
    checkArgument(
        shard >= 0 && shard < map.getShardCount(), "shard must be below " + map.getShardCount());
    List<Integer> nodes = map.getPlacements().get(shard).getNodesList();
    checkArgument(
        nodes.contains(nodeId),
        "shard " + shard + " has its replicas on the nodes " + nodes + ", not on node " + nodeId);
    map.preferLeader(shard, nodeId);
  }

  private static void checkAddresses(MapEditor map, NodeInfo node) {
    checkArgument(
        Stream.of(node.getPeerAddress(), node.getGrpcAddress())
            .allMatch(ADDRESS.asMatchPredicate()),
        "peer_address and grpc_address must have the form HOST:PORT");
    for (NodeInfo other : map.getNodes()) {
      checkArgument(
          other.getId() == node.getId() || !other.getPeerAddress().equals(node.getPeerAddress()),
          "node " + other.getId() + " already has this peer_address");
    }
  }

  private static void checkArgument(boolean isValid, String message) {
    if (!isValid) {
      throw new RaftGraphException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
