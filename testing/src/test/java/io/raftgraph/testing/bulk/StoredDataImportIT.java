package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports into a cluster that already has data. Each test uses its own labels. */
class StoredDataImportIT {
  private static final VertexId ANN = Elements.createVertexId("account", "ann");
  private static final VertexId BOB = Elements.createVertexId("account", "bob");

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void importWithoutTimestampsKeepsStoredTimestamps() throws IOException {
    importEdges(
            "born",
            "id,from,to,time\n1,ann,bob,5000\n2,ann,bob,-5000",
            "--key=id",
            "--timestamp=time",
            "--timestamp-unit=ms")
        .requireSuccess();
    importEdges("born", "id,from,to,note\n1,ann,bob,x\n2,ann,bob,y\n3,ann,bob,z", "--key=id")
        .requireSuccess();

    assertThat(readEdges("born"))
        .extracting(Edge::getTimestampMs)
        .containsExactly(5000L, 0L, -5000L);
  }

  @Test
  void labelWithATtlAcceptsUpdatesButNoEdgeThatHasExpired() throws IOException {
    cluster.runCommand("admin", "ttl", "set", "login", "30d").requireSuccess();
    long nowMs = System.currentTimeMillis();
    assertThat(
            importEdges(
                    "login",
                    "id,from,to,time\n1,ann,bob," + nowMs + "\n2,ann,bob," + nowMs / 1000,
                    "--key=id",
                    "--timestamp=time",
                    "--timestamp-unit=ms")
                .errorOutput())
        .contains(":3:", "older than the label's TTL");
    importEdges("login", "id,from,to,note\n1,ann,bob,x", "--key=id").requireSuccess();

    CommandResult refused =
        importEdges("login", "id,from,to,note\n1,ann,bob,y\n3,ann,bob,y", "--key=id");

    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.errorOutput()).contains(":3:", "TTL", "--timestamp");
    assertThat(readEdges("login")).extracting(Edge::getTimestampMs).containsExactly(nowMs);
    assertThat(readEdges("login").getFirst().getProperties(0).getStringValue()).isEqualTo("x");
  }

  @Test
  void rowsReuseThePositionalKeysOfStoredEdges() throws IOException {
    // The keys of "ann,bob,900" at the row indexes 1 and 2.
    for (String key : List.of("u4-nc-EDwQAAAAAB", "u4-nc-EDwQAAAAAC")) {
      cluster.getClient().write(Mutations.putEdge(ANN, "sent", BOB, key, 0, Map.of("amount", 900)));
    }
    String rows = "ann,bob,900\nann,bob,900\n";
    for (String prefix : List.of("invalid\n", "", "invalid\n".repeat(5))) {
      assertThat(
              importEdges("sent", "from,to,amount\n" + prefix + rows)
                  .parseJson()
                  .get("unchanged_count")
                  .asInt())
          .isEqualTo(2);
    }

    assertThat(importEdges("sent", "from,to,amount\nann,bob,900\n" + rows).errorOutput())
        .contains("2 rows equal rows of an earlier import");
    assertThat(readEdges("sent")).hasSize(3);
  }

  @Test
  void edgeColumnTakesTheStoredTypeOrIsRefused() throws IOException {
    importEdges("paid", "from,to,mcc,zip\neve,shop,7995,01067").requireSuccess();

    assertThat(importEdges("paid", "from,to,mcc\nann,vet,0742\nann,vet,7995").errorOutput())
        .contains("\"mcc\" has the type string, but the property is integer");
    importEdges("paid", "from,to,zip\nann,vet,10115").requireSuccess();

    assertThat(readEdges("paid"))
        .extracting(edge -> Elements.toMap(edge.getPropertiesList()))
        .containsExactly(Map.of("zip", "10115"));
  }

  @Test
  void vertexColumnTakesTheStoredTypeOrIsRefused() throws IOException {
    List<String> options = List.of("--label=merchant", "--key=id", "--vertices");
    runImport("id,mcc,zip\na,7995,01067", options).requireSuccess();

    assertThat(runImport("id,mcc\nb,0742", options).errorOutput()).contains("--type mcc:string");
    runImport("id,zip,rating\nb,10115,4", options).requireSuccess();

    assertThat(
            Elements.toMap(
                cluster
                    .getClient()
                    .get(Elements.createVertexId("merchant", "b"))
                    .getPropertiesList()))
        .isEqualTo(Map.of("zip", "10115", "rating", 4L));
  }

  @Test
  void exportKeepsATimestampAfterTheYear9999() throws IOException {
    runImport(
            """
  {"raftgraph_export":1}
  {"put_edge":{"source":{"label":"account","key":"ann"},"label":"late","target":{"label":"account","key":"bob"},"timestamp_ms":1700000000000000}}
  {"end":{"vertex_count":0,"edge_count":1}}
  """,
            List.of())
        .requireSuccess();

    assertThat(readEdges("late"))
        .extracting(Edge::getTimestampMs)
        .containsExactly(1_700_000_000_000_000L);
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

  private static CommandResult importEdges(String label, String content, String... extraOptions)
      throws IOException {
    List<String> options = new ArrayList<>(List.of(extraOptions));
    options.addAll(
        List.of("--label=" + label, "--source=account:from", "--target=account:to", "--edges"));
    return runImport(content, options);
  }

  private static CommandResult runImport(String content, List<String> options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--format=json",
                "--timeout=60s",
                "--progress-file=" + directory.resolve("progress.json"),
                "--rejects=" + directory.resolve("rejects.jsonl")));
    arguments.addAll(options);
    arguments.add(Files.writeString(directory.resolve("input.csv"), content).toString());
    return cluster.runCommand(arguments.toArray(String[]::new));
  }
}
