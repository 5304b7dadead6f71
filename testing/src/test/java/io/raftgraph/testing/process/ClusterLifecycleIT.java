package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.cluster.ClusterReadiness;
import io.raftgraph.cli.cluster.Directories;
import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.cluster.LocalNode;
import io.raftgraph.cli.cluster.Polling;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.server.config.NodeDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interrupted, repeated and concurrent commands that create, start and resize a cluster. */
class ClusterLifecycleIT {
  @TempDir Path directory;

  @Test
  void nodesThatMissInitStillFoundTheirGroups() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(4))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 3);

      sendInit(launcher, 1, requests);

      launcher.awaitComplete();
      // An Init that is merely late succeeds too.
      sendInit(launcher, 4, requests);
    }
  }

  @Test
  void nodesWithoutSeedsCompleteAnInterruptedInitAfterARestart() {
    try (TestCluster cluster =
        TestCluster.start(directory, options -> options.putSetting("cluster.seeds", ""))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 3);
      cluster.killNodes(3);
      sendInit(launcher, 1, requests);
      launcher.launchNodes(List.of(3));

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  ClusterReadiness.isClusterComplete(
                      launcher.createClientBuilder(), launcher.getNode(1).grpcAddress()));
    }
  }

  @Test
  void boltSkipsAPortThatIsInUse() throws IOException {
    try (ServerSocket otherProgram = new ServerSocket();
        TestCluster cluster =
            TestCluster.start(
                directory,
                options -> bindSocket(otherProgram, options.setNodeCount(2).getBasePort() + 287))) {
      assertThat(cluster.getLauncher().getNodes())
          .extracting(node -> node.boltAddress())
          .containsExactly(
              "127.0.0.1:" + (otherProgram.getLocalPort() + 1),
              "127.0.0.1:" + (otherProgram.getLocalPort() + 2));
    }
  }

  private static void bindSocket(ServerSocket socket, int port) {
    try {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void runningNodeRestoresItsDeletedWitness() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      Path witnessDirectory =
          NodeDirectories.getDefaultWitnessDirectory(
              Path.of(cluster.getLauncher().getNode(2).dataDirectory()));
      Directories.deleteTree(witnessDirectory);
      await().until(() -> witnessDirectory.resolve("witness").toFile().length() > 0);

      cluster.killNodes(2, 3);
      cluster.startNodes(2);

      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> cluster.sendGet(2, "/health/ready").statusCode() == 200);
    }
  }

  @Test
  void rebalanceEndsWhileANodeIsDownAndARemovalCanBeRepeated() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      String address = cluster.launchSpareNode("rack-1").grpcAddress();
      cluster.runCommand("admin", "add-node", address, "--no-rebalance").requireSuccess();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.sendGet(4, "/health/ready").statusCode() == 200);
      cluster.killNodes(4);
      address = cluster.launchSpareNode("rack-2").grpcAddress();
      cluster.runCommand("admin", "add-node", address, "--no-rebalance").requireSuccess();

      CommandResult result = cluster.runCommand("admin", "rebalance", "--wait=40s");

      result.requireSuccess();
      // Node 5 may still be starting.
      assertThat(result.errorOutput())
          .containsPattern("the nodes \\[4(, 5)?] are unreachable; rebalancing resumes");
      cluster.runCommand("admin", "remove-node", "--node=4").requireSuccess();
      cluster.runCommand("admin", "remove-node", "--node=4").requireSuccess();
      assertThat(cluster.runCommand("admin", "remove-node", "--node=9").errorOutput())
          .contains("the cluster has no node 9");
    }
  }

  @Test
  void startCommandFailsIfNoNodeIsInACluster() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1))) {
      cluster.getLauncher().destroy();
      Path clusterDirectory = cluster.getLauncher().getDirectory();

      CommandResult result = CommandResult.run("cluster", "start", "--dir=" + clusterDirectory);
      LocalCluster.open(clusterDirectory, ClientCredentials.NONE).destroy();

      assertThat(result.exitCode()).isOne();
      assertThat(result.errorOutput()).contains("none is in a cluster");
    }
  }

  @Test
  void startCommandKeepsThePidsThatAnotherHasRecorded() {
    try (TestCluster cluster = TestCluster.start(directory)) {
      cluster.killNodes(2, 3);
      Path clusterDirectory = cluster.getLauncher().getDirectory();
      LocalCluster otherCommand = LocalCluster.open(clusterDirectory, ClientCredentials.NONE);

      otherCommand.launchNodes(List.of(2));
      try {
        cluster.startNodes(3);

        LocalCluster stored = LocalCluster.open(clusterDirectory, ClientCredentials.NONE);
        assertThat(stored.getNodeIds()).allMatch(stored::isRunning);
      } finally {
        otherCommand.killNodes(List.of(2));
      }
    }
  }

  @Test
  void nodeThatRestartsDuringInitStillFoundsItsGroups() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(2))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 1);
      cluster.killNodes(2);

      sendInit(launcher, 1, requests);
      cluster.startNodes(2);

      assertThat(waitForLeaders(cluster)).as("every shard has a leader").isTrue();
    }
  }

  @Test
  void nodeThatLosesItsDiskDuringInitStillFoundsItsGroups() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(2))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 1);
      cluster.killNodes(2);
      Directories.deleteTree(Path.of(launcher.getNode(2).dataDirectory()));

      sendInit(launcher, 1, requests);
      cluster.startNodes(2);

      assertThat(waitForLeaders(cluster)).as("every shard has a leader").isTrue();
    }
  }

  @Test
  void nodeFoundsItsGroupsIfAllNodesRestartDuringInit() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(2))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 1);
      cluster.killNodes(2);

      sendInit(launcher, 1, requests);
      restartNodes(launcher);

      assertThat(waitForLeaders(cluster)).as("every shard has a leader").isTrue();
    }
  }

  @Test
  void emptiedNodeFoundsNoGroupIfAnyNodeMayHaveSentItTheMap() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(3))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 1);
      // Node 3 never meets the process of node 2 that founds the groups.
      cluster.pauseNode(3);
      sendInit(launcher, 1, requests);
      sendInit(launcher, 2, requests);
      cluster.killNodes(2);
      deleteDisk(launcher, 2);
      cluster.resumeNode(3);
      sendInit(launcher, 3, requests);
      cluster.killNodes(1);
      launcher.launchNodes(List.of(2));
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> cluster.sendGet(2, "/health/live").statusCode() == 200);

      cluster.startNodes(1);

      assertThatNodeLeadsNoShard(cluster, 2);
    }
  }

  @Test
  void emptiedLowestNodeFoundsNoGroup() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(2))) {
      LocalCluster launcher = cluster.getLauncher();
      sendInit(launcher, 1, prepareInit(launcher, 1));
      launcher.awaitComplete();
      cluster.killNodes(1);
      deleteDisk(launcher, 1);

      cluster.startNodes(1);

      assertThatNodeLeadsNoShard(cluster, 1);
    }
  }

  @Test
  void replicatedGroupsAreFoundedAfterRestartsAndAnotherPreparation() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(3))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 3);
      restartNodes(launcher);
      prepareRunningNodes(launcher, 3);
      restartNodes(launcher);

      sendInit(launcher, 1, requests);

      launcher.awaitComplete();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loneReplicaThatReturnsToItsPreparedDiskDoesNotStartEmpty(boolean isRebooted)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(2))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 1);
      Path dataDirectory = Path.of(launcher.getNode(2).dataDirectory());
      byte[] nonceFile = Files.readAllBytes(dataDirectory.resolve("init.nonce"));
      sendInit(launcher, 1, requests);
      launcher.awaitComplete();
      cluster.killNodes(2);
      if (isRebooted) {
        deleteDisk(launcher, 2);
      } else {
        Directories.deleteTree(dataDirectory);
      }
      Files.write(Files.createDirectories(dataDirectory).resolve("init.nonce"), nonceFile);

      cluster.startNodes(2);

      assertThat(waitForLeaders(cluster)).as("every shard has a leader").isFalse();
    }
  }

  @Test
  void initAfterAnAbandonedOneAndARestartCreatesAClusterThatExpiresEdges() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1))) {
      LocalCluster launcher = cluster.getLauncher();
      prepareInit(launcher, 1);
      restartNodes(launcher);

      sendInit(launcher, 1, prepareRunningNodes(launcher, 1));

      launcher.awaitComplete();
      String edge =
          """
          {"source": {"label": "account", "key": "a"}, "label": "transfer",
           "target": {"label": "account", "key": "b"}, "key": "1"}\
          """;
      String write = "{\"mutations\": [{\"put_edge\": " + edge + "}]}";
      assertThat(cluster.sendPost(1, "/v1/write", write).statusCode()).isEqualTo(200);
      String policy = "{\"label\": \"transfer\", \"ttl_ms\": 2000}";
      assertThat(cluster.sendPost(1, "/v1/set_edge_ttl", policy).statusCode()).isEqualTo(200);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.sendPost(1, "/v1/get", "{\"edge\": " + edge + "}").body())
                      .containsPattern("\"found\": ?false"));
    }
  }

  @Test
  void nodesThatReturnToTheirPreparedDisksDoNotFoundTheClusterAgain() throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(3))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 3);
      Map<Path, byte[]> nonceFiles = new HashMap<>();
      for (int nodeId : List.of(2, 3)) {
        Path path = Path.of(launcher.getNode(nodeId).dataDirectory(), "init.nonce");
        nonceFiles.put(path, Files.readAllBytes(path));
      }
      sendInit(launcher, 1, requests);
      launcher.awaitComplete();
      cluster.killNodes(1, 2, 3);
      for (Map.Entry<Path, byte[]> file : nonceFiles.entrySet()) {
        assertThat(file.getKey()).doesNotExist();
        Directories.deleteTree(file.getKey().getParent());
        Files.createDirectories(file.getKey().getParent());
        Files.write(file.getKey(), file.getValue());
      }

      launcher.startNodes(List.of(2, 3));
      sendInit(launcher, 2, requests);
      sendInit(launcher, 3, requests);

      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(4),
                  () -> cluster.sendGet(2, "/health/ready").statusCode() == 200))
          .as("node 2 is ready without node 1")
          .isFalse();
      cluster.startNodes(1);
      launcher.awaitComplete();
    }
  }

  @Test
  void initIsRefusedWhileACommandWithOtherNodesHasPreparedOneOfItsNodes() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(2))) {
      LocalCluster launcher = cluster.getLauncher();
      List<InitRequest> requests = prepareInit(launcher, 1);

      assertThat(
              CommandResult.run(
                      "admin",
                      "init",
                      "--shards=1",
                      "--replicas=1",
                      "--address=" + launcher.getNode(2).grpcAddress())
                  .errorOutput())
          .contains("the nodes [1, 2]");

      sendInit(launcher, 1, requests);
      sendInit(launcher, 2, requests);
      launcher.awaitComplete();
    }
  }

  private static boolean waitForLeaders(TestCluster cluster) {
    return Polling.waitUntil(
        Duration.ofSeconds(5),
        () ->
            cluster.getClient().getStatus().getShardsList().stream()
                .allMatch(shard -> shard.getLeader() != 0));
  }

  private static void assertThatNodeLeadsNoShard(TestCluster cluster, int nodeId) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> cluster.sendGet(nodeId, "/v1/status").statusCode() == 200);
    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(3),
                () ->
                    cluster.getClient().getStatus().getShardsList().stream()
                        .anyMatch(shard -> shard.getLeader() == nodeId)))
        .as("node %d leads a shard", nodeId)
        .isFalse();
  }

  /** Also deletes the witness, as a reboot does. */
  private static void deleteDisk(LocalCluster launcher, int nodeId) {
    Path dataDirectory = Path.of(launcher.getNode(nodeId).dataDirectory());
    Directories.deleteTree(NodeDirectories.getDefaultWitnessDirectory(dataDirectory));
    Directories.deleteTree(dataDirectory);
  }

  private static void restartNodes(LocalCluster launcher) {
    launcher.killNodes(launcher.getNodeIds());
    launcher.startNodes(launcher.getNodeIds());
  }

  /** Empties and prepares all nodes, and returns their requests in the order of their ids. */
  private static List<InitRequest> prepareInit(LocalCluster launcher, int replicaCount) {
    launcher.destroy();
    launcher.startNodes(launcher.getNodeIds());
    return prepareRunningNodes(launcher, replicaCount);
  }

  private static List<InitRequest> prepareRunningNodes(LocalCluster launcher, int replicaCount) {
    ClientBuilder client = launcher.createClientBuilder();
    List<String> addresses = launcher.getGrpcAddresses();
    List<Long> nonces =
        addresses.stream()
            .map(
                address ->
                    client
                        .callNode(
                            address,
                            NodeServiceGrpc.getPrepareInitMethod(),
                            PrepareInitRequest.newBuilder()
                                .addAllNodes(launcher.getNodeIds())
                                .addAllPeerAddresses(
                                    launcher.getNodes().stream()
                                        .map(LocalNode::peerAddress)
                                        .toList())
                                .build())
                        .getNonce())
            .toList();
    ClusterMap map =
        Placement.createMap(
                addresses.stream()
                    .map(address -> ClusterInitializer.describeNode(client, address).getNode())
                    .toList(),
                4,
                replicaCount,
                new SplittableRandom(1))
            .toBuilder()
            .addAllInitNonces(nonces)
            .build();

    return nonces.stream()
        .map(nonce -> InitRequest.newBuilder().setClusterMap(map).setNonce(nonce).build())
        .toList();
  }

  private static void sendInit(LocalCluster launcher, int nodeId, List<InitRequest> requests) {
    launcher
        .createClientBuilder()
        .callNode(
            launcher.getNode(nodeId).grpcAddress(),
            NodeServiceGrpc.getInitMethod(),
            requests.get(nodeId - 1));
  }
}
