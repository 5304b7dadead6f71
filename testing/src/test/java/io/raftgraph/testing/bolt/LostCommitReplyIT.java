package io.raftgraph.testing.bolt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.testing.process.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.DatabaseException;
import org.neo4j.driver.exceptions.Neo4jException;

/** The Java driver repeats a managed transaction whose connection ends during its commit. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LostCommitReplyIT {
  private static final String ENDPOINTS =
      "MERGE (a:account {key: '%s'}) MERGE (m:merchant {key: 'm'}) ";

  /** More than the 2 s from which a loop counts a gap as a stall. */
  private static final int PAUSE_SECONDS = 3;

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(directory, options -> options.putSetting("node.shutdown_timeout", "1s"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /**
   * The second count is an expected failure: Bolt gives a repeated transaction no identity of its
   * own.
   */
  @Test
  @Order(1)
  void lostReplyRepeatsACreateButNotAMerge() throws IOException {
    assertThat(countPaymentsAfterLostReply("merged", "MERGE (a)-[:paid {n: 1}]->(m)")).isOne();
    assertThat(countPaymentsAfterLostReply("created", "CREATE (a)-[:paid]->(m)")).isEqualTo(2);
  }

  /** The premise of the proof in journal/repeated-cypher-transactions.md. */
  @Test
  @Order(1)
  void repeatSendsTheSameBytesAsASecondTransaction() throws IOException {
    String write = ENDPOINTS.formatted("equal") + "CREATE (a)-[:paid]->(m)";
    List<List<String>> histories = new ArrayList<>();
    for (boolean dropsReply : List.of(true, false)) {
      try (CommitProxy proxy = new CommitProxy(dropsReply)) {
        for (int call = 0; call < (dropsReply ? 1 : 2); call++) {
          try (Driver driver = proxy.openDriver();
              Session session = driver.session()) {
            session.executeWrite(tx -> tx.run(write).consume());
          }
        }
        histories.add(proxy.listRequestsUpToCommits());
      }
    }

    assertThat(histories.getFirst()).hasSize(2).isEqualTo(histories.getLast());
  }

  @Test
  @Order(1)
  void requestIdKeepsTheRepeatFromWriting() throws IOException {
    TransactionConfig config =
        TransactionConfig.builder().withMetadata(Map.of("raftgraph_request_id", "p1")).build();
    String write = ENDPOINTS.formatted("identified") + "CREATE (a)-[:paid]->(m)";
    try (CommitProxy proxy = new CommitProxy(true);
        Driver driver = proxy.openDriver();
        Session session = driver.session()) {
      assertThatThrownBy(() -> session.executeWrite(tx -> tx.run(write).consume(), config))
          .isInstanceOf(DatabaseException.class)
          .hasMessageContaining("earlier attempt");

      assertThat(JavaDriverIT.countPayments(driver, "identified")).isOne();
    }
  }

  /** The client may have repeated the transaction on another node, and then undone it. */
  @Test
  @Order(2)
  void commitThatWaitedDuringAPauseIsNotApplied() throws IOException {
    try (CommitProxy proxy = new CommitProxy(false);
        Driver driver = proxy.openDriver();
        Session session = driver.session()) {
      Transaction transaction = session.beginTransaction();
      transaction.run(ENDPOINTS.formatted("paused") + "CREATE (a)-[:paid]->(m)").consume();
      cluster.pauseNode(1);
      CompletableFuture<Void> resume =
          proxy.commitSent.thenRunAsync(
              () -> cluster.resumeNode(1),
              CompletableFuture.delayedExecutor(PAUSE_SECONDS, TimeUnit.SECONDS));

      assertThatThrownBy(transaction::commit).hasMessageContaining("paused or stalled");

      resume.join();
      assertThat(JavaDriverIT.countPayments(driver, "paused")).isZero();
    }
  }

  /** Runs last, because it leaves the cluster without a majority. */
  @Test
  @Order(3)
  void stoppingNodeAnswersACommitThatCannotEnd() throws IOException {
    try (CommitProxy proxy = new CommitProxy(false);
        Driver driver = proxy.openDriver();
        Session session = driver.session()) {
      Transaction transaction = session.beginTransaction();
      transaction.run(ENDPOINTS.formatted("stopped") + "CREATE (a)-[:paid]->(m)").consume();
      cluster.pauseNode(2);
      cluster.pauseNode(3);
      CompletableFuture<Void> stop = proxy.commitSent.thenRunAsync(() -> cluster.stopNodes(1));

      // The error is transient if the node has noticed the pauses before it sends the write.
      assertThatThrownBy(transaction::commit)
          .isInstanceOfSatisfying(
              Neo4jException.class,
              e ->
                  assertThat(e.code())
                      .as("%s", e)
                      .containsAnyOf("TransactionCommitFailed", "DatabaseUnavailable"));
      stop.join();
    } finally {
      cluster.killNodes(2, 3);
    }
  }

  private static long countPaymentsAfterLostReply(String account, String write) throws IOException {
    try (CommitProxy proxy = new CommitProxy(true);
        Driver driver = proxy.openDriver()) {
      driver.executableQuery(ENDPOINTS.formatted(account) + write).execute();
      return JavaDriverIT.countPayments(driver, account);
    }
  }

  /** Relays to node 1, and can close a connection in place of the first reply to a commit. */
  private static final class CommitProxy implements AutoCloseable {
    /** A chunk with a {@code COMMIT}, and the end of its message. */
    private static final String COMMIT =
        new String(new byte[] {0, 2, (byte) 0xB0, 0x12, 0, 0}, ISO_8859_1);

    final CompletableFuture<Boolean> commitSent = new CompletableFuture<>();
    private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    private final AtomicBoolean dropsReply;
    private final List<ByteArrayOutputStream> requestsByConnection = new CopyOnWriteArrayList<>();

    CommitProxy(boolean dropsReply) throws IOException {
      this.dropsReply = new AtomicBoolean(dropsReply);
      Thread.startVirtualThread(this::acceptConnections);
    }

    Driver openDriver() {
      return GraphDatabase.driver("bolt://127.0.0.1:" + listener.getLocalPort());
    }

    /** Returns what the client has sent on each connection before its first commit. */
    List<String> listRequestsUpToCommits() {
      return requestsByConnection.stream()
          .map(requests -> requests.toString(ISO_8859_1))
          .filter(requests -> requests.contains(COMMIT))
          .map(requests -> requests.substring(0, requests.indexOf(COMMIT)))
          .toList();
    }

    private void acceptConnections() {
      URI node = URI.create("bolt://" + cluster.getLauncher().getNode(1).boltAddress());
      try {
        while (true) {
          Socket client = listener.accept();
          Socket server = new Socket(node.getHost(), node.getPort());
          Thread.startVirtualThread(() -> copyBytes(client, server, true));
          Thread.startVirtualThread(() -> copyBytes(server, client, false));
        }
      } catch (IOException _) {
        // The listener is closed.
      }
    }

    private void copyBytes(Socket source, Socket destination, boolean isRequest) {
      byte[] buffer = new byte[16 << 10];
      ByteArrayOutputStream history = new ByteArrayOutputStream();
      if (isRequest) {
        requestsByConnection.add(history);
      }
      try (source;
          destination) {
        for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
          String content = new String(buffer, 0, length, ISO_8859_1);
          history.write(buffer, 0, length);
          // Only the reply to a commit has a bookmark.
          if (!isRequest && content.contains("bookmark") && dropsReply.getAndSet(false)) {
            return;
          }
          destination.getOutputStream().write(buffer, 0, length);
          if (isRequest && content.contains(COMMIT)) {
            commitSent.complete(true);
          }
        }
      } catch (IOException _) {
        // The other direction has closed both sockets.
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
    }
  }
}
