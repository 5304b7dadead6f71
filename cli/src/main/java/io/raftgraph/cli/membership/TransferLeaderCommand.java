package io.raftgraph.cli.membership;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.MembershipChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph admin transfer-leader}. */
@Command(
    name = "transfer-leader",
    description = "Make a replica the preferred leader of its shard.")
public final class TransferLeaderCommand extends MembershipCommand {
  @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard.")
  int shard;

  @Option(
      names = "--node",
      required = true,
      paramLabel = "ID",
      description = "The node that is to lead.")
  int nodeId;

  @Override
  String changeCluster(RaftGraphClient client) {
    submitChange(
        client,
        MembershipChange.newBuilder()
            .setPreferLeader(
                MembershipChange.PreferLeader.newBuilder().setShard(shard).setNode(nodeId)));
    waitUntil(() -> client.getStatus().getShards(shard).getLeader() == nodeId);
    return "Node " + nodeId + " leads shard " + shard + ".";
  }
}
