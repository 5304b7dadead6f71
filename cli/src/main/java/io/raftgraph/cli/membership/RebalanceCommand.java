package io.raftgraph.cli.membership;

import io.raftgraph.client.RaftGraphClient;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code raftgraph admin rebalance}. */
@Command(name = "rebalance", description = "Even out the replicas and leaders per node.")
public final class RebalanceCommand extends MembershipCommand {
  @Override
  String changeCluster(RaftGraphClient client) {
    rebalance(client, List.of());
    return "The cluster is balanced.";
  }
}
