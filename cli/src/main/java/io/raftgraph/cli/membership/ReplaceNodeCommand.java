package io.raftgraph.cli.membership;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.ReplicaStatuses;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.server.config.HostPort;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph admin replace-node}. */
@Command(
    name = "replace-node",
    description = "Replace a node by a running, empty one with the same or a new id.")
public final class ReplaceNodeCommand extends MembershipCommand {
  @Option(
      names = "--node",
      required = true,
      paramLabel = "ID",
      description = "The node to replace.")
  int nodeId;

  @Option(
      names = "--with",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The gRPC address of the new node.")
  @Nullable HostPort replacementAddress;

  @Override
  String changeCluster(RaftGraphClient client) {
    NodeInfo replacement = describeNode(requireNonNull(replacementAddress));
    if (replacement.getId() == nodeId) {
      submitChange(client, MembershipChange.newBuilder().setUpdateNode(replacement));
      output.getErrorWriter().println("Waiting for the node to rebuild its replicas.");
      waitUntil(() -> isRebuilt(client.getStatus(), replacement));
      return "Node " + nodeId + " has its new addresses, and has rebuilt its replicas.";
    }
    ClusterMap map = fetchMap(client);
    // A repeated command finds its node removed.
    if (map.getNodesList().stream().noneMatch(node -> node.getId() == nodeId)
        && !map.getRemovedNodesList().contains(nodeId)) {
      throw new CommandException("--node is " + nodeId + ", but the cluster has no such node");
    }
    submitChange(client, MembershipChange.newBuilder().setAddNode(replacement));
    removeNode(client, nodeId);
    return "Replaced node " + nodeId + " by node " + replacement.getId() + ".";
  }

  private static boolean isRebuilt(StatusResponse status, NodeInfo node) {
    return status.getNodesList().stream()
            .anyMatch(
                reported ->
                    reported.getId() == node.getId()
                        && reported.getReachable()
                        && reported.getGrpcAddress().equals(node.getGrpcAddress()))
        && Stream.concat(status.getShardsList().stream(), Stream.of(status.getMetadataGroup()))
            .flatMap(shard -> shard.getReplicasList().stream())
            .filter(replica -> replica.getNode() == node.getId())
            .allMatch(
                replica -> ReplicaStatuses.isActiveVoter(replica) && !replica.getBackfilling());
  }
}
