package io.raftgraph.cli.membership;

import io.raftgraph.client.RaftGraphClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph admin remove-node}. */
@Command(
    name = "remove-node",
    description = "Drain a running or dead node and remove it from the cluster.")
public final class RemoveNodeCommand extends MembershipCommand {
  @Option(names = "--node", required = true, paramLabel = "ID", description = "The node to remove.")
  int nodeId;

  @Override
  String changeCluster(RaftGraphClient client) {
    removeNode(client, nodeId);
    return "Removed node " + nodeId + "; stop it and delete its data directory.";
  }
}
