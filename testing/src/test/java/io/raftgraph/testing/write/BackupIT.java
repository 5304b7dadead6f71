package io.raftgraph.testing.write;

import static io.raftgraph.testing.write.GraphFixture.createAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.Main;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.GetRestoreStateRequest;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.RestoreState;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
  private static final VertexId HUB = createAccount("hub");
  private static final Map<String, Object> PROPERTIES =
      Map.of("risk", 0.5, "tags", List.of("a", 1L));

  @TempDir Path directory;

  @Test
  void backupUnderLoadRestoresIntoAnotherShardCount() throws Exception {
    String backupOption = "--dir=" + directory.resolve("backup");
    String token;
    Set<Edge> edges;
    try (TestCluster source = TestCluster.start(directory.resolve("source"))) {
      new GraphFixture(source).putStar(HUB, "paid", 5000);
      source.getClient().write(Mutations.putVertex(HUB, PROPERTIES));
      source.runCommand("admin", "ttl", "set", "live", "30d").requireSuccess();
      edges = readPaidEdges(source);
      token =
          source
              .sendGet(1, "/v1/shards/0/changes?from=latest&follow=false")
              .parseJson()
              .get("token")
              .asText();

      var backup = CompletableFuture.supplyAsync(() -> source.runCommand("backup", backupOption));
      for (int number = 0; !backup.isDone(); number++) {
        source
            .getClient()
            .write(
                Mutations.putEdge(
                    createAccount("s" + number),
                    "live",
                    createAccount("t" + number),
                    "",
                    Map.of()));
      }
      backup.get().requireSuccess();
      assertFails(source.runCommand("backup", backupOption), "not empty");
      assertFails(source.runCommand("restore", backupOption, "--resume"), "new cluster");
    }
    CommandResult.run("backup", "verify", backupOption).requireSuccess();

    try (TestCluster target =
        TestCluster.start(directory.resolve("target"), options -> options.setShardCount(3))) {
      assertDamageIsDetected(target, backupOption);
      long edgeCount =
          target
              .runCommand("restore", backupOption, "--format=json")
              .requireSuccess()
              .parseJson()
              .get("edge_count")
              .asLong();
      assertFails(target.runCommand("restore", backupOption), "already has data");
      target.runCommand("restore", backupOption, "--resume").requireSuccess();

      assertThat(new GraphFixture(target).verifyCluster()).isEqualTo(edgeCount);
      assertThat(readPaidEdges(target)).hasSize(5000).isEqualTo(edges);
      assertThat(Elements.toMap(target.getClient().get(HUB).getPropertiesList()))
          .isEqualTo(PROPERTIES);
      assertThat(target.runCommand("admin", "ttl", "list").output()).contains("live: 30d");
      assertThat(target.sendGet(1, "/v1/shards/0/changes?follow=false&token=" + token).body())
          .contains("TOKEN_HISTORY_MISMATCH");
    }
  }

  @Test
  void backupAndRestoreLeaveAFirstNodeThatIsCutOff() {
    String backupOption = "--dir=" + directory.resolve("backup");
    try (TestCluster source =
        TestCluster.startWithProxy(
            directory.resolve("source"), options -> options.setShardCount(1))) {
      source.getClient().write(Mutations.putVertex(HUB, PROPERTIES));
      source.getNetwork().isolate(1);
      source.runCommand("backup", backupOption, "--timeout=60s").requireSuccess();
    }
    try (TestCluster target =
        TestCluster.startWithProxy(
            directory.resolve("target"), options -> options.setShardCount(1))) {
      target.getNetwork().isolate(1);
      target.runCommand("restore", backupOption, "--timeout=60s").requireSuccess();
      assertThat(Elements.toMap(target.getClient().get(HUB).getPropertiesList()))
          .isEqualTo(PROPERTIES);
    }
  }

  @Test
  void backupSurvivesARestartAfterAWrite() throws Exception {
    Path backupPath = directory.resolve("backup");
    try (TestCluster source =
        TestCluster.start(directory.resolve("source"), options -> options.setShardCount(1))) {
      Random random = new Random(1);
      byte[] value = new byte[300_000];
      for (int number = 0; number < 100; number++) {
        random.nextBytes(value);
        source
            .getClient()
            .write(
                Mutations.putVertex(
                    createAccount("a" + number), Map.of("value", HexFormat.of().formatHex(value))));
      }
      var backup =
          CompletableFuture.supplyAsync(
              () -> source.runCommand("backup", "--dir=" + backupPath, "--format=json"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> backupPath.resolve("shard-0.zst").toFile().length() > 0);
      source.getClient().write(Mutations.putVertex(HUB, PROPERTIES));
      source.killNodes(1, 2, 3);
      source.startNodes(1, 2, 3);

      assertThat(backup.get().requireSuccess().parseJson().get("vertex_count").asInt())
          .isEqualTo(100);
    }
  }

  @Test
  void resumeCompletesOnlyAnInterruptedRestoreOfTheSameBackup() {
    String firstOption = "--dir=" + directory.resolve("first");
    String secondOption = "--dir=" + directory.resolve("second");
    try (TestCluster source = TestCluster.start(directory.resolve("source"))) {
      source.getClient().write(Mutations.putVertex(HUB, PROPERTIES));
      source.runCommand("backup", firstOption).requireSuccess();
      source.getClient().write(Mutations.putVertex(HUB, Map.of("risk", 1.0)));
      source.runCommand("backup", secondOption).requireSuccess();
    }
    try (TestCluster target = TestCluster.start(directory.resolve("target"))) {
      RaftGraphClient client = target.getClient();
      target.runCommand("restore", firstOption).requireSuccess();
      assertFails(
          target.runCommand("restore", secondOption, "--resume"), "no restore of this backup");

      client.write(Mutations.putVertex(HUB, Map.of("blocked", true)));
      target.runCommand("restore", firstOption, "--resume").requireSuccess();
      assertThat(Elements.toMap(client.get(HUB).getPropertiesList())).containsKey("blocked");

      RestoreState firstRun =
          client.call(
              MaintenanceServiceGrpc.getGetRestoreStateMethod(),
              GetRestoreStateRequest.getDefaultInstance());
      client.call(
          MaintenanceServiceGrpc.getSetRestoreStateMethod(),
          firstRun.toBuilder().setComplete(false).build());
      target.runCommand("restore", firstOption, "--resume").requireSuccess();
      WriteRequest lateBatch =
          WriteRequest.newBuilder()
              .setWriterId(firstRun.getBackupId())
              .setWriterEpoch(firstRun.getEpoch())
              .addMutations(Mutations.putVertex(HUB, Map.of("late", true)))
              .build();
      assertThatThrownBy(() -> client.write(lateBatch)).hasMessageContaining("writer_epoch");
      assertThat(Elements.toMap(client.get(HUB).getPropertiesList())).isEqualTo(PROPERTIES);
    }
  }

  @Test
  void incompleteRestoreWithoutRowsExcludesOtherBackups() {
    String backupOption = "--dir=" + directory.resolve("backup");
    try (TestCluster source =
        TestCluster.start(directory.resolve("source"), options -> options.setNodeCount(1))) {
      source.getClient().write(Mutations.putVertex(HUB, PROPERTIES));
      source.runCommand("backup", backupOption).requireSuccess();
    }
    try (TestCluster target =
        TestCluster.start(directory.resolve("target"), options -> options.setNodeCount(1))) {
      target
          .getClient()
          .call(
              MaintenanceServiceGrpc.getSetRestoreStateMethod(),
              RestoreState.newBuilder().setBackupId(1).setEpoch(1).build());

      assertFails(target.runCommand("restore", backupOption), "restore of another backup");
      assertFails(
          target.runCommand("restore", backupOption, "--resume"), "restore of another backup");
      assertThat(target.getClient().get(HUB).getFound()).isFalse();
    }
  }

  @Test
  void supersededRestoreSetsNoTtl() {
    String backupOption = "--dir=" + directory.resolve("backup");
    try (TestCluster source =
        TestCluster.start(
            directory.resolve("source"), options -> options.setNodeCount(1).setShardCount(1))) {
      source.runCommand("admin", "ttl", "set", "paid", "30d").requireSuccess();
      source.runCommand("backup", backupOption).requireSuccess();
    }
    try (TestCluster target =
        TestCluster.start(directory.resolve("target"), options -> options.setNodeCount(1))) {
      // Blocks the first run after its last row, until a second run has ended.
      StringWriter output =
          new StringWriter() {
            private boolean isSuperseded;

            @Override
            public void write(String text, int offset, int length) {
              super.write(text, offset, length);
              if (!isSuperseded && toString().contains("Restored 1 of 1")) {
                isSuperseded = true;
                target.runCommand("restore", backupOption, "--resume").requireSuccess();
                target.runCommand("admin", "ttl", "remove", "paid").requireSuccess();
              }
            }
          };
      PrintWriter writer = new PrintWriter(output);

      Main.execute(
          writer,
          writer,
          "restore",
          backupOption,
          "--address=" + target.getLauncher().getNode(1).grpcAddress());

      assertThat(target.runCommand("admin", "ttl", "list").requireSuccess().output())
          .doesNotContain("paid");
      assertThat(output.toString()).contains("a later run of restore");
    }
  }

  private void assertDamageIsDetected(TestCluster target, String backupOption) throws IOException {
    for (String name : List.of("shard-2.zst", "manifest.json", "manifest.sha256")) {
      Path file = directory.resolve("backup").resolve(name);
      byte[] content = Files.readAllBytes(file);
      byte[] damaged = content.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      assertFails(target.runCommand("restore", backupOption), "checksum");
      Files.delete(file);
      assertFails(CommandResult.run("backup", "verify", backupOption), name);
      Files.write(file, content);
    }
  }

  private static void assertFails(CommandResult result, String expectedMessage) {
    assertThat(result.errorOutput()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static Set<Edge> readPaidEdges(TestCluster cluster) {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder().addStart(HUB).setResult(TraverseRequest.Result.EDGES);
    request.addStepsBuilder().setDirection(Direction.BOTH).addLabels("paid");
    return cluster.getClient().traverse(request.build()).getEdgesList().stream()
        .map(edge -> edge.toBuilder().clearVersion().build())
        .collect(Collectors.toSet());
  }
}
