package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.cli.Main;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportExportIT {
  private static final int ACCOUNT_COUNT = 100;

  @TempDir Path directory;

  @Test
  void importOfAnExportGivesAnEqualGraph() throws IOException {
    Path compressedExport = directory.resolve("graph.jsonl.gz");
    VertexId unusualVertex = Elements.createVertexId("é\"", " 00\n1\u2028 ");
    Map<String, Object> unusualProperties =
        Map.of(
            "min",
            Long.MIN_VALUE,
            "whole",
            2.0,
            "zero",
            -0.0,
            "huge",
            1e300,
            "empty",
            "",
            "none",
            List.of(),
            "mixed",
            List.of(1L, 1.0, "1", true),
            "large",
            "x".repeat(1 << 20));
    List<String> expectedLines;
    try (TestCluster cluster = TestCluster.start(directory.resolve("source"))) {
      Path transfers = writeTransfers(5000);
      assertThat(importTransfers(cluster, transfers).parseJson().get("created_count").asInt())
          .isEqualTo(5000);
      assertThat(importTransfers(cluster, transfers).parseJson().get("unchanged_count").asInt())
          .isEqualTo(5000);
      cluster
          .getClient()
          .write(
              Mutation.newBuilder()
                  .setPutVertex(
                      PutVertex.newBuilder()
                          .setVertex(unusualVertex)
                          .addAllProperties(Elements.createProperties(unusualProperties)))
                  .build());

      JsonNode counts =
          cluster
              .runCommand("export", compressedExport.toString(), "--format=json")
              .requireSuccess()
              .parseJson();
      assertThat(counts.get("vertex_count").asInt()).isEqualTo(ACCOUNT_COUNT + 1);
      assertThat(counts.get("edge_count").asInt()).isEqualTo(5000);
      assertThat(cluster.runCommand("export", compressedExport.toString()).errorOutput())
          .contains("--overwrite");
      expectedLines = exportSortedLines(cluster);
    }
    try (TestCluster cluster =
        TestCluster.start(directory.resolve("target"), options -> options.setShardCount(3))) {
      cluster
          .runCommand("import", compressedExport.toString(), "--timeout=60s", getProgressOption())
          .requireSuccess();
      assertThat(exportSortedLines(cluster)).isEqualTo(expectedLines);
      assertThat(Elements.toMap(cluster.getClient().get(unusualVertex).getPropertiesList()))
          .isEqualTo(unusualProperties);
    }
  }

  @Test
  void lastRowOfAKeyWinsAndARowThatTheServerRefusesIsRejectedAlone() throws IOException {
    String large = "x".repeat(700_000);
    StringBuilder rows = new StringBuilder("id,number,first,second\nfull,," + large + ",\n");
    IntStream.range(0, 20_000)
        .forEach(number -> rows.append("same,").append(number).append(",,\n"));
    Path file =
        Files.writeString(
            directory.resolve("accounts.csv"), rows + "full,7,,\nfull,,," + large + "\n");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      CommandResult result =
          runImport(cluster, List.of("--vertices=" + file, "--label=account", "--key=id"));

      assertThat(result.errorOutput()).contains("accounts.csv:20004:");
      assertThat(result.parseJson().get("rejected_count").asInt()).isEqualTo(1);
      assertThat(result.parseJson().get("row_count").asInt()).isEqualTo(20_003);
      assertThat(getAccount(cluster, "same")).isEqualTo(Map.of("number", 19_999L));
      assertThat(getAccount(cluster, "full")).containsOnlyKeys("number", "first");
    }
  }

  @Test
  void interruptedImportResumesWithTotalsThatAddUp() throws IOException {
    Path transfers = writeTransfers(50_000);
    Path progressFile = directory.resolve("progress.json");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      CompletableFuture<CommandResult> interrupted =
          CompletableFuture.supplyAsync(
              () -> importTransfers(cluster, transfers, "--rate=200", "--timeout=5s"),
              Thread::startVirtualThread);
      awaitSavedProgress();
      cluster.killNodes(1, 2, 3);
      assertThat(interrupted.join().errorOutput()).contains("--resume");
      cluster.startNodes(1, 2, 3);

      assertThat(importTransfers(cluster, transfers, "--resume", "--ignore=amount").errorOutput())
          .contains("other options");
      CommandResult resumed = importTransfers(cluster, transfers, "--resume");
      JsonNode totals = resumed.parseJson();
      assertThat(resumed.errorOutput()).containsPattern("Resuming after [1-9]");
      assertThat(totals.get("created_count").asInt() + totals.get("unchanged_count").asInt())
          .isEqualTo(50_000);
      assertThat(totals.get("rejected_count").asInt()).isEqualTo(1);
      assertThat(resumed.exitCode()).isEqualTo(1);
      assertThat(Files.readAllLines(directory.resolve("rejects.jsonl"))).hasSize(1);
      assertThat(progressFile).doesNotExist();
      assertThat(exportSortedLines(cluster))
          .filteredOn(line -> line.contains("put_edge"))
          .hasSize(50_000);
    }
  }

  @Test
  void killedImportResumesWithEveryRowCountedAndRejectedOnce()
      throws IOException, InterruptedException {
    StringBuilder rows = new StringBuilder("from,to\n");
    for (int index = 0; index < 50_000; index++) {
      rows.append(index % 10 == 0 ? "invalid\n" : index % ACCOUNT_COUNT + ",0\n");
    }
    Path file = Files.writeString(directory.resolve("transfers.csv"), rows);
    List<String> options =
        List.of(
            "--edges=" + file,
            "--label=transfer",
            "--source=account:from",
            "--target=account:to",
            "--resume");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName()));
      command.addAll(createArguments(options));
      command.addAll(
          List.of("--rate=1000", "--address=" + cluster.getLauncher().getNode(1).grpcAddress()));
      Process importer =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("importer.log").toFile())
              .start();
      try {
        awaitSavedProgress();
      } finally {
        importer.destroyForcibly().waitFor();
      }

      CommandResult resumed = runImport(cluster, options);

      JsonNode totals = resumed.parseJson();
      assertThat(resumed.errorOutput()).containsPattern("Resuming after [1-9]");
      assertThat(totals.get("created_count").asInt() + totals.get("unchanged_count").asInt())
          .isEqualTo(45_000);
      assertThat(totals.get("rejected_count").asInt()).isEqualTo(5_000);
      assertThat(Files.readAllLines(directory.resolve("rejects.jsonl")))
          .hasSize(5_000)
          .doesNotHaveDuplicates();
      assertThat(exportSortedLines(cluster))
          .filteredOn(line -> line.contains("put_edge"))
          .hasSize(45_000);
    }
  }

  @Test
  void edgeFileWithoutVertexFileTakesTheLabelsOfStoredVertices() throws IOException {
    List<String> edgeFile =
        List.of(
            Files.writeString(
                    directory.resolve("edges.csv"),
                    "~id,~from,~to,~label\n1,US,ATL,contains\n2,US,absent,contains\n3,shared,ATL,contains\n")
                .toString());
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      assertThat(runImport(cluster, edgeFile).errorOutput())
          .contains("the cluster has no vertices");
      for (String id : List.of("country:US", "airport:ATL", "country:shared", "airport:shared")) {
        int separator = id.indexOf(':');
        cluster
            .getClient()
            .write(
                Mutations.putVertex(
                    Elements.createVertexId(
                        id.substring(0, separator), id.substring(separator + 1)),
                    Map.of()));
      }

      assertThat(runImport(cluster, edgeFile).errorOutput())
          .contains("edges.csv:3:", "edges.csv:4:", "exactly one stored vertex");

      assertThat(exportSortedLines(cluster))
          .filteredOn(line -> line.contains("put_edge"))
          .singleElement()
          .asString()
          .containsSubsequence("country", "US", "contains", "airport", "ATL");
    }
  }

  @Test
  void lateBatchOfAnInterruptedImportIsFenced() throws IOException {
    Path transfers = writeTransfers(50_000);
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      CompletableFuture<CommandResult> interrupted =
          CompletableFuture.supplyAsync(
              () -> importTransfers(cluster, transfers, "--rate=200"), Thread::startVirtualThread);
      awaitSavedProgress();

      // The first run still sends batches, as a paused node or a retransmitting kernel would.
      assertThat(
              importTransfers(cluster, transfers, "--resume").parseJson().get("row_count").asInt())
          .isEqualTo(50_001);
      await().atMost(Duration.ofSeconds(20)).until(interrupted::isDone);
      assertThat(interrupted.join().errorOutput()).contains("Another run of this import");
    }
  }

  private void awaitSavedProgress() {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                new ObjectMapper()
                        .readTree(directory.resolve("progress.json").toFile())
                        .at("/totals/created_count")
                        .asInt()
                    > 0);
  }

  /** Writes one invalid row followed by {@code rowCount} valid ones, some of which are equal. */
  private Path writeTransfers(int rowCount) throws IOException {
    Random random = new Random(1);
    StringBuilder rows = new StringBuilder("from,to,time,amount\ninvalid\n");
    for (int index = 0; index < rowCount; index++) {
      rows.append(
          "%d,%d,%d,2.5\n"
              .formatted(index % ACCOUNT_COUNT, random.nextInt(ACCOUNT_COUNT), random.nextInt(3)));
    }
    return Files.writeString(directory.resolve("transfers.csv"), rows);
  }

  private CommandResult importTransfers(TestCluster cluster, Path file, String... extraOptions) {
    List<String> options = new ArrayList<>(List.of(extraOptions));
    options.addAll(
        List.of(
            "--edges=" + file,
            "--label=transfer",
            "--source=account:from",
            "--target=account:to",
            "--timestamp=time",
            "--timestamp-unit=s"));
    return runImport(cluster, options);
  }

  private CommandResult runImport(TestCluster cluster, List<String> options) {
    return cluster.runCommand(createArguments(options).toArray(String[]::new));
  }

  private List<String> createArguments(List<String> options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--format=json",
                getProgressOption(),
                "--rejects=" + directory.resolve("rejects.jsonl")));
    arguments.addAll(options);
    if (options.stream().noneMatch(option -> option.startsWith("--timeout="))) {
      arguments.add("--timeout=60s");
    }
    return arguments;
  }

  private String getProgressOption() {
    return "--progress-file=" + directory.resolve("progress.json");
  }

  private List<String> exportSortedLines(TestCluster cluster) throws IOException {
    Path file = directory.resolve("graph.jsonl");
    cluster.runCommand("export", file.toString(), "--overwrite").requireSuccess();
    return Files.readAllLines(file).stream().sorted().toList();
  }

  private static Map<String, Object> getAccount(TestCluster cluster, String key) {
    return Elements.toMap(
        cluster.getClient().get(Elements.createVertexId("account", key)).getPropertiesList());
  }
}
