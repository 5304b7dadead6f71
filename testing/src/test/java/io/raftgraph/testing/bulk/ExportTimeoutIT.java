package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTimeoutIT {
  @TempDir private Path directory;

  @Test
  void exportFailsWhileAShardHasNoMajority() {
    try (TestCluster cluster =
        TestCluster.start(directory.resolve("cluster"), options -> options.setNodeCount(4))) {
      // The metadata group keeps its leader and its majority.
      List<Integer> keptNodes = awaitMetadataNodes(cluster).subList(0, 2);
      cluster.killNodes(
          Stream.of(1, 2, 3, 4)
              .filter(nodeId -> !keptNodes.contains(nodeId))
              .toArray(Integer[]::new));

      assertThat(runFailingExport(cluster, "3s")).contains("was unavailable for 3000 ms");
    }
  }

  /** An export first reads the TTLs and the schema from the metadata group. */
  @Test
  void exportFailsWhileTheMetadataGroupHasNoMajority() {
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      List<Integer> nodes = awaitMetadataNodes(cluster);
      cluster.killNodes(nodes.get(0), nodes.get(1));

      assertThat(runFailingExport(cluster, "10s")).contains("NO_QUORUM", "the metadata group");
    }
  }

  /** Waits until the first of the returned nodes leads the metadata group. */
  private static List<Integer> awaitMetadataNodes(TestCluster cluster) {
    ShardStatus metadata =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> cluster.getClient().getStatus().getMetadataGroup(),
                status -> status.getLeader() == status.getReplicas(0).getNode());
    return metadata.getReplicasList().stream().map(ReplicaStatus::getNode).toList();
  }

  /** Returns the error output. */
  private String runFailingExport(TestCluster cluster, String timeout) {
    Path file = directory.resolve("graph.jsonl");
    CompletableFuture<CommandResult> export =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand("export", file.toString(), "--timeout=" + timeout));

    assertThat(export).succeedsWithin(TestCluster.TIMEOUT);
    assertThat(export.join().exitCode()).isNotZero();
    assertThat(file).doesNotExist();
    return export.join().errorOutput();
  }
}
