package io.raftgraph.cli.admin;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.StorageServiceGrpc;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin force-leader}. */
@Command(
    name = "force-leader",
    description = {
      "Make one replica the only voter of a shard that has permanently lost its majority.",
      "Saved writes that this replica lacks are lost, the shard's resume tokens become invalid, and other replicas discard their data when they return.",
      ForceLeaderCommand.WARNING
    })
public final class ForceLeaderCommand implements Runnable {
  static final String WARNING =
      "The shard's other replicas must be stopped. A majority that is only cut off goes on serving the old history, and the writes that it saves are lost when the network heals.";

  @Option(
      names = "--shard",
      required = true,
      split = ",",
      paramLabel = "N",
      description = "The shards. The number of shards names the metadata group.")
  List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--node",
      required = true,
      paramLabel = "ID",
      description = "The surviving node; choose the highest applied index in 'raftgraph status'.")
  int nodeId;

  @Option(names = "--accept-data-loss", required = true, description = "Confirm the override.")
  boolean acceptDataLoss;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    output.getErrorWriter().println("warning: " + WARNING);
    try (RaftGraphClient client = connection.connect()) {
      int skippedCount = 0;
      for (int shard : shards) {
        try {
          overrideShard(client, shard);
        } catch (RaftGraphException e) {
          // An earlier run may have failed after this shard. Any other leader ends the command,
          // because its node may also hold the remaining shards.
          if (e.getCode() != ErrorCode.CONDITION_FAILED
              || findLeader(client, shard) != nodeId
              || ++skippedCount == shards.size()) {
            throw e;
          }
          output.getErrorWriter().println("Skipped: " + e.getDetail().getMessage());
        }
      }
    }
  }

  private void overrideShard(RaftGraphClient client, int shard) {
    ForceLeaderResponse response =
        client.call(
            StorageServiceGrpc.getForceLeaderMethod(),
            ForceLeaderRequest.newBuilder()
                .setShard(shard)
                .setNode(nodeId)
                .setAcceptDataLoss(acceptDataLoss)
                .build());
    output.printMessage(
        response,
        () ->
            "Node %d continues shard %d after index %d, in a new history."
                .formatted(nodeId, shard, response.getLastIndex()));
  }

  private static int findLeader(RaftGraphClient client, int shard) {
    StatusResponse status = client.getStatus();
    return (shard < status.getShardsCount() ? status.getShards(shard) : status.getMetadataGroup())
        .getLeader();
  }
}
