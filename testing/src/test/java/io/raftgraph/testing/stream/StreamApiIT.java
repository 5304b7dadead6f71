package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.SHARD_COUNT;
import static io.raftgraph.testing.stream.StreamFixtures.createVertexIds;
import static io.raftgraph.testing.stream.StreamFixtures.extractValues;
import static io.raftgraph.testing.stream.StreamFixtures.parseLines;
import static io.raftgraph.testing.stream.StreamFixtures.readLines;
import static io.raftgraph.testing.stream.StreamFixtures.selectLines;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams over HTTP and the command line. With four nodes, one has to forward each shard. */
class StreamApiIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestCluster.start(directory, options -> options.setNodeCount(4));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void linesHaveTheDocumentedFields() {
    List<VertexId> vertices = createVertexIds("shape", 0, 2);
    cluster.getClient().write(Mutations.putVertex(vertices.get(0), Map.of("risk", 3)));
    cluster
        .getClient()
        .write(
            Mutations.putEdge(
                vertices.get(0), "link", vertices.get(1), "t9", 17, Map.of("amount", 1250)));
    cluster.getClient().write(Mutations.deleteEdge(vertices.get(0), "link", vertices.get(1), "t9"));

    List<JsonNode> lines = readLines(cluster, 1, "from=earliest&labels=shape,link");

    List<JsonNode> changes = selectLines(lines, "change");
    assertThat(extractValues(changes, "/operation"))
        .containsSubsequence(
            "PUT_VERTEX", "PUT_OUT_EDGE", "PUT_IN_EDGE", "DELETE_OUT_EDGE", "DELETE_IN_EDGE");
    assertThat(changes.getFirst().toString())
        .contains("\"before\":null,\"after\":{\"risk\":3},\"cause\":\"WRITE\"");
    assertThat(changes.getLast().toString())
        .contains(
            "\"key\":\"t9\",\"timestamp_ms\":17},\"before\":{\"amount\":1250},\"after\":null");
    assertThat(lines.getLast().get("type").asText()).isEqualTo("end");
    assertThat(
            extractValues(
                readLines(cluster, 1, "from=earliest&labels=link&operations=PUT_IN_EDGE"),
                "/operation"))
        .containsExactly("PUT_IN_EDGE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void http10ClientGetsLinesWithoutChunkSizes(boolean sendsAbsoluteUri) throws IOException {
    URI uri = cluster.getHttpUri(1, "/v1/shards/0/changes?from=earliest&follow=false");
    String target = sendsAbsoluteUri ? uri.toString() : uri.getPath() + "?" + uri.getQuery();
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(("GET " + target + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));

      String response = new String(socket.getInputStream().readAllBytes(), UTF_8);

      assertThat(response).startsWith("HTTP/1.1 200");
      assertThat(response.lines().dropWhile(line -> !line.isEmpty()).skip(1))
          .allMatch(line -> line.startsWith("{"))
          .anyMatch(line -> line.contains("\"type\":\"end\""));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "snapshot"})
  void everyLineResumesOnEveryNode(String from) {
    List<VertexId> vertices = createVertexIds(from, 0, 4);
    cluster
        .getClient()
        .write(
            vertices.stream()
                .map(vertex -> Mutations.putVertex(vertex, Map.of()))
                .toArray(Mutation[]::new));
    List<JsonNode> lines = readLines(cluster, 1, "labels=" + from + "&from=" + from);
    assertThat(extractValues(lines, "/vertex/key")).hasSameSizeAs(vertices);

    for (int index = 0; index < lines.size(); index++) {
      for (int nodeId = 1; nodeId <= 4; nodeId++) {
        List<JsonNode> resumed =
            readLines(
                cluster,
                nodeId,
                "labels=" + from + "&token=" + lines.get(index).get("token").asText());
        assertThat(resumed.getLast().get("type").asText()).isEqualTo("end");
        assertThat(extractValues(resumed, "/vertex/key"))
            .isEqualTo(extractValues(lines.subList(index + 1, lines.size()), "/vertex/key"));
      }
    }
  }

  @Test
  void eachKindOfBadTokenHasItsOwnError() {
    String encoded = readLines(cluster, 1, "from=latest").getLast().get("token").asText();
    ResumeToken token = ResumeToken.decode(encoded);
    String forged =
        encoded.substring(0, 6) + (encoded.charAt(6) == 'A' ? 'B' : 'A') + encoded.substring(7);

    assertRefused("0/changes?token=" + forged, 400, "TOKEN_INVALID", "checksum");
    assertRefused(
        "0/changes?token=" + encoded.substring(0, encoded.length() - 3),
        400,
        "TOKEN_INVALID",
        "truncated");
    assertRefused("1/changes?token=" + encoded, 400, "TOKEN_INVALID", "belongs to shard 0");
    String otherHistory =
        new ResumeToken(~token.historyId(), 0, token.index(), token.term(), token.sequence())
            .encode();
    assertRefused(
        "0/changes?token=" + otherHistory,
        409,
        "TOKEN_HISTORY_MISMATCH",
        "another cluster, or from before a restore");
    String otherTerm =
        new ResumeToken(token.historyId(), 0, token.index(), token.term() + 1, token.sequence())
            .encode();
    assertRefused("0/changes?token=" + otherTerm, 409, "TOKEN_HISTORY_MISMATCH", "does not have");
    assertRefused(
        "0/changes?token=" + token.advanceTo(Long.MAX_VALUE).encode(),
        409,
        "TOKEN_HISTORY_MISMATCH",
        "does not have");
  }

  @ParameterizedTest
  @CsvSource({
    "0/changes, exactly one of",
    "0/changes?from=latest&from_time_ms=1, exactly one of",
    "0/changes?from=yesterday, from must be one of",
    "0/changes?token=, non-empty",
    "0/changes?from=latest&follow=maybe, follow must be one of",
    "0/changes?from=latest&operations=UPSERT, operations must be one of",
    "0/changes?from=latest&labels=, labels",
    "0/changes?from=latest&lables=a, unknown query parameter lables",
    "0/changes?from=latest&after_sequence=3, requires token",
    "0/changes?from_time_ms=1700000000000000, in the future",
    "0/changes?group=g, epoch",
    "4/changes?from=latest, shard 4 does not exist",
    "-1/changes?from=latest, shard number"
  })
  void badRequestIsRefused(String path, String message) {
    assertRefused(path, 400, "INVALID_ARGUMENT", message);
  }

  @Test
  void updateOfTheLargestElementIsStreamedWithBothImages() throws InterruptedException {
    VertexId vertex = createVertexIds("large", 1, 1).getFirst();
    cluster.getClient().write(Mutations.putVertex(vertex, Map.of("text", "a".repeat(1 << 20))));
    cluster.getClient().write(Mutations.putVertex(vertex, Map.of("text", "b".repeat(1 << 20))));
    RecordingHandler handler = new RecordingHandler();

    ChangeConsumer.newBuilder(cluster.getClient())
        .setStart(StartPosition.earliest())
        .setLabels("large")
        .setFollow(false)
        .start(handler)
        .awaitCompletion();
    String body =
        cluster.sendGet(2, "/v1/shards/1/changes?from=earliest&follow=false&labels=large").body();

    Change update = List.copyOf(handler.changes).getLast().getChange();
    assertThat(update.getBefore().getProperties(0).getStringValue())
        .hasSize(1 << 20)
        .startsWith("a");
    assertThat(update.getAfter().getProperties(0).getStringValue())
        .hasSize(1 << 20)
        .startsWith("b");
    assertThat(extractValues(parseLines(body), "/before/text"))
        .singleElement()
        .asString()
        .hasSize(1 << 20);
  }

  @Test
  void commandResumesFromItsTokenFile(@TempDir Path directory) {
    String[] command = {
      "stream",
      "--from=earliest",
      "--no-follow",
      "--labels=cli",
      "--resume-file=" + directory.resolve("tokens.json")
    };

    for (int first = 0; first < 40; first += 20) {
      List<String> keys = writeVertices(cluster, "cli", first, first + 20);
      List<JsonNode> lines = parseLines(cluster.runCommand(command).requireSuccess().output());
      assertThat(extractValues(lines, "/vertex/key")).containsExactlyInAnyOrderElementsOf(keys);
      assertThat(selectLines(lines, "end")).hasSize(SHARD_COUNT);
    }
  }

  @Test
  void commandDoesNotOverwriteAnotherKindOfFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "notes");

    CommandResult result =
        cluster.runCommand("stream", "--from=latest", "--follow=false", "--resume-file=" + file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("is not a token file");
    assertThat(file).hasContent("notes");
    assertThat(cluster.runCommand("stream").exitCode()).isEqualTo(2);
    assertThat(cluster.runCommand("stream", "--from=latest", "--shard=9").errorOutput())
        .contains("shard 9 does not exist");
  }

  private static void assertRefused(String path, int statusCode, String code, String message) {
    HttpResult result = cluster.sendGet(1, "/v1/shards/" + path);
    assertThat(result.getErrorCode()).isEqualTo(code);
    assertThat(result.body()).contains(message);
    assertThat(result.statusCode()).isEqualTo(statusCode);
  }
}
