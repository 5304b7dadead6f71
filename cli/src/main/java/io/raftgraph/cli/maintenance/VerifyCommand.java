package io.raftgraph.cli.maintenance;

import io.raftgraph.bulk.ParallelTasks;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph verify}. */
@Command(
    name = "verify",
    description = "Check that all replicas, and both halves of every edge, agree.",
    footer = {
      "",
      "Runs while the cluster serves. Exits with 1 if anything differs or was not checked."
    })
public final class VerifyCommand implements Callable<Integer> {
  private static final Duration DIGEST_TIMEOUT = Duration.ofMinutes(6);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "Check only this shard, and the other halves of its edges. Repeatable.")
  List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Shards to check at once. Default: 2.")
  int parallelism = 2;

  @Option(names = "--replicas-only", description = "Skip the comparison of edge halves.")
  boolean isReplicasOnly;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    if (parallelism < 1 || parallelism > 256) {
      throw output.createUsageError("--parallel must be from 1 to 256");
    }

    VerifyReport report = new VerifyReport();
    try (RaftGraphClient client = connection.connect()) {
      int shardCount = client.getTopology().getShardCount();
      if (shards.stream().anyMatch(shard -> shard < 0 || shard >= shardCount)) {
        throw output.createUsageError("--shard must be from 0 to " + (shardCount - 1));
      }
      ParallelTasks.runForEach(
          IntStream.range(0, shardCount)
              .filter(shard -> isSelected(shard) || !isReplicasOnly)
              .boxed()
              .toList(),
          parallelism,
          shard -> verifyShard(client, shard, report));
    }
    output.printFields(report.toFields(), report::toText);
    return report.hasPassed() ? 0 : 1;
  }

  private boolean isSelected(int shard) {
    return shards.isEmpty() || shards.contains(shard);
  }

  private void verifyShard(RaftGraphClient client, int shard, VerifyReport report) {
    try {
      if (isSelected(shard)) {
        VerifyReplicasRequest request = VerifyReplicasRequest.newBuilder().setShard(shard).build();
        report.addDigests(
            shard,
            client
                .call(MaintenanceServiceGrpc.getVerifyReplicasMethod(), request, DIGEST_TIMEOUT)
                .getReplicasList());
      }
      if (!isReplicasOnly) {
        verifyEdges(client, shard, report);
      }
    } catch (RaftGraphException e) {
      if (!Errors.isTransient(e.getCode()) && e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      report.addProblem(shard, "not completely checked: " + e.getMessage());
    }
  }

  private void verifyEdges(RaftGraphClient client, int shard, VerifyReport report) {
    VerifyEdgesRequest.Builder request = VerifyEdgesRequest.newBuilder().setShard(shard);
    // Only its other half shows that a selected shard has lost a half.
    if (!isSelected(shard)) {
      request.addAllPeerShards(shards);
    }
    do {
      VerifyEdgesResponse page =
          client.call(MaintenanceServiceGrpc.getVerifyEdgesMethod(), request.build(), PAGE_TIMEOUT);
      report.addPage(page);
      request.setPosition(page.getNextPosition());
    } while (!request.getPosition().isEmpty());
  }
}
