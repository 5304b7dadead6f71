package io.raftgraph.cli.membership;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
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
        "Exit with 0 if every shard keeps a caught-up majority without the given nodes, and no other node is warming up under load.")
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
    SafeToStopResponse response =
        connection.callMethod(
            MembershipServiceGrpc.getCheckSafeToStopMethod(),
            SafeToStopRequest.newBuilder().addAllNodes(nodeIds).build());
    output.printMessage(response, () -> describeResponse(response));
    return response.getSafe() ? 0 : 1;
  }

  private static String describeResponse(SafeToStopResponse response) {
    if (response.getSafe()) {
      return "Safe to stop.";
    }
    return response.getShardsAtRiskCount() > 0
        ? "Not safe to stop: the shards "
            + response.getShardsAtRiskList()
            + " would lack a majority of connected, caught-up replicas with the retained log; see 'raftgraph status'."
        : "Not safe to stop yet: the nodes "
            + response.getColdNodesList()
            + " are still warming up.";
  }
}
