package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands before and during the failure of a rack. */
class RackFailureIT {
  @TempDir Path directory;

  @Test
  void commandsNameTheGroupsThatDependOnOneRack() {
    try (TestCluster cluster =
        TestCluster.start(
            directory, options -> options.setNodeCount(4).setRackCount(2).setShardCount(8))) {
      String status = cluster.runCommand("status").output();
      String verdict = cluster.runCommand("admin", "safe-to-stop", "--node=1,2,3").output();

      assertThat(status)
          .doesNotContain("No problems")
          .contains("the rack rack-1 would leave no majority")
          .contains("the rack rack-2 would leave no majority")
          .containsOnlyOnce("and the metadata group:");
      assertThat(verdict)
          .contains("the shards [0, 1, 2, 3, 4, 5, 6, 7] and the metadata group would lack");
    }
  }

  @Test
  void metricsReportAShardThatHasLostAllItsReplicas() {
    try (TestCluster cluster =
        TestCluster.start(
            directory, options -> options.setNodeCount(2).setReplicaCount(1).setShardCount(2))) {
      awaitMetric(cluster, "raftgraph_shards_unreachable 0.0");

      cluster.killNodes(2);

      awaitMetric(cluster, "raftgraph_shards_unreachable 1.0");
      awaitMetric(cluster, "raftgraph_replicas_leaderless 0.0");
    }
  }

  private static void awaitMetric(TestCluster cluster, String sample) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(cluster.sendGet(1, "/metrics").body()).contains(sample));
  }

  @Test
  void commandsUseTheMajorityWhileTheFirstAddressesAreCutOff() throws IOException {
    Path input = Files.writeString(directory.resolve("accounts.csv"), "id,risk\na1,3\n");
    String sourceOption = "--dir=" + directory.resolve("source-backup");
    try (TestCluster source =
        TestCluster.start(directory.resolve("source"), options -> options.setNodeCount(1))) {
      source.runCommand("write", "--source=a:1", "--label=used", "--target=a:2").requireSuccess();
      source.runCommand("backup", sourceOption).requireSuccess();
    }
    try (TestCluster cluster =
        TestCluster.startWithProxy(
            directory.resolve("cluster"),
            options -> {
              options.setNodeCount(5).setShardCount(2);
              for (int nodeId = 1; nodeId <= 5; nodeId++) {
                options.putNodeSetting(nodeId, "node.rack", "rack-" + Math.max(1, nodeId - 2));
              }
            })) {
      assertThat(cluster.runCommand("status").output()).doesNotContain("no majority");
      for (int isolatedNode : List.of(1, 2, 3)) {
        for (int connectedNode : List.of(4, 5)) {
          cluster.getNetwork().cut(isolatedNode, connectedNode);
          cluster.getNetwork().cut(connectedNode, isolatedNode);
        }
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster.sendGet(1, "/v1/status").body().contains("no leader")
                      && !cluster.sendGet(4, "/v1/status").body().contains("no leader"));

      cluster.runCommand("restore", sourceOption).requireSuccess();
      cluster.runCommand("backup", "--dir=" + directory.resolve("backup")).requireSuccess();
      cluster
          .runCommand(
              "import",
              "--vertices=" + input,
              "--label=account",
              "--key=id",
              "--progress-file=" + directory.resolve("progress.json"))
          .requireSuccess();
      cluster.runCommand("export", directory.resolve("graph.jsonl").toString()).requireSuccess();
      cluster.runCommand("admin", "token", "create", "reader", "--roles=read").requireSuccess();
      cluster.runCommand("admin", "ttl", "list").requireSuccess();
      CommandResult verification = cluster.runCommand("verify");

      assertThat(directory.resolve("graph.jsonl")).content().contains("a1", "used");
      assertThat(verification.output() + verification.errorOutput())
          .doesNotContain("NO_QUORUM", "no reachable leader");
    }
  }
}
