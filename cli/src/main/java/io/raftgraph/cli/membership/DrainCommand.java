package io.raftgraph.cli.membership;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.MembershipChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph admin drain}. */
@Command(name = "drain", description = "Move all replicas off a node.")
public final class DrainCommand extends MembershipCommand {
  @Option(names = "--node", required = true, paramLabel = "ID", description = "The node to drain.")
  int nodeId;

  @Option(names = "--cancel", description = "Let the node hold replicas again.")
  boolean isCancellation;

  @Override
  String changeCluster(RaftGraphClient client) {
    if (isCancellation) {
      submitChange(client, MembershipChange.newBuilder().setUndrainNode(nodeId));
      return "Node " + nodeId + " may hold replicas again; 'admin rebalance' moves some to it.";
    }
    drainNode(client, nodeId);
    return "Node " + nodeId + " holds no replica.";
  }
}
