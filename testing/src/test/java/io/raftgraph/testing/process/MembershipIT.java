package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CredentialServiceGrpc;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.server.security.AccessTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipIT {
  @TempDir Path directory;

  @Test
  void clusterGrowsToSixNodesAndShrinksToTheNewOnes() {
    try (TestCluster cluster = TestCluster.start(directory, FaultSoak::useSmallFiles);
        CheckedLoad load = new CheckedLoad(cluster, 2)) {
      load.awaitProgress();
      List<String> addresses =
          Stream.of("rack-1", "rack-2", "rack-3")
              .map(rack -> cluster.launchSpareNode(rack).grpcAddress())
              .toList();

      cluster
          .runCommand(
              "admin",
              "add-node",
              addresses.get(0),
              addresses.get(1),
              addresses.get(2),
              "--wait=90s")
          .requireSuccess();

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(countReplicas(cluster))
                      .isEqualTo(Map.of(1, 2L, 2, 2L, 3, 2L, 4, 2L, 5, 2L, 6, 2L)));
      load.awaitProgress();
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster
            .runCommand("admin", "remove-node", "--node=" + nodeId, "--wait=90s")
            .requireSuccess();
        cluster.stopNodes(nodeId);
      }
      load.awaitProgress();
      assertThat(countReplicas(cluster)).isEqualTo(Map.of(4, 4L, 5, 4L, 6, 4L));
      assertThat(load.stopAndCheck()).isPositive();
    }
  }

  @Test
  void deadNodeIsReplacedAlthoughTheMetadataLeaderCrashesDuringTheMoves() {
    try (TestCluster cluster = TestCluster.start(directory, FaultSoak::useSmallFiles);
        CheckedLoad load = new CheckedLoad(cluster, 3)) {
      load.awaitProgress();
      cluster.killNodes(1);
      String address = cluster.launchSpareNode("rack-1").grpcAddress();

      assertThat(
              cluster
                  .runCommand("admin", "replace-node", "--node=1", "--with=" + address, "--wait=0s")
                  .errorOutput())
          .contains("saved but not complete");
      int metadataLeader =
          await()
              .until(
                  () -> cluster.getClient().getStatus().getMetadataGroup().getLeader(),
                  nodeId -> nodeId != 0);
      cluster.killNodes(metadataLeader);
      cluster.startNodes(metadataLeader);

      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> countReplicas(cluster).equals(Map.of(2, 4L, 3, 4L, 4, 4L)));
      cluster.runCommand("admin", "replace-node", "--node=1", "--with=" + address).requireSuccess();
      cluster.killNodes(2);
      load.awaitProgress();
      assertThat(load.stopAndCheck()).isPositive();
    }
  }

  @Test
  void replacementOfAnUnknownNodeAddsNoNode() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      String address = cluster.launchSpareNode("rack-1").grpcAddress();

      CommandResult result =
          cluster.runCommand("admin", "replace-node", "--node=11", "--with=" + address);

      assertThat(result.errorOutput()).contains("11");
      assertThat(cluster.getClient().getStatus().getNodesCount()).isEqualTo(3);
    }
  }

  @Test
  void replicasOfNodeThatStaysDeadAreRebuilt() {
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                options -> options.setNodeCount(4).putSetting("node.dead.timeout", "5s"));
        CheckedLoad load = new CheckedLoad(cluster, 4)) {
      load.awaitProgress();

      cluster.killNodes(1);

      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> countReplicas(cluster).equals(Map.of(2, 4L, 3, 4L, 4, 4L)));
      assertThat(load.stopAndCheck()).isPositive();
    }
  }

  @Test
  void rollingRestartAndLeaderTransferFailNoRequest() {
    try (TestCluster cluster = TestCluster.start(directory);
        CheckedLoad load = new CheckedLoad(cluster, 5)) {
      for (int nodeId : List.of(1, 2, 3)) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    cluster.runCommand("admin", "safe-to-stop", "--node=" + nodeId).exitCode()
                        == 0);
        cluster.stopNodes(nodeId);
        load.awaitProgress();
        assertThat(
                cluster.runCommand("admin", "safe-to-stop", "--node=" + (nodeId % 3 + 1)).output())
            .startsWith("Not safe");
        cluster.startNodes(nodeId);
      }
      for (int shard = 0; shard < cluster.getClient().getTopology().getShardCount(); shard++) {
        cluster.awaitPreferredLeader(shard);
      }
      cluster
          .runCommand("admin", "transfer-leader", "--shard=0", "--node=3", "--wait=60s")
          .requireSuccess();

      assertThat(load.stopAndCheck()).isPositive();
      assertThat(load.getFailedOperations()).isEmpty();
    }
  }

  @Test
  void noNodeIsSafeToStopWhileAnotherIsDead() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      cluster.killNodes(3);

      for (int nodeId : List.of(1, 2)) {
        var result = cluster.runCommand("admin", "safe-to-stop", "--node=" + nodeId);
        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains("would lack a majority");
      }
    }
  }

  @Test
  void adminTokenAddsANodeAfterTheRootTokenIsRevoked() throws IOException {
    String rootToken = AccessTokens.generateToken();
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(1)
                    .setCredentials(new ClientCredentials(null, rootToken))
                    .putSetting("security.root_token_hash", AccessTokens.hashToken(rootToken)))) {
      String readToken = createToken(cluster, "reader", AccessRole.ROLE_READ);
      String adminToken = createToken(cluster, "operator", AccessRole.ROLE_ADMIN);
      String tokenOption =
          "--token-file=" + Files.writeString(directory.resolve("token"), adminToken);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster.runCommand("admin", "token", "revoke", "root", tokenOption).exitCode()
                      == 0);
      String address = cluster.launchSpareNode("rack-1").grpcAddress();
      ClientBuilder client =
          RaftGraphClient.newBuilder(List.of(address)).setTimeout(TestCluster.TIMEOUT);
      // On a loaded machine, the node can listen before its seed has answered.
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () ->
                              ClusterInitializer.describeNode(client.setToken(readToken), address))
                      .hasMessageStartingWith("UNAUTHENTICATED"));
      assertThatThrownBy(() -> ClusterInitializer.describeNode(client.setToken(rootToken), address))
          .hasMessageStartingWith("UNAUTHENTICATED");
      assertThatThrownBy(
              () ->
                  client
                      .setToken(adminToken)
                      .callNode(
                          address,
                          NodeServiceGrpc.getPrepareInitMethod(),
                          PrepareInitRequest.getDefaultInstance()))
          .hasMessageStartingWith("UNAUTHENTICATED");

      // On a loaded machine, the node can listen before its seed has answered.
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  cluster
                      .runCommand("admin", "add-node", address, "--no-rebalance", tokenOption)
                      .requireSuccess());
    }
  }

  private static String createToken(TestCluster cluster, String name, AccessRole role) {
    return cluster
        .getClient()
        .call(
            CredentialServiceGrpc.getCreateCredentialMethod(),
            CreateCredentialRequest.newBuilder().setName(name).addRoles(role).build())
        .getToken();
  }

  private static Map<Integer, Long> countReplicas(TestCluster cluster) {
    return cluster.getClient().getStatus().getShardsList().stream()
        .flatMap(shard -> shard.getReplicasList().stream())
        .collect(Collectors.groupingBy(ReplicaStatus::getNode, Collectors.counting()));
  }
}
