package io.raftgraph.cli.membership;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.MembershipServiceGrpc;
import io.raftgraph.protocol.v1.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin confirm-disk}. */
@Command(
    name = "confirm-disk",
    description =
        "State that a node was only rebooted, so that its replicas vote without waiting for a dead node. If its data directory was restored, replaced or moved, this can lose saved writes. Exits with 1 if a replica is still recovering.")
public final class ConfirmDiskCommand implements Callable<Integer> {
  @Option(names = "--node", required = true, paramLabel = "ID", description = "The rebooted node.")
  int nodeId;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (RaftGraphClient client = connection.connect()) {
      NodeStatus node =
          client.getStatus().getNodesList().stream()
              .filter(candidate -> candidate.getId() == nodeId)
              .findFirst()
              .orElseThrow(() -> new CommandException("node " + nodeId + " is not in the cluster"));
      if (!node.getReachable()) {
        throw new CommandException("node " + nodeId + " is unreachable; start it first");
      }
      ConfirmDiskResponse response =
          client.call(
              MembershipServiceGrpc.getConfirmDiskMethod(),
              ConfirmDiskRequest.newBuilder().setNode(nodeId).setBootId(node.getBootId()).build());
      output.printMessage(
          response, () -> describeResponse(response, client.getTopology().getShardCount()));
      return response.getRefusedShardsCount() == 0 ? 0 : 1;
    }
  }

  private String describeResponse(ConfirmDiskResponse response, int shardCount) {
    List<String> lines = new ArrayList<>();
    if (response.getConfirmedShardsCount() > 0) {
      lines.add(
          "Confirmed: " + describeGroups(response.getConfirmedShardsList(), shardCount) + ".");
    }
    if (response.getRefusedShardsCount() > 0) {
      lines.add(
          "Not confirmed: "
              + describeGroups(response.getRefusedShardsList(), shardCount)
              + ". Such a replica is still loading, reaches too few voters, or recovers for another reason than a reboot; see 'raftgraph status'.");
    }
    return lines.isEmpty()
        ? "Node " + nodeId + " has no recovering replica."
        : String.join("\n", lines);
  }

  private static String describeGroups(List<Integer> shards, int shardCount) {
    return SafeToStopCommand.describeGroups(shards.stream().sorted().toList(), shardCount);
  }
}
