package io.raftgraph.cli.membership;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.config.HostPort;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph admin add-node}. */
@Command(name = "add-node", description = "Add running, empty nodes and move replicas to them.")
public final class AddNodeCommand extends MembershipCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "HOST:PORT",
      description = "The gRPC addresses of the new nodes.")
  List<HostPort> nodeAddresses = new ArrayList<>();

  @Option(names = "--no-rebalance", description = "Leave the new nodes empty.")
  boolean skipsRebalance;

  @Override
  String changeCluster(RaftGraphClient client) {
    List<NodeInfo> nodes = nodeAddresses.stream().map(this::describeNode).toList();
    nodes.forEach(node -> submitChange(client, MembershipChange.newBuilder().setAddNode(node)));
    List<Integer> nodeIds = nodes.stream().map(NodeInfo::getId).toList();
    if (!skipsRebalance) {
      rebalance(client, nodeIds);
    }
    return "Added the nodes " + nodeIds + ".";
  }
}
