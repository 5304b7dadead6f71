package io.raftgraph.cli.admin;

import io.raftgraph.bulk.policy.SchemaChanges;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.StorageServiceGrpc;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin force-leader}. */
@Command(
    name = "force-leader",
    description = {
      "Continue with the reachable nodes after a majority of some replicas is permanently lost.",
      "Every shard without a majority is rebuilt from its best remaining replica. Saved writes that this replica lacks are lost, and the shard's resume tokens become invalid. The unreachable nodes can return only with empty data directories.",
      ForceLeaderCommand.WARNING
    })
public final class ForceLeaderCommand implements Callable<Integer> {
  static final String WARNING =
      "The unreachable nodes must be stopped. A majority that is only cut off goes on serving as a separate cluster.";

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--accept-data-loss",
      description = "Run the plan. Without it, the command only prints the plan and fails.")
  boolean acceptDataLoss;

  @Option(
      names = "--shard",
      split = ",",
      paramLabel = "N",
      description =
          "Fail unless the first of these shards is lost. The number of shards names the metadata group.")
  List<Integer> shards = new ArrayList<>();

  @Option(names = "--node", paramLabel = "ID", description = "Fail unless this node answers.")
  int nodeId;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "How long to wait until the lost groups have leaders. Default: 1h.")
  Duration waitTimeout = Duration.ofHours(1);

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    output.getErrorWriter().println("warning: " + WARNING);
    ForceLeaderRequest.Builder request =
        ForceLeaderRequest.newBuilder().setNode(nodeId).setAcceptDataLoss(acceptDataLoss);
    shards.stream().findFirst().ifPresent(request::setShard);
    try (RaftGraphClient client = connection.connect()) {
      ForceLeaderResponse response =
          client.call(StorageServiceGrpc.getForceLeaderMethod(), request.build(), CALL_TIMEOUT);
      output.printMessage(response, response::getDescription);
      return awaitLeaders(client, response.getPlan());
    }
  }

  /** A survivor may have missed the deletes that let the stored data satisfy the schema. */
  private void rescanSchema(RaftGraphClient client) {
    PrintWriter errorOutput = output.getErrorWriter();
    try {
      GetSchemaResponse current = client.getSchema();
      // A pending change scans the rebuilt shards itself, and another apply would cancel it.
      if (current.hasPendingSchema() || current.getSchema().equals(Schema.getDefaultInstance())) {
        return;
      }
      errorOutput.println("The cluster serves. Checking the stored data against the schema...");
      errorOutput.flush();
      SchemaChanges.sendSchema(
          client,
          ApplySchemaRequest.newBuilder()
              .setSchema(current.getSchema())
              .setExpectedVersion(current.getVersion())
              .setRescan(true)
              .build(),
          errorOutput);
      errorOutput.println("The data satisfies the schema.");
    } catch (RaftGraphException e) {
      errorOutput.println(
          e.getDetail().getSchemaViolationsCount() > 0
              ? "warning: the rebuild has brought back elements that violate the schema, such as those above. Delete or correct them, and run `raftgraph schema apply --rescan FILE`."
              : "warning: the check has ended with %s. Run `raftgraph schema apply --rescan FILE`."
                  .formatted(e.getCode()));
    }
  }

  private int awaitLeaders(RaftGraphClient client, RecoveryPlan plan) throws InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      StatusResponse status = client.getStatus();
      List<Integer> pendingShards =
          plan.getLostGroupsList().stream()
              .map(LostGroup::getShard)
              .filter(
                  shard ->
                      (shard < status.getShardsCount()
                                  ? status.getShards(shard)
                                  : status.getMetadataGroup())
                              .getLeader()
                          == 0)
              .toList();
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
      if (pendingShards.isEmpty()) {
        output
            .getErrorWriter()
            .printf("All lost groups have leaders after %.1f s.%n", elapsed.toMillis() / 1e3);
        if (plan.getLostGroupsList().stream()
            .anyMatch(group -> group.getShard() < status.getShardsCount())) {
          rescanSchema(client);
        }
        return 0;
      }
      if (elapsed.compareTo(waitTimeout) >= 0) {
        output
            .getErrorWriter()
            .printf(
                "The shards %s have no leader yet. If another node has failed, restart it or repeat the command.%n",
                pendingShards);
        return 1;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
