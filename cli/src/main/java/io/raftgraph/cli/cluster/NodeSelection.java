package io.raftgraph.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select nodes of a local cluster. */
final class NodeSelection {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  Path directory = Path.of("");

  @Option(
      names = "--node",
      paramLabel = "ID",
      description = "Only this node of an existing cluster. Repeatable.")
  List<Integer> nodeIds = new ArrayList<>();

  List<Integer> getNodeIds(LocalCluster cluster) {
    return nodeIds.isEmpty() ? cluster.getNodeIds() : nodeIds;
  }
}
