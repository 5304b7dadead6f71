package io.raftgraph.testing.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.config.ConfigFile;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts, restarts and misconfigures nodes as an operator does. */
class OperationsIT {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.startWithProxy(directory, _ -> {});
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void awaitReadyNodes() {
    cluster.getLauncher().getNodeIds().forEach(nodeId -> awaitReadiness(nodeId, 200));
  }

  private static void awaitReadiness(int nodeId, int expectedStatusCode) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.sendGet(nodeId, "/health/ready").statusCode() == expectedStatusCode);
  }

  private static CommandResult runClusterCommand(String action, int nodeId) {
    return CommandResult.run(
        "cluster", action, "--dir=" + directory, "--node=" + nodeId, "--format=json");
  }

  /**
   * Increments a counter until {@code isDone}, and checks after each increment that it applied
   * once.
   */
  private static void incrementCounter(String key, AtomicBoolean isDone) {
    VertexId vertex = Elements.createVertexId("counter", key);
    Mutation increment =
        Mutation.newBuilder()
            .setPutVertex(
                PutVertex.newBuilder()
                    .setVertex(vertex)
                    .addIncrements(Elements.createProperty("count", 1L)))
            .build();
    for (long expected = 1; !isDone.get(); expected++) {
      cluster.getClient().write(increment);
      assertThat(cluster.getClient().get(vertex).getProperties(0).getIntegerValue())
          .isEqualTo(expected);
    }
  }

  @Test
  void rollingRestartFailsNoRequest() throws Exception {
    AtomicBoolean isDone = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var writers =
          IntStream.range(0, 6)
              .mapToObj(
                  index ->
                      CompletableFuture.runAsync(
                          () -> incrementCounter("c" + index, isDone), executor))
              .toList();
      try {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
          cluster.stopNodes(nodeId);
          assertThat(Files.readString(cluster.getLauncher().getLogFile(nodeId)))
              .containsSubsequence("handing over leadership", "stopped");
          cluster.startNodes(nodeId);
          awaitReadiness(nodeId, 200);
        }
      } finally {
        isDone.set(true);
      }
      writers.forEach(CompletableFuture::join);
    }
  }

  @Test
  void isolatedNodeIsNotReadyAndStatusPutsItFirst() {
    cluster.getNetwork().isolate(3);
    try {
      awaitReadiness(3, 503);
      assertThat(cluster.sendGet(3, "/health/live").statusCode()).isEqualTo(200);
      assertThat(
              CommandResult.run(
                      "status",
                      "--timeout=60s",
                      "--address",
                      cluster.getLauncher().getNode(1).grpcAddress())
                  .output())
          .containsSubsequence("Remedy:", "2 of 3 nodes are reachable", "node 3 UNREACHABLE");
    } finally {
      cluster.getNetwork().heal();
    }
  }

  @Test
  void onlyTheOwnerCanReadADataDirectory() throws IOException {
    Path dataDirectory = Path.of(cluster.getLauncher().getNode(1).dataDirectory());

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dataDirectory)))
        .isEqualTo("rwx------");
  }

  @Test
  void initReturnsWhenEveryShardHasALeader(@TempDir Path launcherDirectory) {
    try (TestCluster launcher =
        TestCluster.start(launcherDirectory, options -> options.setNodeCount(1))) {
      String addresses =
          IntStream.rangeClosed(1, 3)
              .mapToObj(rack -> launcher.launchSpareNode("rack-" + rack).grpcAddress())
              .collect(Collectors.joining(","));

      CommandResult.run("admin", "init", "--timeout=60s", "--address", addresses).requireSuccess();

      assertThat(CommandResult.run("status", "--timeout=60s", "--address", addresses).output())
          .contains("64 of 64 shards have a leader");
    }
  }

  @Test
  void secondInitIsRefused() {
    CommandResult result = cluster.runCommand("admin", "init");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("already in a cluster");
  }

  @Test
  void initWithTooFewAddressesNamesTheOptions() {
    String address = cluster.getLauncher().getNode(1).grpcAddress();

    assertThat(
            CommandResult.run("admin", "init", "--timeout=60s", "--address", address).errorOutput())
        .contains("--replicas is 3, but --address lists only 1");
  }

  @Test
  void commandWithAnHttpAddressAsksForTheGrpcAddress() {
    String address = cluster.getLauncher().getNode(1).httpAddress();

    assertThat(CommandResult.run("status", "--address", address).errorOutput())
        .contains("not its HTTP address");
  }

  @Test
  void nodeWithADamagedIdentityFileStarts() throws IOException {
    cluster.killNodes(1);
    Path file = Path.of(cluster.getLauncher().getNode(1).dataDirectory(), "node.identity");
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("node.id=1", "node.id=3"), ISO_8859_1);
    cluster.startNodes(1);

    awaitReadiness(1, 200);
    assertThat(Files.readString(cluster.getLauncher().getLogFile(1)))
        .contains("damaged identity file");
  }

  @Test
  void startOfAnEmptiedNodeReturnsWhileAllOtherNodesAreDown() {
    cluster.awaitComplete();
    cluster.killNodes(1, 2, 3);
    cluster.getDisk(1).wipe();
    try {
      CommandResult result = runClusterCommand("start", 1);

      result.requireSuccess();
      assertThat(result.errorOutput()).contains("until a node with data starts");
      assertThat(cluster.sendGet(1, "/v1/status").statusCode()).isEqualTo(503);
    } finally {
      // The fixture does not know the process that the command started.
      runClusterCommand("stop", 1);
      cluster.startNodes(1, 2, 3);
    }
  }

  @Test
  void startNamesAMissingConfigurationFile() throws IOException {
    Path nodeDirectory = cluster.getLauncher().getConfigFile(2).getParent();
    cluster.killNodes(2);
    Path movedDirectory = Files.move(nodeDirectory, directory.resolve("moved"));
    try {
      assertThat(runClusterCommand("start", 2).errorOutput())
          .contains("cannot read the configuration");
    } finally {
      Files.move(movedDirectory, nodeDirectory);
      cluster.startNodes(2);
    }
  }

  @Test
  void misconfiguredNodeRefusesToStart() throws IOException {
    Path configFile = cluster.getLauncher().getConfigFile(2);
    Map<String, String> original = ConfigFile.read(configFile);
    runClusterCommand("stop", 2).requireSuccess();
    List<List<String>> cases =
        List.of(
            List.of("log.retension.time", "1h", "unknown setting 'log.retension.time'"),
            List.of("cluster.name", "other", "was created with cluster.name"),
            List.of("node.id", "9", "was created with node.id '2'"),
            List.of(
                "node.data_directory",
                cluster.getLauncher().getNode(1).dataDirectory(),
                "locked by another process"));
    try {
      for (List<String> testCase : cases) {
        Map<String, String> settings = new HashMap<>(original);
        settings.put(testCase.get(0), testCase.get(1));
        ConfigFile.write(configFile, settings);

        CommandResult result = runClusterCommand("start", 2);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errorOutput()).contains(testCase.get(2));
      }
    } finally {
      ConfigFile.write(configFile, original);
      cluster.startNodes(2);
    }
  }

  @Test
  void emptiedNodeRejoinsThroughItsSeeds() {
    VertexId vertex = Elements.createVertexId("account", "saved");
    cluster.getClient().write(Mutations.putVertex(vertex, Map.of()));

    cluster.killNodes(1);
    cluster.getDisk(1).wipe();
    cluster.startNodes(1);

    awaitReadiness(1, 200);
    String request =
        ProtoJson.toText(
            GetRequest.newBuilder().setVertex(vertex).setConsistency(Consistency.FOLLOWER).build());
    assertThat(cluster.sendPost(1, "/v1/get", request).body()).contains("\"found\":true");
  }
}
