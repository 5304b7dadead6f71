package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the files that a released build wrote, and expects the responses that it gave. {@code
 * create_release_fixture.py} made the archive; see {@code docs/internals/upgrades.md}.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0"})
class ReleasedDataIT {
  private static final String ROOT_TOKEN = "root-token-of-the-release-fixture";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The stored cluster map names the nine ports below it. Concurrent test runs wait for it. */
  private static final int RESERVATION_PORT = 11799;

  @AutoClose private final HttpClient httpClient = HttpClient.newHttpClient();
  @Parameter private String release;
  @TempDir private Path directory;
  private JsonNode expected;
  private LocalCluster cluster;

  @BeforeEach
  void extractArchive() throws IOException {
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("release-" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
    expected = MAPPER.readTree(directory.resolve("expected.json").toFile());
  }

  @Test
  void killedClusterRestartsWithAllOfItsState() throws IOException {
    cluster =
        LocalCluster.open(directory.resolve("cluster"), new ClientCredentials(null, ROOT_TOKEN));
    try (ServerSocket _ = reservePorts()) {
      try {
        cluster.startNodes(cluster.getNodeIds());
        cluster.awaitComplete();

        checkSnapshotTokens();
        checkBookmarks();
        expected.get("retries").forEach(call -> checkCall(call, Set.of()));
        expected.get("reads").forEach(call -> checkCall(call, Set.of()));
        checkCall(expected.get("page"), Set.of());
        checkStreamsAndGroup();
        checkCredentials();
        checkReplicasAgreeAfterAWrite();
        if (expected.has("import")) {
          checkImportResumes(expected.get("import"));
        }
      } finally {
        cluster.destroy();
      }
    }
  }

  @Test
  void backupIsRestored() {
    try (TestCluster target = startEmptyCluster()) {
      target.runCommand("restore", "--dir=" + directory.resolve("backup")).requireSuccess();

      expected.get("reads").forEach(call -> checkCall(call, Set.of("version")));
    }
  }

  @Test
  void exportIsImported() {
    try (TestCluster target = startEmptyCluster()) {
      target.runCommand("import", directory.resolve("export.jsonl").toString()).requireSuccess();

      // An export has no TTL policies.
      expected
          .get("reads")
          .valueStream()
          .filter(call -> !call.get("method").asText().equals("list_edge_ttls"))
          .forEach(call -> checkCall(call, Set.of("version")));
    }
  }

  private TestCluster startEmptyCluster() {
    TestCluster target =
        TestCluster.start(directory.resolve("target"), options -> options.setNodeCount(1));
    cluster = target.getLauncher();
    return target;
  }

  private static ServerSocket reservePorts() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(BindException.class)
        .until(
            () -> new ServerSocket(RESERVATION_PORT, 1, InetAddress.getLoopbackAddress()),
            ServerSocket::isBound);
  }

  /** Each write with a bookmark incremented the property {@code count} of one vertex. */
  private void checkBookmarks() {
    JsonNode vertex = expected.requiredAt("/retries/0/request/mutations/0/put_vertex/vertex");
    int writeCount = 0;
    for (JsonNode bookmark : expected.get("bookmarks")) {
      String request =
          "{\"vertex\": %s, \"consistency\": \"FOLLOWER\", \"bookmark\": %s}"
              .formatted(vertex, bookmark);
      assertThat(callMethod("get", request).at("/properties/count").asInt())
          .isGreaterThanOrEqualTo(++writeCount);
    }
  }

  /** The token of a line depends on the batch that carried it, so it is not compared. */
  private void checkStreamsAndGroup() throws IOException {
    JsonNode streams = expected.get("streams");
    JsonNode assignments =
        callMethod("join_group", "{\"group\": \"audit\", \"member_id\": \"second\"}")
            .get("assignments");
    assertThat(assignments).hasSameSizeAs(streams);
    for (JsonNode assignment : assignments) {
      int shard = assignment.get("shard").asInt();
      JsonNode changes = streams.get(shard).get("changes");
      assertThat(changes).isNotEmpty();
      for (int nodeId : cluster.getNodeIds()) {
        String parameter = "token=" + streams.get(shard).get("token").asText();
        assertHasFields(readChanges(nodeId, shard, parameter), changes, Set.of("token"), "token");
      }
      String lineToken = changes.get(changes.size() - 2).get("token").asText();
      assertThat(readChanges(1, shard, "token=" + lineToken).findValues("sequence"))
          .containsExactly(changes.get(changes.size() - 1).get("sequence"));
      String parameters = "group=audit&epoch=" + assignment.get("epoch");
      assertHasFields(readChanges(1, shard, parameters), changes, Set.of("token"), "group");
    }
  }

  /** Node 1 wrote the pinned snapshots, and no later checkpoint has replaced them. */
  private void checkSnapshotTokens() throws IOException {
    for (JsonNode snapshot : expected.path("snapshots")) {
      String parameter = "token=" + snapshot.get("token").asText();
      ArrayNode rows = readEvents(1, snapshot.get("shard").asInt(), parameter, "snapshot_row");
      assertHasFields(rows, snapshot.get("rows"), Set.of("token"), "snapshot");
    }
  }

  /** The progress file is valid only for the recorded path and modification time of the input. */
  private void checkImportResumes(JsonNode interrupted) throws IOException {
    List<String> arguments = new ArrayList<>();
    interrupted.get("arguments").forEach(argument -> arguments.add(argument.asText()));
    Path input = Path.of(arguments.get(arguments.indexOf("--vertices") + 1));
    Collections.addAll(
        arguments,
        "--resume",
        "--format=json",
        "--progress-file=" + directory.resolve("import.progress.json"),
        "--token-file=" + directory.resolve("root.token"),
        "--address=" + cluster.getGrpcAddresses().getFirst());
    Files.copy(directory.resolve("import.csv"), input, StandardCopyOption.REPLACE_EXISTING);
    try {
      Files.setLastModifiedTime(
          input,
          FileTime.from(Instant.ofEpochSecond(interrupted.get("modification_time_s").asLong())));
      JsonNode totals =
          CommandResult.run(arguments.toArray(String[]::new)).requireSuccess().parseJson();
      assertThat(totals.get("row_count")).isEqualTo(interrupted.get("row_count"));
    } finally {
      Files.delete(input);
    }
    assertThat(
            callMethod("get", "{\"vertex\": {\"label\": \"imported\", \"key\": \"last\"}}")
                .get("found")
                .asBoolean())
        .isTrue();
  }

  private void checkCredentials() {
    String readerToken = expected.get("reader_token").asText();
    String read = expected.at("/page/request").toString();
    String write = expected.at("/retries/0/request").toString();
    assertThat(sendPost("traverse", read, readerToken).statusCode()).isEqualTo(200);
    assertThat(sendPost("write", write, readerToken).getErrorCode()).isEqualTo("PERMISSION_DENIED");
    assertThat(sendPost("traverse", read, "unknown").getErrorCode()).isEqualTo("UNAUTHENTICATED");
  }

  /** Updates a stored edge, which must be found by its identity instead of being added again. */
  private void checkReplicasAgreeAfterAWrite() throws IOException {
    JsonNode edge = expected.requiredAt("/page/response/edges/0");
    String request =
        """
        {"mutations": [{"put_edge": {"source": %s, "label": "paid", "target": %s, "key": %s,
          "increments": {"amount": 1}}}]}
        """
            .formatted(edge.get("source"), edge.get("target"), edge.get("key"));
    assertThat(callMethod("write", request).at("/results/0/outcome").asText()).isEqualTo("UPDATED");

    Path tokenFile = Files.writeString(directory.resolve("root.token"), ROOT_TOKEN);
    JsonNode report =
        CommandResult.run(
                "verify",
                "--format=json",
                "--token-file=" + tokenFile,
                "--address=" + cluster.getGrpcAddresses().getFirst())
            .requireSuccess()
            .parseJson();
    assertThat(report.get("edge_count")).isEqualTo(expected.get("edge_count"));
  }

  private void checkCall(JsonNode call, Set<String> ignoredFields) {
    String method = call.get("method").asText();
    assertHasFields(
        callMethod(method, call.get("request").toString()),
        call.get("response"),
        ignoredFields,
        method);
  }

  /** Asserts equality, except that {@code actual} may have fields that the release lacked. */
  private static void assertHasFields(
      JsonNode actual, JsonNode recorded, Set<String> ignoredFields, String path) {
    if (recorded.isObject()) {
      recorded.forEachEntry(
          (name, value) -> {
            if (!ignoredFields.contains(name)) {
              assertHasFields(actual.path(name), value, ignoredFields, path + "/" + name);
            }
          });
    } else if (recorded.isArray()) {
      assertThat(actual).as(path).hasSameSizeAs(recorded);
      for (int index = 0; index < recorded.size(); index++) {
        assertHasFields(actual.get(index), recorded.get(index), ignoredFields, path + "/" + index);
      }
    } else {
      assertThat(actual).as(path).isEqualTo(recorded);
    }
  }

  private ArrayNode readChanges(int nodeId, int shard, String parameters) throws IOException {
    return readEvents(nodeId, shard, parameters, "change");
  }

  private ArrayNode readEvents(int nodeId, int shard, String parameters, String type)
      throws IOException {
    String path = "shards/" + shard + "/changes?follow=false&" + parameters;
    String body = HttpResult.send(httpClient, createRequest(nodeId, path, ROOT_TOKEN)).body();
    assertThat(body.lines()).last().asString().contains("\"type\":\"end\"");
    ArrayNode changes = MAPPER.createArrayNode();
    for (String line : body.lines().toList()) {
      JsonNode event = MAPPER.readTree(line);
      if (event.get("type").asText().equals(type)) {
        changes.add(event);
      }
    }
    return changes;
  }

  private JsonNode callMethod(String method, String body) {
    HttpResult result = sendPost(method, body, ROOT_TOKEN);
    assertThat(result.statusCode()).as(result.body()).isEqualTo(200);
    return result.parseJson();
  }

  /** Calls the last node. In the released cluster, it missed the last writes. */
  private HttpResult sendPost(String method, String body, String token) {
    return HttpResult.send(
        httpClient,
        createRequest(cluster.getNodeIds().getLast(), method, token)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private HttpRequest.Builder createRequest(int nodeId, String path, String token) {
    return HttpRequest.newBuilder(
            URI.create("http://" + cluster.getNode(nodeId).httpAddress() + "/v1/" + path))
        .timeout(TestCluster.TIMEOUT)
        .header("Authorization", "Bearer " + token);
  }
}
