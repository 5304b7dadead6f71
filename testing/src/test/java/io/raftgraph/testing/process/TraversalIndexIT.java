package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.testing.history.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraversalIndexIT {
  private static final int DEDICATED_NODE = 4;

  @TempDir Path directory;

  @Test
  void promisesHoldWhileIndexNodesAndLeadersAreKilledAndPaused() {
    try (TestCluster cluster =
        TestCluster.startWithProxy(
            directory,
            options ->
                FaultSoak.useSmallFiles(
                    options
                        .setNodeCount(DEDICATED_NODE)
                        .putSetting("node.traversal_index", "true")
                        .putSetting("index.checkpoint.interval", "1s")
                        .putNodeSetting(DEDICATED_NODE, "node.holds_replicas", "false")))) {
      try (CheckedLoad load = new CheckedLoad(cluster, 1)) {
        load.awaitProgress();
        cluster.getClient().applySchema(Workload.createIndexSchema(true, List.of("out", "in")));
        assertThat(cluster.runCommand("status").output()).containsPattern("4 +READY +4 of 4");
        load.awaitProgress();
        awaitNodeStatus(cluster, node -> getCount(node, "index.checkpoint.writes") >= 4);

        ProcessFault.KILL.injectAndHeal(cluster, load, DEDICATED_NODE);
        ProcessFault.PAUSE.injectAndHeal(cluster, load, cluster.awaitLeader(0));
        ProcessFault.KILL.injectAndHeal(cluster, load, cluster.awaitLeader(0));

        NodeStatus restarted =
            awaitNodeStatus(
                cluster,
                node -> node.getTraversalIndex().getState() == TraversalIndexStatus.State.READY);
        assertThat(getCount(restarted, "index.checkpoint.loads")).isEqualTo(4);
        awaitNodeStatus(cluster, node -> getCount(node, "query.index.answers") > 0);
        assertThat(load.stopAndCheck()).isGreaterThan(1000);
      }
    }
  }

  private static NodeStatus awaitNodeStatus(TestCluster cluster, Predicate<NodeStatus> condition) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.getClient().getStatus().getNodes(DEDICATED_NODE - 1), condition);
  }

  private static double getCount(NodeStatus node, String name) {
    return node.getCountersOrDefault("raftgraph." + name, 0);
  }
}
