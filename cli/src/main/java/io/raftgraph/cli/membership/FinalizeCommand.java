package io.raftgraph.cli.membership;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.MembershipServiceGrpc;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code raftgraph admin finalize}. */
@Command(
    name = "finalize",
    description =
        "Complete a rolling upgrade: raise the feature level to that of the new release. No node can be rolled back afterwards.")
public final class FinalizeCommand extends MembershipCommand {
  @Override
  String changeCluster(RaftGraphClient client) {
    int level =
        client
            .call(
                MembershipServiceGrpc.getFinalizeUpgradeMethod(),
                FinalizeUpgradeRequest.getDefaultInstance())
            .getFeatureLevel();
    output.getErrorWriter().println("Waiting until all nodes and replicas have the level.");
    waitUntil(() -> hasReachedLevel(client.getStatus(), level));
    return "The cluster has feature level " + level + ".";
  }

  private static boolean hasReachedLevel(StatusResponse status, int level) {
    return status.getNodesList().stream().allMatch(node -> node.getFeatureLevel() >= level)
        && Stream.concat(status.getShardsList().stream(), Stream.of(status.getMetadataGroup()))
            .flatMap(shard -> shard.getReplicasList().stream())
            .allMatch(replica -> replica.getFeatureLevel() >= level);
  }
}
