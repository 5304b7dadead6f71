package io.raftgraph.testing.bolt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AccessMode;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.QueryConfig;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.Value;
import org.neo4j.driver.Values;
import org.neo4j.driver.exceptions.AuthenticationException;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.exceptions.ServiceUnavailableException;
import org.neo4j.driver.exceptions.TransactionTerminatedException;
import org.neo4j.driver.exceptions.TransientException;
import org.neo4j.driver.internal.InternalTransaction;
import org.neo4j.driver.summary.ResultSummary;
import org.neo4j.driver.types.Relationship;

/** Runs Neo4j's Java driver on a cluster with TLS and tokens. */
class JavaDriverIT {
  /** Without it, a driver asks the node in its URI for the default database in every session. */
  private static final QueryConfig DATABASE = QueryConfig.builder().withDatabase("neo4j").build();

  @TempDir static Path directory;
  private static SecuredCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = SecuredCluster.start(directory);
    Files.writeString(directory.resolve("root.token"), cluster.rootToken());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static long countPayments(Driver driver, String account) {
    return runQuery(
            driver, "MATCH (:account {key: '%s'})-[e:paid]->() RETURN count(e)".formatted(account))
        .asLong();
  }

  private static Value runQuery(Driver driver, String statement) {
    return driver
        .executableQuery(statement)
        .withConfig(DATABASE)
        .execute()
        .records()
        .getFirst()
        .get(0);
  }

  private static void assertFails(Runnable action, String expectedCode) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            Neo4jException.class, e -> assertThat(e.code()).as("%s", e).endsWith(expectedCode));
  }

  private static String runTokenCommand(String arguments) {
    return CommandResult.run(
            "admin token %s --address=%s --ca-certificate=%s --token-file=%s"
                .formatted(
                    arguments,
                    cluster.nodes().getLauncher().getNode(1).grpcAddress(),
                    cluster.caCertificate(),
                    directory.resolve("root.token"))
                .split(" "))
        .requireSuccess()
        .output()
        .strip();
  }

  private static void restartNodes(Integer... nodeIds) {
    cluster.nodes().startNodes(nodeIds);
    cluster.nodes().awaitComplete();
    cluster.awaitToken(cluster.rootToken());
  }

  @Test
  void parametersOfEveryTypeComeBackEqual() {
    Value value =
        Values.value(
            Arrays.asList(
                null,
                Long.MIN_VALUE,
                2.5,
                "é😀".repeat(30_000),
                Map.of("a", List.of(true)),
                LocalDate.parse("1969-12-31"),
                LocalTime.parse("23:59:59.5"),
                OffsetTime.parse("01:02:03-08:30"),
                LocalDateTime.parse("1900-01-01T00:00:00.5"),
                ZonedDateTime.parse("2026-10-25T02:30:00+01:00[Europe/Berlin]"),
                ZonedDateTime.parse("1960-01-01T00:00:00.25-03:00"),
                Values.isoDuration(1, -2, 3, 4)));
    try (Driver driver = cluster.openDriver("bolt", 1);
        Session session = driver.session()) {
      assertThat(session.run("RETURN $v", Map.of("v", value)).single().get(0)).isEqualTo(value);
      assertThat(
              session
                  .run("RETURN $v.epochMillis", Map.of("v", value.get(9)))
                  .single()
                  .get(0)
                  .asLong())
          .isEqualTo(value.get(9).asZonedDateTime().toInstant().toEpochMilli());
      assertFails(() -> session.run("RETURN $v", Map.of("v", new byte[1])).consume(), "TypeError");
      assertFails(
          () -> session.run("RETURN $v", Map.of("v", "x".repeat(5 << 20))).consume(),
          "ArgumentError");
      assertThat(session.run("RETURN 1").consume().server().agent()).startsWith("Neo4j/5.26.0");
    }
  }

  @Test
  void pathKeepsTheDirectionOfEachEdge() {
    try (Driver driver = cluster.openDriver("neo4j", 2);
        Session session = driver.session()) {
      ResultSummary summary =
          session
              .run(
                  "CREATE (a:n {key: 'a'})-[:r {key: '1'}]->(b:n {key: 'b'}), (a)-[:r {key: '2'}]->(b)",
                  TransactionConfig.builder().withMetadata(Map.of("allow_partial", true)).build())
              .consume();
      var path =
          session
              .run("MATCH p = (a:n {key: 'a'})-[{key: '1'}]->()<-[{key: '2'}]-(a) RETURN p")
              .single()
              .get(0)
              .asPath();

      assertThat(summary.counters().relationshipsCreated()).isEqualTo(2);
      assertThat(path.nodes())
          .extracting(node -> node.get("key").asString())
          .containsExactly("a", "b", "a");
      assertThat(path.relationships())
          .extracting(Relationship::startNodeElementId)
          .containsExactly(path.start().elementId(), path.start().elementId());
      assertThat(session.run("MATCH (n:n) RETURN n").consume().gqlStatusObjects().toString())
          .contains("scans all nodes");
    }
  }

  @Test
  void interleavedResultsAreCompleteAndAnEndlessOneCanBeTerminated() {
    try (Driver driver = cluster.openDriver("bolt", 1);
        Session session = driver.session()) {
      try (Transaction transaction = session.beginTransaction()) {
        Result first = transaction.run("UNWIND range(0, 29999) AS n RETURN n");
        Result second = transaction.run("UNWIND range(0, 29999) AS n RETURN n");
        List<Long> expected = LongStream.range(0, 30_000).boxed().toList();
        assertThat(first.list(record -> record.get(0).asLong())).isEqualTo(expected);
        assertThat(second.list(record -> record.get(0).asLong())).isEqualTo(expected);
      }
      try (Transaction transaction = session.beginTransaction()) {
        Result endless =
            transaction.run("UNWIND range(1, 99999) AS a UNWIND range(1, 99999) AS b RETURN b");
        endless.next();
        ((InternalTransaction) transaction).terminate();
        assertThatThrownBy(endless::consume).isInstanceOf(TransactionTerminatedException.class);
      }
      assertThat(session.run("RETURN 1").single().get(0).asInt()).isOne();
    }
  }

  @Test
  void bookmarkMakesAWriteVisibleToFollowerReadsOnAnotherNode() {
    TransactionConfig follower =
        TransactionConfig.builder().withMetadata(Map.of("consistency", "FOLLOWER")).build();
    try (Driver writer = cluster.openDriver("bolt", 1);
        Driver reader = cluster.openDriver("bolt", 2);
        Session writing = writer.session()) {
      for (int value = 0; value < 20; value++) {
        writing.run("MERGE (n:marked {key: 'k'}) SET n.v = " + value).consume();
        assertThat(writing.lastBookmarks()).hasSize(1);
        try (Session reading =
            reader.session(
                SessionConfig.builder()
                    .withDefaultAccessMode(AccessMode.READ)
                    .withBookmarks(writing.lastBookmarks())
                    .build())) {
          assertThat(
                  reading
                      .run("MATCH (n:marked {key: 'k'}) RETURN n.v", follower)
                      .single()
                      .get(0)
                      .asInt())
              .isEqualTo(value);
          assertFails(() -> reading.run("CREATE (:marked)").consume(), "AccessMode");
        }
      }
    }
  }

  @Test
  void connectionNeedsTlsAndAValidToken() {
    try (Driver plain = GraphDatabase.driver("bolt://" + cluster.getAddress(1));
        Driver anonymous = cluster.openDriver("bolt", 1, AuthTokens.none());
        Driver wrong = cluster.openDriver("neo4j", 1, AuthTokens.bearer("wrong"))) {
      assertThatThrownBy(plain::verifyConnectivity).isInstanceOf(ServiceUnavailableException.class);
      assertThatThrownBy(anonymous::verifyConnectivity).isInstanceOf(AuthenticationException.class);
      assertThatThrownBy(wrong::verifyConnectivity).isInstanceOf(AuthenticationException.class);
    }
  }

  @Test
  void openTransactionEndsWithItsToken() {
    String token = runTokenCommand("create analyst --roles read");
    cluster.awaitToken(token);
    try (Driver driver = cluster.openDriver("bolt", 3, AuthTokens.bearer(token));
        Session session = driver.session()) {
      assertFails(() -> session.run("CREATE (:refused)").consume(), "Security.Forbidden");
      Transaction transaction = session.beginTransaction();
      transaction.run("RETURN 1").consume();

      runTokenCommand("revoke analyst");

      assertFails(
          () ->
              await()
                  .atMost(TestCluster.TIMEOUT)
                  .pollInSameThread()
                  .until(() -> transaction.run("RETURN 1").list().isEmpty()),
          "Security.Unauthorized");
    }
  }

  @Test
  void computationEndsWithItsToken() {
    String token = runTokenCommand("create computer --roles read");
    cluster.awaitToken(token);
    String endless =
        "UNWIND range(1, 99999) AS a UNWIND range(1, 99999) AS b UNWIND range(1, 99999) AS c RETURN count(*)";
    try (Driver driver = cluster.openDriver("bolt", 3, AuthTokens.bearer(token));
        Session session = driver.session()) {
      Transaction transaction = session.beginTransaction();
      CompletableFuture<?> revocation =
          CompletableFuture.runAsync(() -> runTokenCommand("revoke computer"));

      assertFails(() -> transaction.run(endless).consume(), "Security.Unauthorized");
      revocation.join();
    }
  }

  @Test
  void followerReadReportsItsLag() {
    TransactionConfig follower =
        TransactionConfig.builder().withMetadata(Map.of("consistency", "FOLLOWER")).build();
    try (Driver driver = cluster.openDriver("bolt", 2);
        Session session = driver.session()) {
      assertThat(
              session
                  .run("MATCH (n:any {key: 'k'}) RETURN n", follower)
                  .consume()
                  .gqlStatusObjects())
          .anyMatch(status -> status.statusDescription().contains("lag_ms="));
    }
  }

  @Test
  void openResultEndsWithItsToken() {
    String token = runTokenCommand("create streamer --roles read");
    cluster.awaitToken(token);
    try (Driver driver = cluster.openDriver("bolt", 3, AuthTokens.bearer(token));
        Session session = driver.session()) {
      Result endless =
          session.run("UNWIND range(1, 99999) AS a UNWIND range(1, 99999) AS b RETURN b");
      endless.next();

      runTokenCommand("revoke streamer");

      assertFails(() -> endless.forEachRemaining(_ -> {}), "Security.Unauthorized");
    }
  }

  @Test
  void isolatedNodeStopsHonoringTokens() {
    try (Driver driver = cluster.openDriver("bolt", 1);
        Session session = driver.session()) {
      session.run("RETURN 1").consume();

      cluster.nodes().killNodes(2, 3);

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> session.run("RETURN 1").consume())
                      .isInstanceOf(TransientException.class));
    } finally {
      restartNodes(2, 3);
    }
  }

  @Test
  void driverVerifiesItsAuthentication() {
    try (Driver driver = cluster.openDriver("neo4j", 1)) {
      assertThat(driver.verifyAuthentication(AuthTokens.bearer(cluster.rootToken()))).isTrue();
      assertThat(driver.verifyAuthentication(AuthTokens.bearer("wrong"))).isFalse();
    }
  }

  @Test
  void statusNamesEachBoltAddress() {
    assertThat(cluster.nodes().getClient().getStatus().getNodesList())
        .extracting(NodeStatus::getBoltAddress)
        .containsExactly(cluster.getAddress(1), cluster.getAddress(2), cluster.getAddress(3));
  }

  @Test
  void keyedPaymentsAreWrittenOnceThroughACrash() {
    checkPaymentsThroughFault(
        "crash", "MERGE (a)-[:paid {key: $key}]->(m)", () -> cluster.nodes().killNodes(1));
  }

  /** A lost reply to a commit would make the driver create its edge a second time. */
  @Test
  void keylessPaymentsAreWrittenOnceThroughAShutdown() {
    checkPaymentsThroughFault(
        "shutdown", "CREATE (a)-[:paid]->(m)", () -> cluster.nodes().stopNodes(1));
  }

  private static void checkPaymentsThroughFault(String name, String write, Runnable fault) {
    AtomicBoolean isStopping = new AtomicBoolean();
    AtomicLong totalCount = new AtomicLong();
    try (Driver driver = cluster.openDriver("neo4j", 1);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Long>> writers =
          IntStream.range(0, 16)
              .mapToObj(
                  index ->
                      CompletableFuture.supplyAsync(
                          () -> writePayments(driver, name + index, write, isStopping, totalCount),
                          threads))
              .toList();
      LongConsumer awaitPayments =
          count ->
              await()
                  .atMost(TestCluster.TIMEOUT)
                  .until(
                      () ->
                          totalCount.get() >= count
                              || writers.stream().anyMatch(CompletableFuture::isDone));
      try {
        awaitPayments.accept(200);
        fault.run();
        awaitPayments.accept(totalCount.get() + 200);
      } finally {
        isStopping.set(true);
      }

      for (int index = 0; index < writers.size(); index++) {
        long acknowledgedCount = writers.get(index).join();
        assertThat(countPayments(driver, name + index)).isEqualTo(acknowledgedCount);
      }
    } finally {
      restartNodes(1);
    }
  }

  private static long writePayments(
      Driver driver,
      String account,
      String write,
      AtomicBoolean isStopping,
      AtomicLong totalCount) {
    long count = 0;
    while (!isStopping.get()) {
      driver
          .executableQuery(
              "MERGE (a:account {key: $account}) MERGE (m:merchant {key: $account}) " + write)
          .withConfig(DATABASE)
          .withParameters(Map.of("account", account, "key", "p" + count++))
          .execute();
      totalCount.incrementAndGet();
    }
    return count;
  }
}
