package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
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
    runOnReleasedCluster(
        "cluster",
        () -> {
          checkSnapshotTokens();
          checkSnapshotGroup();
          checkBookmarks();
          expected.get("retries").forEach(call -> checkCall(call, Set.of()));
          expected.get("reads").forEach(call -> checkCall(call, Set.of()));
          checkCall(expected.get("page"), Set.of());
          if (expected.has("indexed_read")) {
            checkSchemaAndTraversalIndex();
          }
          checkStreamsAndGroup();
          if (expected.has("resume_file_changes")) {
            checkResumeFile();
          }
          checkCredentials();
          checkReplicasAgreeAfterAWrite();
          if (expected.has("import")) {
            checkVertexImportResumes();
          }
          if (expected.has("edge_import")) {
            checkKeylessImportResumes();
            checkCopiedBatchIsNotDoubled();
          }
        });
  }

  @Test
  void finishedOverrideKeepsItsGraphAndItsStreams() throws IOException {
    assumeTrue(expected.has("override"), "the archive of this release has no override");
    JsonNode override = expected.get("override");
    runOnReleasedCluster(
        "overridden-cluster",
        () -> {
          checkCall(override.get("read"), Set.of());
          for (int shard = 0; shard < override.get("changes").size(); shard++) {
            for (int nodeId : cluster.getNodeIds()) {
              assertHasFields(
                  readChanges(nodeId, shard, "from=earliest"),
                  override.get("changes").get(shard),
                  Set.of("token"),
                  "shard " + shard);
            }
          }
          for (JsonNode edge : override.requiredAt("/read/response/edges")) {
            assertThat(incrementAmount(edge).get("version").asLong())
                .isGreaterThan(edge.get("version").asLong());
          }
          runCommand("verify");

          cluster.killNodes(List.of(1, 2));
          runCommand("admin", "force-leader", "--accept-data-loss");
          for (JsonNode edge : override.requiredAt("/read/response/edges")) {
            assertThat(incrementAmount(edge).get("version").asLong())
                .isGreaterThan(edge.get("version").asLong());
          }
        });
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

      // An export of version 1 has no TTL policies.
      boolean hasPolicies = release.compareTo("0.4.0") >= 0;
      expected
          .get("reads")
          .valueStream()
          .filter(call -> hasPolicies || !call.get("method").asText().equals("list_edge_ttls"))
          .forEach(call -> checkCall(call, Set.of("version")));
    }
  }

  @Test
  void continuousBackupIsRestored() {
    Path archive = directory.resolve("archive");
    assumeTrue(Files.exists(archive), "this release has no continuous backups");
    try (TestCluster target =
        TestCluster.start(
            directory.resolve("target"), options -> options.setNodeCount(1).setEmpty(true))) {
      cluster = target.getLauncher();
      target.runCommand("restore", "--dir=" + archive, "--replicas=1").requireSuccess();

      expected.get("reads").forEach(call -> checkCall(call, Set.of()));
    }
  }

  private interface ClusterCheck {
    void run() throws IOException;
  }

  private void runOnReleasedCluster(String name, ClusterCheck check) throws IOException {
    Files.writeString(directory.resolve("root.token"), ROOT_TOKEN);
    cluster = LocalCluster.open(directory.resolve(name), new ClientCredentials(null, ROOT_TOKEN));
    try (ServerSocket _ = reservePorts()) {
      try {
        cluster.startNodes(cluster.getNodeIds());
        cluster.awaitComplete();
        check.run();
      } finally {
        cluster.destroy();
      }
    }
  }

  private CommandResult runCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--token-file=" + directory.resolve("root.token"));
    allArguments.add("--address=" + String.join(",", cluster.getGrpcAddresses()));
    return CommandResult.run(allArguments.toArray(String[]::new)).requireSuccess();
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

  /** Each node has index checkpoints. Those of the last one lack the writes that it missed. */
  private void checkSchemaAndTraversalIndex() {
    JsonNode read = expected.get("indexed_read");
    for (int nodeId : cluster.getNodeIds()) {
      HttpRequest.Builder request =
          createRequest(nodeId, "traverse", ROOT_TOKEN)
              .POST(HttpRequest.BodyPublishers.ofString(read.get("request").toString()));
      JsonNode response =
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () -> HttpResult.send(httpClient, request).parseJson(),
                  result -> result.path("answered_by_index").asBoolean());
      assertHasFields(response, read.get("response"), Set.of(), "index of node " + nodeId);
    }

    String violatingWrite =
        """
        {"mutations": [{"put_vertex": {"vertex": {"label": "account", "key": "violating"},
          "properties": {"risk": "high"}}}]}
        """;
    assertThat(sendPost("write", violatingWrite, ROOT_TOKEN).getErrorCode())
        .isEqualTo("INVALID_ARGUMENT");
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

  /** The group had acknowledged a third of each shard's snapshot. */
  private void checkSnapshotGroup() throws IOException {
    if (!expected.has("snapshot_group_rows")) {
      return;
    }
    JsonNode rows = expected.get("snapshot_group_rows");
    JsonNode assignments =
        callMethod("join_group", "{\"group\": \"bootstrap\", \"member_id\": \"second\"}")
            .get("assignments");
    assertThat(assignments).hasSameSizeAs(rows);
    for (JsonNode assignment : assignments) {
      int shard = assignment.get("shard").asInt();
      String parameters = "group=bootstrap&epoch=" + assignment.get("epoch");
      assertHasFields(
          readEvents(1, shard, parameters, "snapshot_row"),
          rows.get(shard),
          Set.of("token"),
          "snapshot group");
    }
  }

  private void checkResumeFile() throws IOException {
    String output =
        runCommand(
                "stream",
                "--from=latest",
                "--no-follow",
                "--resume-file=" + directory.resolve("resume.json"))
            .output();
    assertThat(getChangeIds(selectEvents(output, "change")))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(getChangeIds(expected.get("resume_file_changes")));
  }

  private static List<String> getChangeIds(JsonNode changes) {
    return changes
        .valueStream()
        .map(change -> change.get("shard") + "/" + change.get("sequence"))
        .toList();
  }

  private void checkVertexImportResumes() throws IOException {
    resumeImport(expected.get("import"), "import");
    assertThat(
            callMethod("get", "{\"vertex\": {\"label\": \"imported\", \"key\": \"last\"}}")
                .get("found")
                .asBoolean())
        .isTrue();
  }

  /** Each row has equal ones on both sides of the interruption, and each must become one edge. */
  private void checkKeylessImportResumes() throws IOException {
    JsonNode interrupted = expected.get("edge_import");
    resumeImport(interrupted, "edge-import");
    String request =
        """
        {"start": [{"label": "payer", "key": "payer"}], "steps": [{"labels": ["wired"]}],
          "result": "EDGES"}
        """;
    assertThat(callMethod("traverse", request).get("edges"))
        .hasSize(interrupted.get("row_count").asInt());
  }

  /** The key is one of the default batch, as in an export of a cluster at feature level 2. */
  private void checkCopiedBatchIsNotDoubled() throws IOException {
    callMethod(
        "write",
        """
        {"mutations": [{"put_edge": {"source": {"label": "payer", "key": "ann"}, "label": "copied",
          "target": {"label": "payer", "key": "bob"}, "key": "~AAAAcopySXsIfluebYAAAAAA",
          "timestamp_ms": 0}}]}
        """);
    Path file = Files.writeString(directory.resolve("copied.csv"), "from,to\nann,bob\nann,eve\n");

    CommandResult result =
        runCommand(
            "import",
            "--edges=" + file,
            "--label=copied",
            "--source=payer:from",
            "--target=payer:to",
            "--batch=default",
            "--match-copied-rows",
            "--progress-file=" + file + ".progress");

    assertThat(result.output()).contains("1 created, 0 updated, 1 unchanged");
  }

  /** The progress file is valid only for the recorded path and modification time of the input. */
  private void resumeImport(JsonNode interrupted, String fileStem) throws IOException {
    List<String> arguments = new ArrayList<>();
    interrupted.get("arguments").forEach(argument -> arguments.add(argument.asText()));
    Path input = Path.of(arguments.get(2));
    Collections.addAll(
        arguments,
        "--resume",
        "--format=json",
        "--progress-file=" + directory.resolve(fileStem + ".progress.json"));
    Files.copy(directory.resolve(fileStem + ".csv"), input, StandardCopyOption.REPLACE_EXISTING);
    try {
      Files.setLastModifiedTime(
          input,
          FileTime.from(Instant.ofEpochSecond(interrupted.get("modification_time_s").asLong())));
      JsonNode totals = runCommand(arguments.toArray(String[]::new)).parseJson();
      assertThat(totals.get("row_count")).isEqualTo(interrupted.get("row_count"));
    } finally {
      Files.delete(input);
    }
  }

  private void checkCredentials() {
    String readerToken = expected.get("reader_token").asText();
    String read = expected.at("/page/request").toString();
    String write = expected.at("/retries/0/request").toString();
    assertThat(sendPost("traverse", read, readerToken).statusCode()).isEqualTo(200);
    assertThat(sendPost("write", write, readerToken).getErrorCode()).isEqualTo("PERMISSION_DENIED");
    assertThat(sendPost("traverse", read, "unknown").getErrorCode()).isEqualTo("UNAUTHENTICATED");
  }

  private void checkReplicasAgreeAfterAWrite() {
    incrementAmount(expected.requiredAt("/page/response/edges/0"));

    JsonNode report = runCommand("verify", "--format=json").parseJson();
    assertThat(report.get("edge_count")).isEqualTo(expected.get("edge_count"));
  }

  /** Updates a stored edge, which must be found by its identity instead of being added again. */
  private JsonNode incrementAmount(JsonNode edge) {
    String request =
        """
        {"mutations": [{"put_edge": {"source": %s, "label": %s, "target": %s, "key": %s,
          "increments": {"amount": 1}}}]}
        """
            .formatted(edge.get("source"), edge.get("label"), edge.get("target"), edge.get("key"));
    JsonNode result = callMethod("write", request).requiredAt("/results/0");
    assertThat(result.get("outcome").asText()).isEqualTo("UPDATED");
    return result;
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
    return selectEvents(body, type);
  }

  private static ArrayNode selectEvents(String body, String type) throws IOException {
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
