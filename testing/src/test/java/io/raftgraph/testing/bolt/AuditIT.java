package io.raftgraph.testing.bolt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;

/** The principals of changes and the audit log, on a cluster with tokens. */
class AuditIT {
  @TempDir static Path directory;
  private static SecuredCluster cluster;
  private static String jobToken;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = SecuredCluster.start(directory);
    Files.writeString(directory.resolve("root"), cluster.rootToken());
    jobToken =
        runAs("root", "admin", "token", "create", "job", "--roles=read,write")
            .requireSuccess()
            .output()
            .strip();
    Files.writeString(directory.resolve("job"), jobToken);
    cluster.awaitToken(jobToken);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void changesNameTheirRequestThroughEveryInterface() throws IOException {
    applyAttribution("principal");
    try (Driver driver = cluster.openDriver("bolt", 1, AuthTokens.bearer(jobToken))) {
      driver.executableQuery("CREATE (a:bolt)-[:knows]->(a)").execute();
    }
    runAs("job", "cypher", "CREATE (:http)").requireSuccess();
    Path input = Files.writeString(directory.resolve("input.csv"), "id\n1\n");
    runAs(
            "job",
            "import",
            "--vertices=" + input,
            "--label=imported",
            "--key=id",
            "--progress-file=" + directory.resolve("progress.json"))
        .requireSuccess();
    applyAttribution("request");
    write("run-7", Mutations.putVertex(Elements.createVertexId("native", "a"), Map.of()));
    applyAttribution("none");
    write("run-8", Mutations.putVertex(Elements.createVertexId("unnamed", "a"), Map.of()));

    assertThat(
            runAs(
                    "root",
                    "stream",
                    "--from=earliest",
                    "--no-follow",
                    "--labels=bolt,knows,http,imported,native,unnamed")
                .requireSuccess()
                .output()
                .lines()
                .map(AuditIT::parseLine)
                .filter(line -> line.has("cause"))
                .map(
                    change ->
                        String.join(
                            "/",
                            change
                                .at(change.has("edge") ? "/edge/label" : "/vertex/label")
                                .asText(),
                            change.path("principal").asText(),
                            change.path("request_id").asText())))
        .containsOnly(
            "bolt/job/",
            "knows/job/",
            "http/job/",
            "imported/job/",
            "native/root/run-7",
            "unnamed//");
  }

  @Test
  void acknowledgedErasureSurvivesACrashWithoutItsKey() throws IOException {
    String key = "ada@example.com";
    Mutation.Builder erasure = Mutation.newBuilder();
    erasure
        .getDeleteVertexBuilder()
        .setVertex(Elements.createVertexId("person", key))
        .setErase(true);
    write("erase-" + key, erasure.build());
    cluster.nodes().killNodes(1, 2, 3);
    List<JsonNode> records = readRecords("erase");
    cluster.nodes().startNodes(1, 2, 3);
    cluster.awaitToken(jobToken);

    assertThat(records.toString()).doesNotContain(key);
    JsonNode outcome =
        records.stream()
            .filter(record -> record.get("outcome").asText().equals("OK"))
            .findFirst()
            .orElseThrow();
    Path keyFile = getAuditDirectory(outcome.get("node").asInt()).resolve("hmac.key");
    assertThat(records)
        .filteredOn(record -> record.get("call").equals(outcome.get("call")))
        .first()
        .satisfies(
            start -> {
              assertThat(start.get("principal").asText()).isEqualTo("root");
              assertThat(start.get("address").asText()).startsWith("127.0.0.1:");
              assertThat(start.at("/erasures/0/key_hmac").asText())
                  .isEqualTo(
                      Hashing.hmacSha256(Files.readAllBytes(keyFile))
                          .hashString(key, UTF_8)
                          .toString());
            });
  }

  @Test
  void erasureAboveTheMutationLimitIsRefusedWithoutARecord() throws IOException {
    Mutation.Builder erasure = Mutation.newBuilder();
    erasure
        .getDeleteVertexBuilder()
        .setVertex(Elements.createVertexId("excess", "k"))
        .setErase(true);
    WriteRequest request =
        WriteRequest.newBuilder()
            .addAllMutations(Collections.nCopies(Limits.MAX_MUTATION_COUNT + 1, erasure.build()))
            .build();

    assertThatThrownBy(() -> cluster.nodes().getClient().write(request))
        .hasMessageStartingWith("LIMIT_EXCEEDED");

    assertThat(readRecords("erase"))
        .noneMatch(record -> record.at("/erasures/0/label").asText().equals("excess"));
  }

  @Test
  void storedControlCharactersAreEscapedInTheOutputOfCommands() throws IOException {
    String name = "x\u001B[31m\nsecond line";
    write("control", Mutations.putVertex(Elements.createVertexId("a", "k"), Map.of(name, 1)));
    Path schema = directory.resolve("strict.json");
    Files.writeString(schema, "{\"strict\": true, \"vertices\": {\"a\": {}}}");

    String output =
        runAs("root", "schema", "apply", schema.toString())
            + ""
            + runAs("root", "admin", "ttl", "set", name, "100d");

    assertThat(output).contains("x\\u001B[31m\\u000Asecond line").doesNotContain("\u001B");
  }

  @Test
  void adminCallsAndRefusalsAreRecordedWithoutTokens() throws IOException {
    Files.writeString(directory.resolve("unknown"), "unknown-secret");
    assertThat(runAs("job", "admin", "token", "revoke", "root").exitCode()).isNotZero();
    assertThat(runAs("unknown", "admin", "token", "revoke", "root").exitCode()).isNotZero();

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(readRecords("").stream().map(AuditIT::summarizeRecord))
                    .contains("root/OK", "job/PERMISSION_DENIED", "/UNAUTHENTICATED"));
    assertThat(readRecords("create_credential").toString()).contains("\"name\":\"job\"");
    assertThat(readRecords("").toString())
        .doesNotContain(jobToken, cluster.rootToken(), "unknown-secret");
  }

  @Test
  void schemaChangeOfACypherStatementIsRecorded() throws IOException {
    try (Driver driver = cluster.openDriver("bolt", 1)) {
      driver.executableQuery("CREATE INDEX by_email FOR (a:account) ON (a.email)").execute();
    }

    List<JsonNode> records =
        readRecords("apply_schema").stream()
            .filter(record -> record.get("protocol").asText().equals("bolt"))
            .toList();
    assertThat(records.getFirst().toString()).contains("by_email", "127.0.0.1:");
    assertThat(records.stream().map(AuditIT::summarizeRecord))
        .startsWith("root/STARTED")
        .endsWith("root/OK");
  }

  @Test
  void adminCallMovesToANodeThatCanWriteItsLog() throws IOException {
    List<Path> blockedPaths = new ArrayList<>();
    try {
      for (int nodeId : List.of(1, 2)) {
        // No record can be appended to a directory.
        blockedPaths.add(
            Files.createDirectories(getAuditDirectory(nodeId).resolve("admin-99999998.jsonl")));
      }
      runAs("root", "admin", "token", "create", "moved", "--roles=read").requireSuccess();
    } finally {
      for (Path path : blockedPaths) {
        Files.delete(path);
      }
    }

    assertThat(readRecords("create_credential"))
        .filteredOn(record -> record.at("/request/name").asText().equals("moved"))
        .extracting(record -> record.get("node").asInt())
        .containsOnly(3);
  }

  private static String summarizeRecord(JsonNode record) {
    return record.get("principal").asText() + "/" + record.get("outcome").asText();
  }

  private static void applyAttribution(String attribution) throws IOException {
    Path schema =
        Files.writeString(directory.resolve("schema.yaml"), "attribution: " + attribution);
    runAs("root", "schema", "apply", schema.toString()).requireSuccess();
    assertThat(readRecords("apply_schema").toString()).contains("\"attribution\":\"" + attribution);
  }

  private static void write(String requestId, Mutation mutation) {
    cluster
        .nodes()
        .getClient()
        .write(WriteRequest.newBuilder().setRequestId(requestId).addMutations(mutation).build());
  }

  private static CommandResult runAs(String principal, String... arguments) {
    Stream<String> options =
        Stream.of(
            "--ca-certificate=" + cluster.caCertificate(),
            "--token-file=" + directory.resolve(principal),
            "--timeout=60s");
    return cluster
        .nodes()
        .runCommand(Stream.concat(Stream.of(arguments), options).toArray(String[]::new));
  }

  private static Path getAuditDirectory(int nodeId) {
    return Path.of(cluster.nodes().getLauncher().getNode(nodeId).dataDirectory(), "audit");
  }

  /** Returns the records of all nodes whose action starts with {@code actionPrefix}. */
  private static List<JsonNode> readRecords(String actionPrefix) throws IOException {
    List<JsonNode> records = new ArrayList<>();
    for (int nodeId : cluster.nodes().getLauncher().getNodeIds()) {
      try (var files = Files.newDirectoryStream(getAuditDirectory(nodeId), "*.jsonl")) {
        for (Path file : files) {
          Files.readAllLines(file).stream()
              .filter(line -> line.endsWith("}") && line.contains("\"action\":\"" + actionPrefix))
              .map(AuditIT::parseLine)
              .forEach(records::add);
        }
      }
    }
    return records;
  }

  private static JsonNode parseLine(String line) {
    return new CommandResult(0, line, "").parseJson();
  }
}
