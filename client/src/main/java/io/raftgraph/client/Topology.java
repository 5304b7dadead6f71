package io.raftgraph.client;

import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;

/** An immutable routing table: the nodes, and each shard's replicas and last known leader. */
public record Topology(RoutingResponse routing) {
  public int getShardCount() {
    return routing.getClusterMap().getShardsCount();
  }

  public int getShard(VertexId vertex) {
    return ShardRouting.getShard(vertex, getShardCount());
  }

  /** Returns the id of the node that leads {@code shard}, or 0 if none is known. */
  public int getLeader(int shard) {
    return routing.getLeaders(shard);
  }

  /** Returns the ids of the nodes that hold a voting replica of {@code shard}. */
  public List<Integer> getReplicas(int shard) {
    return routing.getClusterMap().getShards(shard).getNodesList();
  }

  public List<NodeInfo> getNodes() {
    return routing.getClusterMap().getNodesList();
  }

  /** Returns the gRPC address of the node {@code nodeId}. */
  public String getAddress(int nodeId) {
    for (NodeInfo node : getNodes()) {
      if (node.getId() == nodeId) {
        return node.getGrpcAddress();
      }
    }
    throw new IllegalArgumentException("the cluster has no node with id " + nodeId);
  }
}
