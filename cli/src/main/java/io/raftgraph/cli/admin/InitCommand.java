package io.raftgraph.cli.admin;

import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.cli.cluster.ClusterReadiness;
import io.raftgraph.cli.cluster.Polling;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin init}. */
@Command(
    name = "init",
    description = "Create a cluster from running, empty nodes. --address must list all of them.")
final class InitCommand implements Runnable {
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(15);

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of shards, which cannot be changed later. Default: 64.")
  int shardCount = ClusterOptions.DEFAULT_SHARD_COUNT;

  @Option(names = "--replicas", paramLabel = "N", description = "Replicas per shard. Default: 3.")
  int replicaCount = ClusterOptions.DEFAULT_REPLICA_COUNT;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    ClusterMap map =
        ClusterInitializer.createCluster(
            connection.createBuilder(), connection.getAddresses(), shardCount, replicaCount);
    long rackCount = map.getNodesList().stream().map(NodeInfo::getRack).distinct().count();
    if (rackCount < replicaCount) {
      output
          .getErrorWriter()
          .printf(
              "warning: %d replicas share %d racks, so the loss of one rack can stop a shard%n",
              replicaCount, rackCount);
    }
    ClientBuilder client = connection.createBuilder();
    String address = connection.getAddresses().getFirst();
    if (!Polling.waitUntil(
        READINESS_TIMEOUT, () -> ClusterReadiness.isClusterComplete(client, address))) {
      throw new CommandException(
          "the cluster was created, but after %d s some shards lack a leader or a replica; check that the nodes reach each other's peer.advertised_address, and run 'raftgraph status'"
              .formatted(READINESS_TIMEOUT.toSeconds()));
    }
    // A node that started late takes over its shards, each of which then briefly lacks a leader.
    Polling.waitUntil(
        TRANSFER_TIMEOUT, () -> ClusterReadiness.hasPreferredLeaders(client, address, map));
    output.printMessage(
        map,
        () ->
            "Created a cluster of %d nodes with %d shards of %d replicas."
                .formatted(map.getNodesCount(), shardCount, replicaCount));
  }
}
