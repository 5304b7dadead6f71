package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.CredentialOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.engine.metadata.Placement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph cluster start}. */
@Command(
    name = "start",
    description = "Create a cluster in DIR, or restart the stopped nodes of the one that is there.")
final class ClusterStartCommand implements Runnable {
  private static final int MAX_NODE_COUNT = 64;
  private static final int MAX_PORT = 65535;

  @Mixin NodeSelection selection = new NodeSelection();

  @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes. Default: 3.")
  @Nullable Integer nodeCount;

  @Option(names = "--shards", paramLabel = "N", description = "The number of shards. Default: 64.")
  @Nullable Integer shardCount;

  @Option(names = "--racks", paramLabel = "N", description = "The number of racks. Default: 3.")
  @Nullable Integer rackCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas per shard. Default: 3, or --nodes if that is lower.")
  @Nullable Integer replicaCount;

  @Option(
      names = "--index-nodes",
      paramLabel = "N",
      description =
          "The nodes that hold a traversal index, if the schema declares one. Default: one per rack.")
  @Nullable Integer indexNodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description =
          "The first port; each node takes three, and one for Bolt from 287 above it. Default: 7400.")
  @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A node setting; see 'raftgraph settings'. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option for the nodes, as in --jvm-option=-Xmx1g. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--empty",
      description = "Start the nodes without creating a cluster, for a restore from an archive.")
  boolean isEmpty;

  @Mixin CredentialOptions credentials = new CredentialOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    if (selection.nodeIds.isEmpty()) {
      ClusterLock.runStartCommand(selection.directory, this::startCluster);
    } else {
      // Such a command creates no cluster, and may wait for a node that another command starts.
      startCluster();
    }
  }

  private void startCluster() {
    LocalCluster cluster =
        LocalCluster.exists(selection.directory) || !selection.nodeIds.isEmpty()
            ? restartCluster()
            : createCluster();
    if (output.isJson()) {
      output.getWriter().println(cluster.toJson());
      return;
    }
    for (int nodeId : selection.getNodeIds(cluster)) {
      LocalNode node = cluster.getNode(nodeId);
      output
          .getWriter()
          .printf(
              "node %d  %s  pid %d  gRPC %s  HTTP %s  Bolt %s%n",
              node.id(),
              node.rack(),
              node.pid(),
              node.grpcAddress(),
              node.httpAddress(),
              node.boltAddress().isEmpty() ? "-" : node.boltAddress());
    }
  }

  private LocalCluster createCluster() {
    ClusterOptions options =
        new ClusterOptions()
            .setDetached(true)
            .setEmpty(isEmpty)
            .addJvmOptions(jvmOptions)
            .setCredentials(credentials.loadCredentials());
    applyOption("--nodes", nodeCount, MAX_NODE_COUNT, options::setNodeCount);
    applyOption("--shards", shardCount, Placement.MAX_SHARD_COUNT, options::setShardCount);
    applyOption("--racks", rackCount, MAX_NODE_COUNT, options::setRackCount);
    applyOption("--replicas", replicaCount, options.nodeCount, options::setReplicaCount);
    applyOption(
        "--base-port",
        basePort,
        MAX_PORT - NodeLayout.getPeerPort(0, options.nodeCount),
        options::setBasePort);
    if (indexNodeCount != null && (indexNodeCount < 0 || indexNodeCount > options.nodeCount)) {
      throw output.createUsageError(
          "--index-nodes must be from 0 to " + options.nodeCount + ", but is " + indexNodeCount);
    }
    options.setIndexNodeCount(Objects.requireNonNullElse(indexNodeCount, options.rackCount));
    settings.forEach(options::putSetting);
    return LocalCluster.create(selection.directory, options);
  }

  private LocalCluster restartCluster() {
    LocalCluster cluster = LocalCluster.open(selection.directory, credentials.loadCredentials());
    if (nodeCount != null
        || shardCount != null
        || rackCount != null
        || replicaCount != null
        || indexNodeCount != null
        || basePort != null
        || !jvmOptions.isEmpty()) {
      output
          .getErrorWriter()
          .println(
              "warning: the cluster exists, so it keeps its nodes, shards, racks, replicas, index nodes, ports and JVM options");
    }
    List<Integer> nodeIds = selection.getNodeIds(cluster);
    if (!settings.isEmpty()) {
      for (int nodeId : nodeIds) {
        cluster.updateSettings(nodeId, settings);
        if (cluster.isRunning(nodeId)) {
          output
              .getErrorWriter()
              .println(
                  "warning: node " + nodeId + " is running; --set applies from its next start");
        }
      }
    }
    cluster.startNodes(nodeIds);
    if (!cluster.isClusterMapAvailable() && !isEmpty) {
      if (cluster.getNodeIds().stream().allMatch(cluster::isRunning)) {
        throw new CommandException(
            "all nodes run, but none is in a cluster, as after an interrupted creation; run 'raftgraph admin init' (with tokens, after 'admin allow-init' for each node), or stop them and delete "
                + cluster.getDirectory());
      }
      output
          .getErrorWriter()
          .println(
              "warning: all running nodes have an empty data directory; they refuse requests until a node with data starts");
    }
    return cluster;
  }

  private void applyOption(String name, @Nullable Integer value, int maximum, IntConsumer setter) {
    if (value == null) {
      return;
    }
    if (value < 1 || value > maximum) {
      throw output.createUsageError(name + " must be from 1 to " + maximum + ", but is " + value);
    }
    setter.accept(value);
  }
}
