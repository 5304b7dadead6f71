package io.raftgraph.testing.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.RecordImportBatchRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports of edges without a key column. Each test uses its own label. */
class BatchImportIT {
  private static final VertexId ANN = Elements.createVertexId("account", "ann");
  private static final VertexId BOB = Elements.createVertexId("account", "bob");
  private static final String MORNING = "from,to,fare\nann,bob,2.80\n";
  private static final String EVENING = MORNING + "ann,eve,9.10\n";
  private static final String ROW_OF_RELEASE_0_1 = "from,to,amount\nann,bob,900\n";
  private static final String KEY_OF_RELEASE_0_1 = "u4-nc-EDwQAAAAAB";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"), options -> options.setNodeCount(1));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void otherFilesAreRefusedUntilANewBatchAddsAllTheirRows() {
    importEdges("tipped", "a.csv", MORNING).requireSuccess();

    assertRefused(importEdges("tipped", "a.csv", EVENING), "newest batches: \"default\"");
    assertRefused(importEdges("tipped", "b.csv", MORNING), "already has other imports");
    assertThat(readEdges("tipped")).hasSize(1);

    importEdges("tipped", "a.csv", EVENING, "--batch=evening").requireSuccess();
    importEdges("tipped", "a.csv", EVENING, "--batch=evening").requireSuccess();
    importEdges("tipped", "a.csv", MORNING).requireSuccess();
    assertThat(readEdges("tipped")).hasSize(3);
  }

  @Test
  void scanForTheEdgesOfALabelMayOutlastTheTimeout(@TempDir Path workDirectory) throws IOException {
    List<String> lines =
        IntStream.range(0, 2_000_000).mapToObj(index -> index == 0 ? "~id" : "a" + index).toList();
    Path vertices = Files.write(workDirectory.resolve("vertices.csv"), lines);
    Path edges = Files.writeString(workDirectory.resolve("edges.csv"), "~from,~to\nann,bob\n");
    String progress = "--progress-file=" + workDirectory.resolve("progress.json");
    try (TestCluster large =
        TestCluster.start(
            workDirectory.resolve("cluster"),
            options -> options.setNodeCount(1).putSetting("node.event_loops", "1"))) {
      large.runCommand("import", progress, "--timeout=60s", vertices.toString()).requireSuccess();

      large
          .runCommand("import", progress, "--timeout=2s", "--vertex-label=a", edges.toString())
          .requireSuccess();
    }
  }

  @Test
  void fileWithTheSameNameAndRowsInAnotherDirectoryIsNoRepeat() throws IOException {
    Files.createDirectory(directory.resolve("tuesday"));
    importEdges("fared", "a.csv", MORNING).requireSuccess();

    assertRefused(importEdges("fared", "tuesday/a.csv", MORNING), "already has other imports");
  }

  @Test
  void overlappingFilesOfOneBatchStoreEqualRowsOnce() {
    importEdges("sent", "a.csv", MORNING).requireSuccess();

    importEdges("sent", "b.csv", EVENING + "ann,bob,2.80\n", "--batch=default").requireSuccess();

    assertThat(readEdges("sent")).hasSize(3);
  }

  @Test
  void fileOfANamedBatchIsRefusedWithoutItsName() {
    importEdges("lent", "a.csv", MORNING, "--batch=monday").requireSuccess();

    assertRefused(importEdges("lent", "a.csv", MORNING), "\"monday\"");
  }

  @Test
  void repeatedImportKeepsAnEdgeThatHasChanged() {
    importEdges("owed", "a.csv", MORNING).requireSuccess();
    String key = readEdges("owed").getFirst().getKey();
    cluster.getClient().write(Mutations.putEdge(ANN, "owed", BOB, key, 5000, Map.of("fare", 3)));

    importEdges("owed", "a.csv", MORNING, "--type=fare:string").requireSuccess();

    assertThat(readEdges("owed")).extracting(Edge::getKey).containsExactly(key);
  }

  @Test
  void jsonRowsThatDifferInASpellingOrAnEmptyStringAreDifferentEdges() {
    for (String version : List.of("1.10", "1.1", "\"\"", "null", "1.10", "null")) {
      String row = "{\"from\":\"ann\",\"to\":\"bob\",\"version\":" + version + "}";
      importEdges("installed", "a.jsonl", row, "--type=version:string", "--batch=default")
          .requireSuccess();
    }

    assertThat(readEdges("installed"))
        .extracting(edge -> Elements.toMap(edge.getPropertiesList()).get("version"))
        .containsExactlyInAnyOrder("1.10", "1.1", "", null);
  }

  @Test
  void legacyBatchHasTheKeysOfRelease020() {
    String releasedKey = "SXsIfluebYAAAAAA";
    cluster.getClient().write(Mutations.putEdge(ANN, "wired", BOB, releasedKey, 0, Map.of()));
    String row = "{\"from\":\"ann\",\"to\":\"bob\",\"amount\":12.50}";

    assertRefused(importEdges("wired", "a.jsonl", row), "already has edges");
    importEdges("wired", "a.jsonl", row, "--batch=legacy").requireSuccess();

    assertThat(readEdges("wired")).extracting(Edge::getKey).containsExactly(releasedKey);
  }

  @Test
  void refusalNamesTheBatchOfRelease010() {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "mailed", BOB, KEY_OF_RELEASE_0_1, 0, Map.of()));

    assertRefused(importEdges("mailed", "a.csv", ROW_OF_RELEASE_0_1), "release 0.1.0");
  }

  @Test
  void legacyBatchDoesNotDoubleARowOfRelease010() {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "posted", BOB, KEY_OF_RELEASE_0_1, 0, Map.of("amount", 900)));

    importEdges("posted", "a.csv", ROW_OF_RELEASE_0_1, "--batch=legacy").requireSuccess();

    assertThat(readEdges("posted")).hasSize(1);
    for (int run = 0; run < 2; run++) {
      importEdges("posted", "a.csv", ROW_OF_RELEASE_0_1 + "ann,bob,900\n", "--batch=legacy")
          .requireSuccess();
      assertThat(readEdges("posted")).hasSize(2);
    }
  }

  @Test
  void legacyBatchRefusesARowThatEqualsAnEdgeWithAnotherKey() {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "matched", BOB, "t1", 0, Map.of("amount", 900)));

    assertThat(importEdges("matched", "a.csv", ROW_OF_RELEASE_0_1, "--batch=legacy").errorOutput())
        .contains("a.csv:2: ", "--equal-values");
    assertThat(readEdges("matched")).hasSize(1);
  }

  @Test
  void newRowHasASaltedKeyAndARowOfRelease040KeepsItsOwn() {
    List<String> unsaltedKeys =
        importEdges("called", "a.csv", EVENING, "--batch=monday", "--dry-run", "--preview=2")
            .output()
            .lines()
            .filter(line -> line.startsWith("{"))
            .map(
                line ->
                    ProtoJson.parse(line.getBytes(UTF_8), Mutation.newBuilder())
                        .getPutEdge()
                        .getKey())
            .toList();
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "called", BOB, unsaltedKeys.getFirst(), 0, Map.of()));

    for (int run = 0; run < 2; run++) {
      importEdges("called", "a.csv", EVENING, "--batch=monday").requireSuccess();
      assertThat(readEdges("called"))
          .extracting(Edge::getKey)
          .hasSize(2)
          .contains(unsaltedKeys.getFirst())
          .noneMatch(key -> key.contains(unsaltedKeys.getLast().substring(0, 8)));
    }
  }

  @Test
  void importThatLacksTheSecretIsRefused() {
    RecordImportBatchRequest request =
        RecordImportBatchRequest.newBuilder().setLabel("dated").setBatch("monday").build();

    assertThatThrownBy(
            () ->
                cluster
                    .getClient()
                    .call(MaintenanceServiceGrpc.getRecordImportBatchMethod(), request))
        .hasMessageContaining("uses_secret");
  }

  @Test
  void equalRowsBehindARetargetedLinkAreNoRepeat() throws IOException {
    Path link = directory.resolve("latest.csv");
    Files.createSymbolicLink(link, Files.writeString(directory.resolve("monday.csv"), MORNING));
    runImport(cluster, "linked", link).requireSuccess();
    Files.delete(link);
    Files.createSymbolicLink(link, Files.writeString(directory.resolve("friday.csv"), MORNING));

    assertRefused(runImport(cluster, "linked", link), "already has other imports");
    runImport(cluster, "linked", directory.resolve("monday.csv")).requireSuccess();
  }

  @Test
  void oneOfSeveralImportsThatStartTogetherIsAccepted() {
    List<CompletableFuture<CommandResult>> runs =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> importEdges("raced", "raced" + index + ".csv", MORNING),
                        Thread::startVirtualThread))
            .toList();

    assertThat(runs).filteredOn(run -> run.join().exitCode() == 0).hasSize(1);
    assertThat(readEdges("raced")).hasSize(1);
  }

  @Test
  void resumedImportKeepsItsBatch() throws IOException {
    Path file =
        Files.writeString(directory.resolve("long.csv"), "from,to\n" + "ann,bob\n".repeat(3000));
    CompletableFuture<CommandResult> interrupted =
        CompletableFuture.supplyAsync(
            () -> runImport(cluster, "billed", file, "--batch=monday", "--rate=20"),
            Thread::startVirtualThread);
    await().atMost(TestCluster.TIMEOUT).until(() -> readEdges("billed").size() >= 20);

    runImport(cluster, "billed", file, "--resume").requireSuccess();
    assertThat(interrupted.join().errorOutput()).contains("Another run of this import");
    runImport(cluster, "billed", file, "--batch=monday").requireSuccess();

    assertThat(readEdges("billed")).hasSize(3000);
  }

  @Test
  void copyOfTheClusterStillNeedsABatchAndHasTheSameKeys() throws IOException {
    Path file = Files.writeString(directory.resolve("copied.csv"), MORNING);
    runImport(cluster, "copied", file).requireSuccess();
    Path terminals = directory.resolve("terminals.csv");
    String[] ignoreOptions = {"--batch=monday", "--ignore=terminal"};
    Files.writeString(terminals, "from,to,terminal\nann,bob,t1\n");
    runImport(cluster, "swiped", terminals, ignoreOptions).requireSuccess();
    String backup = "--dir=" + directory.resolve("backup");
    String export = directory.resolve("export.jsonl").toString();
    cluster.runCommand("backup", backup).requireSuccess();
    cluster.runCommand("export", export).requireSuccess();

    for (String[] command :
        List.of(
            new String[] {"restore", backup},
            new String[] {"import", export, "--progress-file=" + export + ".progress"})) {
      try (TestCluster copy =
          TestCluster.start(directory.resolve(command[0]), options -> options.setNodeCount(1))) {
        copy.runCommand(command).requireSuccess();

        assertRefused(runImport(copy, "copied", file), "already has edges");
        Path respelled =
            Files.writeString(directory.resolve("respelled.csv"), MORNING.replace("2.80", "2.8"));
        assertThat(runImport(copy, "copied", respelled, "--batch=default").errorOutput())
            .contains("respelled.csv:2: ", "--match-copied-rows", "Nothing was written");
        String[] repeatOptions = {"--batch=default", "--match-copied-rows"};
        assertThat(runImport(copy, "copied", file, repeatOptions).requireSuccess().output())
            .contains("0 created, 0 updated, 1 unchanged");
        Path longer =
            Files.writeString(
                directory.resolve("longer.csv"), MORNING + "ann,bob,2.80\nann,bob,5.10\n");
        assertThat(runImport(copy, "copied", longer, repeatOptions).requireSuccess().output())
            .contains("2 created, 0 updated, 1 unchanged");
        assertThat(runImport(copy, "copied", longer, repeatOptions).requireSuccess().output())
            .contains("0 created, 0 updated, 3 unchanged");
        Path edited =
            Files.writeString(directory.resolve("edited.csv"), "from,to,fare\nann,bob,7.70\n");
        assertThat(runImport(copy, "copied", edited, "--batch=default").errorOutput())
            .contains("another cluster imported");

        Files.writeString(terminals, "from,to,terminal\nann,bob,t2\n");
        assertThat(runImport(copy, "swiped", terminals, ignoreOptions).errorOutput())
            .contains("terminals.csv:2: ", "ignored column", "Nothing was written");
        Files.writeString(terminals, "from,to,terminal\nann,eve,t2\n");
        assertThat(runImport(copy, "swiped", terminals, ignoreOptions).requireSuccess().output())
            .contains("1 created");
      }
    }
  }

  private static void assertRefused(CommandResult result, String expectedCause) {
    assertThat(result.errorOutput()).contains(expectedCause, "--batch with a new name");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static List<Edge> readEdges(String label) {
    return cluster
        .getClient()
        .traverse(
            TraverseRequest.newBuilder()
                .addStart(ANN)
                .addSteps(Step.newBuilder().addLabels(label))
                .setResult(TraverseRequest.Result.EDGES)
                .build())
        .getEdgesList();
  }

  private static CommandResult importEdges(
      String label, String fileName, String content, String... options) {
    try {
      return runImport(
          cluster, label, Files.writeString(directory.resolve(fileName), content), options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CommandResult runImport(
      TestCluster target, String label, Path file, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--timeout=60s",
                "--progress-file=" + file + ".progress",
                "--label=" + label,
                "--source=account:from",
                "--target=account:to",
                "--edges=" + file));
    arguments.addAll(List.of(options));
    return target.runCommand(arguments.toArray(String[]::new));
  }
}
