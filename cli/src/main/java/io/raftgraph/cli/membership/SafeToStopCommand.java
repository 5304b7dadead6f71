package io.raftgraph.cli.membership;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.MembershipServiceGrpc;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description =
        "Exit with 0 if every shard keeps a caught-up majority without the given nodes, and no other node is warming up under load, or building the traversal index that must take over.")
public final class SafeToStopCommand implements Callable<Integer> {
  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "ID",
      description = "The nodes to be stopped.")
  List<Integer> nodeIds = new ArrayList<>();

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (RaftGraphClient client = connection.connect()) {
      SafeToStopResponse response =
          client.call(
              MembershipServiceGrpc.getCheckSafeToStopMethod(),
              SafeToStopRequest.newBuilder().addAllNodes(nodeIds).build());
      output.printMessage(
          response, () -> describeResponse(response, client.getTopology().getShardCount()));
      return response.getSafe() ? 0 : 1;
    }
  }

  /** The group with the number {@code shardCount} is the metadata group. */
  static String describeGroups(List<Integer> groups, int shardCount) {
    List<Integer> shards = groups.stream().filter(group -> group < shardCount).toList();
    if (shards.isEmpty()) {
      return "the metadata group";
    }
    return "the shards " + shards + (groups.contains(shardCount) ? " and the metadata group" : "");
  }

  private static String describeResponse(SafeToStopResponse response, int shardCount) {
    if (response.getSafe()) {
      return "Safe to stop.";
    }
    if (response.getShardsAtRiskCount() == 0 && response.getBuildingIndexNodesCount() > 0) {
      return "Not safe to stop yet: the nodes "
          + response.getBuildingIndexNodesList()
          + " are still building their traversal index.";
    }
    return response.getShardsAtRiskCount() > 0
        ? "Not safe to stop: "
            + describeGroups(response.getShardsAtRiskList(), shardCount)
            + " would lack a majority of connected, caught-up replicas with the retained log; see 'raftgraph status'."
        : "Not safe to stop yet: the nodes "
            + response.getColdNodesList()
            + " are still warming up.";
  }
}
