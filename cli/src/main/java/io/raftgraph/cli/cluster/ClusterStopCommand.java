package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.cli.common.OutputOptions;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code raftgraph cluster stop}. */
@Command(name = "stop", description = "Stop nodes. Their data stays in DIR.")
final class ClusterStopCommand implements Runnable {
  @Mixin NodeSelection selection = new NodeSelection();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    LocalCluster cluster = LocalCluster.open(selection.directory, ClientCredentials.NONE);
    List<Integer> nodeIds = selection.getNodeIds(cluster);
    cluster.stopNodes(nodeIds);
    output
        .getWriter()
        .println(output.isJson() ? cluster.toJson() : "Stopped nodes " + nodeIds + ".");
  }
}
