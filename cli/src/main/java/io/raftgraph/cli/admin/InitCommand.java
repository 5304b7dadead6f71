package io.raftgraph.cli.admin;

import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.protocol.v1.ClusterMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin init}. */
@Command(
    name = "init",
    description = "Create a cluster from running, empty nodes. --address must list all of them.")
final class InitCommand implements Runnable {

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
    ClusterInitializer.awaitCluster(connection, map, output.getErrorWriter());
    output.printMessage(
        map,
        () ->
            "Created a cluster of %d nodes with %d shards of %d replicas."
                .formatted(map.getNodesCount(), shardCount, replicaCount));
  }
}
