package io.raftgraph.testing.cypher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cypher over HTTP and on the command line, against node processes. */
class CypherIT {
  private static final String RUNAWAY =
      "UNWIND range(1, 50000) AS a UNWIND range(1, 50000) AS b UNWIND range(1, 50000) AS c RETURN count(*)";

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options.putSetting("cypher.timeout", "5m").putSetting("cypher.max_memory", "8MiB"));
    runCypher("MERGE (:ready {key: 'r'})").requireSuccess();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static HttpResult post(String statement, Map<String, Object> options) {
    Map<String, Object> request = new HashMap<>(options);
    request.put("statement", statement);
    return cluster.sendPost(1, "/v1/cypher", new ObjectMapper().valueToTree(request).toString());
  }

  private static CommandResult runCypher(String statements, String... options) {
    return cluster.runCommand(
        Stream.concat(Stream.of("cypher", statements, "--timeout=60s"), Stream.of(options))
            .toArray(String[]::new));
  }

  private static List<JsonNode> listStatements() {
    return cluster
        .sendPost(2, "/v1/list_reads", "{}")
        .parseJson()
        .get("reads")
        .valueStream()
        .filter(read -> read.path("statement").asText().equals(RUNAWAY))
        .toList();
  }

  private static String awaitListedStatement() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(CypherIT::listStatements, reads -> reads.size() == 1)
        .getFirst()
        .get("id")
        .asText();
  }

  private static void awaitNoStatement() {
    await().atMost(TestCluster.TIMEOUT).until(CypherIT::listStatements, List::isEmpty);
    assertThat(cluster.sendGet(1, "/metrics").body())
        .containsPattern("(?m)^raftgraph_cypher_memory_bytes 0.0$");
  }

  @Test
  void createdIndexReplacesTheScanOfACachedStatement() {
    String lookUp = "MATCH (p:person {email: 'ann@example.com'}) RETURN p.key";
    runCypher("CREATE (:person {key: 'ann', email: 'ann@example.com'})").requireSuccess();
    assertThat(post(lookUp, Map.of()).parseJson().get("notifications")).hasSize(1);

    assertThat(post("CREATE INDEX FOR (p:person) ON (p.email)", Map.of()).statusCode())
        .isEqualTo(200);

    JsonNode result = post(lookUp, Map.of()).parseJson();
    assertThat(result.get("rows")).hasToString("[[\"ann\"]]");
    assertThat(result.get("notifications")).isEmpty();
    assertThat(runCypher("SHOW INDEXES; DROP INDEX person_email").requireSuccess().output())
        .contains("person_email");
    assertThat(post(lookUp, Map.of()).parseJson().get("notifications")).hasSize(1);
  }

  @Test
  void examplesOfTheManualFindTheRing() throws IOException {
    List<String> outputs =
        Pattern.compile("(?s)```cypher\n(.*?)```")
            .matcher(Files.readString(Path.of("../docs/cypher.md")))
            .results()
            .map(block -> runCypher(block.group(1)).requireSuccess().output())
            .toList();

    assertThat(outputs).hasSizeGreaterThan(3);
    assertThat(Files.readString(Path.of("../docs/cypher.md"))).contains(outputs.get(1));
    assertThat(outputs.get(1)).contains("[\"ann\", \"bob\", \"cy\", \"ann\"]");
  }

  @Test
  void resultDescribesElementsAndValuesThatJsonLacks() {
    JsonNode written =
        post(
                "MERGE (a:card {key: $key}) MERGE (m:shop {key: 'm'}) CREATE (a)-[:paid {key: 'p', timestamp_ms: 5, amount: $amount}]->(m)",
                Map.of("parameters", Map.of("key", "c", "amount", 2.0)))
            .parseJson();
    JsonNode row =
        post(
                "MATCH p = (:shop {key: 'm'})<--() RETURN p, {`$type`: 'Node'}, date('2027-01-10'), 1.0 / 0",
                Map.of("consistency", "FOLLOWER", "bookmark", written.get("bookmark").asText()))
            .parseJson()
            .at("/rows/0");

    assertThat(written.at("/counters/edges_created").asInt()).isEqualTo(1);
    assertThat(row.at("/0/edges/0/properties"))
        .hasToString("{\"amount\":2.0,\"key\":\"p\",\"timestamp_ms\":5}");
    assertThat(row.at("/0/edges/0/source/element_id"))
        .isEqualTo(row.at("/0/vertices/1/element_id"));
    assertThat(row.at("/0/vertices/1/key").asText()).isEqualTo("c");
    assertThat(List.of(row.get(1), row.get(2), row.get(3)).toString().replace('"', '\''))
        .isEqualTo(
            "[{'$type':'Map','value':{'$type':'Node'}}, {'$type':'Date','value':'2027-01-10'}, {'$type':'Float','value':'Infinity'}]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          []                                                          | 400 | one JSON object
          {"statement": "RETURN 1"} 1                                 | 400 | one JSON object
          {"statement": "RETURN 1                                     | 400 | malformed JSON
          {"query": "RETURN 1"}                                       | 400 | 'query' is unknown
          {"statement": "RETURN $x"}                                  | 400 | 'x' is missing
          {"statement": "RETURN $x", "parameters": {"x": 1e999}}      | 400 | exceeds the range
          {"statement": "RETURN 1", "timeout_ms": -1}                 | 400 | must be positive
          {"statement": "RETURN 1", "timeout_ms": 9223372036854775807}| 200 | [[1]]
          {"statement": "RETURN 1", "max_lag_ms": 5}                  | 400 | FOLLOWER
          {"statement": "RETURN 1", "bookmark": "x"}                  | 400 | InvalidBookmark
          {"statement": "RETURN x"}                                   | 400 | "column":8
          {"statement": "CREATE (:no)", "read_only": true}            | 400 | AccessMode
          {"statement": "CREATE (:no), (:no)"}                        | 400 | allow_partial
          {"statement": "RETURN range(1, 100000000)"}                 | 413 | bytes of memory
          {"statement": "CREATE (:no) WITH range(1, 20000) AS l UNWIND l AS i RETURN l"} | 413 | result exceeds
          """)
  void badRequestGetsAClearErrorAndWritesNothing(String body, int statusCode, String message) {
    HttpResult result = cluster.sendPost(1, "/v1/cypher", body);

    assertThat(result.body()).contains(message);
    assertThat(result.statusCode()).isEqualTo(statusCode);
    assertThat(post("MATCH (n:no) RETURN n", Map.of()).body()).contains("\"rows\":[]");
  }

  @Test
  void followerReadReportsItsLag() {
    String statement = "MATCH (r:ready {key: 'r'}) OPTIONAL MATCH (r)-->(x) RETURN count(x)";

    assertThat(post(statement, Map.of("consistency", "FOLLOWER")).parseJson().has("lag_ms"))
        .isTrue();
    assertThat(post(statement, Map.of()).parseJson().has("lag_ms")).isFalse();
  }

  @Test
  void atomicTransactionMayExceedTheSizeOfARequest() {
    HttpResult result =
        post(
            "MERGE (c:large {key: 'c'}) WITH c UNWIND range(1, 10) AS i CREATE (c)-[:note {text: $text}]->(c)",
            Map.of("parameters", Map.of("text", "x".repeat(500_000))));

    assertThat(result.body()).contains("\"edges_created\":10");
    assertThat(post("MATCH (c:large {key: 'c'}) DETACH DELETE c", Map.of()).statusCode())
        .isEqualTo(200);
  }

  @Test
  void requestIdWritesAtMostOnce() {
    String increment = "MERGE (c:once {key: 'c'}) SET c.n = coalesce(c.n, 0) + 1 / $divisor";
    List<Integer> statusCodes =
        Stream.of(0, 1, 1, 0)
            .map(
                divisor ->
                    Map.<String, Object>of(
                        "request_id", "r", "parameters", Map.of("divisor", divisor)))
            .map(options -> post(increment, options).statusCode())
            .toList();

    assertThat(statusCodes).containsExactly(400, 200, 504, 504);
    assertThat(post("MATCH (c:once {key: 'c'}) RETURN c.n", Map.of()).body()).contains("[[1]]");
  }

  @Test
  void runawayIsListedAndEndsByTimeoutByAnOperatorOrWithItsConnection() throws IOException {
    assertThat(post(RUNAWAY, Map.of("timeout_ms", 200)).body()).contains("TransactionTimedOut");
    awaitNoStatement();

    CompletableFuture<HttpResult> result =
        CompletableFuture.supplyAsync(() -> post(RUNAWAY, Map.of()), Thread::startVirtualThread);
    String id = awaitListedStatement();
    assertThat(post("MATCH (r:ready {key: 'r'}) RETURN r.key", Map.of()).body())
        .contains("[[\"r\"]]");
    assertThat(cluster.runCommand("admin", "reads", "list").output()).contains(id, RUNAWAY);
    cluster.runCommand("admin", "reads", "cancel", id).requireSuccess();
    assertThat(result.join().getErrorCode()).isEqualTo("CANCELLED");
    awaitNoStatement();

    URI uri = cluster.getHttpUri(1, "/v1/cypher");
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      String body = "{\"statement\": \"" + RUNAWAY + "\"}";
      socket
          .getOutputStream()
          .write(
              "POST /v1/cypher HTTP/1.1\r\nhost: %s\r\ncontent-length: %d\r\n\r\n%s"
                  .formatted(uri.getAuthority(), body.length(), body)
                  .getBytes(StandardCharsets.UTF_8));
      awaitListedStatement();
    }
    awaitNoStatement();
  }

  @Test
  void storedTextStaysTextInEveryFormat() {
    String statement = "RETURN $text AS text, -1 AS number, null AS absent, {`\u001b`: ''} AS map";
    String parameter = "--param=text=\"=1+\\\"\\u001b[2J\\u009b\\u202e\"";

    assertThat(runCypher(statement, parameter).output())
        .contains("\"=1+\\\"\\u001B[2J\\u009B\\u202E\"  -1      null    {\\u001B: \"\"}");
    assertThat(runCypher(statement, parameter, "--format=csv").output().lines().toList().getLast())
        .startsWith("\"'=1+\"\"")
        .contains("\",-1,,\"{");
    CommandResult json = runCypher(statement, parameter, "--format=json");
    assertThat(json.output().strip()).matches("[ -~]*");
    assertThat(json.parseJson().at("/rows/0/0").asText())
        .isEqualTo("=1+\"\u001b[2J\u009b" + (char) 0x202e);
  }

  @Test
  void scriptSplitsAtSemicolonsAndStopsAtItsFirstFailure() {
    CommandResult result =
        runCypher(
            """
            // not a statement;
            :format csv
            :param x=";"
            RETURN $x + ';\\';' /* ; */
              AS `a;b`; RETURN 2 AS b;
            RETURN 1 / 0;
            RETURN 3""");

    assertThat(result.output()).isEqualTo("\"a;b\"\n\";;';\"\n\"b\"\n2\n");
    assertThat(result.errorOutput()).contains("by zero");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void commandWritesAndReadsWhileItsFirstNodeIsDown() {
    cluster.killNodes(1);
    try {
      assertThat(
              runCypher(
                      "UNWIND range(1, 20) AS i CALL (i) { CREATE (:late {key: toString(i)}) } IN TRANSACTIONS; MATCH (n:late) RETURN count(n) AS n",
                      "--format=csv")
                  .requireSuccess()
                  .output())
          .isEqualTo("\"n\"\n20\n");
    } finally {
      cluster.startNodes(1);
      cluster.awaitComplete();
    }
  }
}
