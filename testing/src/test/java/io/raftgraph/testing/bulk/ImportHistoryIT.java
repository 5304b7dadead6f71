package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keyless imports whose source has many edges outside the file's time range. */
class ImportHistoryIT {
  private static final int MAX_EDGES_EXAMINED = 25_000;

  /** An import needs 20 requests to read this many edges. */
  private static final int HISTORY_EDGE_COUNT = 20_000;

  /** The column {@code amount} is the timestamp. */
  private static final String HEADER = "from,to,amount\n";

  private static final String MOVED_ROW = "ann,bob,900\n";

  /** The key of {@link #MOVED_ROW} at the row index 1. */
  private static final String POSITIONAL_KEY = "u4-nc-EDwQAAAAAB";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            options ->
                options
                    .setNodeCount(1)
                    .putSetting("query.max_edges_examined", String.valueOf(MAX_EDGES_EXAMINED)));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void jsonRowWithAStringDoesNotReadEarlierEdges() throws IOException {
    importEdges("noted", HEADER + formatRows("ann,bob,%d\n", 1000, HISTORY_EDGE_COUNT));
    long previousCount = getTraversalCount();

    importEdges(
        "noted",
        "{\"from\":\"ann\",\"to\":\"bob\",\"amount\":90000,\"note\":\"x\"}\n",
        "--type=note:string");

    assertThat(getTraversalCount() - previousCount).isBetween(1L, 5L);
  }

  @Test
  void jsonRowWithNullDoesNotReadEarlierEdges() throws IOException {
    importEdges("nulled", HEADER + formatRows("ann,bob,%d\n", 1000, HISTORY_EDGE_COUNT));
    long previousCount = getTraversalCount();

    importEdges(
        "nulled",
        "{\"from\":\"ann\",\"to\":\"bob\",\"amount\":90000,\"note\":null}\n",
        "--type=note:string");

    assertThat(getTraversalCount() - previousCount).isBetween(1L, 5L);
  }

  @Test
  void rowDoesNotReadLaterEdgesToOtherTargets() throws IOException {
    importEdges("paid", HEADER + formatRows("ann,eve,%d\n", 1000, HISTORY_EDGE_COUNT));
    long previousCount = getTraversalCount();

    assertThat(importEdges("paid", HEADER + MOVED_ROW)).isEqualTo(1);

    assertThat(getTraversalCount() - previousCount).isBetween(1L, 5L);
  }

  @Test
  void retimedPositionalEdgeIsFoundAmongEdgesToItsTarget() throws IOException {
    importEdges("sent", HEADER + formatRows("ann,bob,%d\n", 1000, 3000));
    putPositionalEdge("sent", 2500);

    assertThat(importEdges("sent", HEADER + MOVED_ROW)).isZero();
  }

  @Test
  void retimedPositionalEdgeIsFoundBeyondTheWorkBudget() throws IOException {
    // The first page succeeds, and the second exceeds the budget.
    importEdges(
        "wired",
        HEADER
            + formatRows("ann,bob,%d\n", 100_000, 1500)
            + formatRows("ann,eve,%d\n", 2000, MAX_EDGES_EXAMINED + 5000));
    putPositionalEdge("wired", 1000);

    assertThat(importEdges("wired", HEADER + MOVED_ROW)).isZero();
  }

  @Test
  void onlyOneOfManyRowsTakesARetimedPositionalEdge() throws IOException {
    putPositionalEdge("lent", 5000);
    String content =
        HEADER + formatRows("ann,shop%d,900\n", 0, 600) + "ann,bob,901\n" + MOVED_ROW.repeat(2);

    assertThat(importEdges("lent", content)).isEqualTo(602);
    assertThat(importEdges("lent", content)).isZero();
  }

  @Test
  @ExpectedFailure("a moved row is doubled if its edge's timestamp fell below 100 other edges")
  void backdatedPositionalEdgeIsFoundBelowOtherEdges() throws IOException {
    importEdges("owed", HEADER + formatRows("ann,bob,%d\n", 100, 100));
    putPositionalEdge("owed", 50);

    assertThat(importEdges("owed", HEADER + MOVED_ROW)).isZero();
  }

  @Test
  @ExpectedFailure("a retimed positional edge is doubled if no row of the sample has such an edge")
  void retimedPositionalEdgeOutsideTheSampleIsFound() throws IOException {
    putPositionalEdge("billed", 5000);
    String otherRow = "eve,bob,1\n";
    String content = HEADER + otherRow.repeat(5001) + MOVED_ROW + otherRow.repeat(5000);

    assertThat(importEdges("billed", content)).isEqualTo(10_001);
  }

  private static String formatRows(String format, int firstValue, int rowCount) {
    return IntStream.range(firstValue, firstValue + rowCount)
        .mapToObj(format::formatted)
        .collect(Collectors.joining());
  }

  private static void putPositionalEdge(String label, long timestampMs) {
    cluster
        .getClient()
        .write(
            Mutations.putEdge(
                Elements.createVertexId("account", "ann"),
                label,
                Elements.createVertexId("account", "bob"),
                POSITIONAL_KEY,
                timestampMs,
                Map.of()));
  }

  private static long getTraversalCount() {
    return cluster
        .sendGet(1, "/metrics")
        .body()
        .lines()
        .filter(line -> line.matches("(?i).*request_duration_seconds_count.*traverse.*"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Returns the number of created edges. */
  private static int importEdges(String label, String content, String... extraOptions)
      throws IOException {
    Stream<String> arguments =
        Stream.of(
            "import",
            "--format=json",
            "--timeout=60s",
            "--label=" + label,
            "--source=account:from",
            "--target=account:to",
            "--timestamp=amount",
            "--timestamp-unit=ms",
            "--progress-file=" + directory.resolve("progress.json"),
            "--rejects=" + directory.resolve("rejects.jsonl"),
            "--edges=" + Files.writeString(directory.resolve(label), content));
    return cluster
        .runCommand(Stream.concat(arguments, Stream.of(extraOptions)).toArray(String[]::new))
        .requireSuccess()
        .parseJson()
        .get("created_count")
        .asInt();
  }
}
