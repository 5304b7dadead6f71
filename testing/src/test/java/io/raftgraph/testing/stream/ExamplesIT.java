package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.createVertexIds;
import static io.raftgraph.testing.stream.StreamFixtures.extractValues;
import static io.raftgraph.testing.stream.StreamFixtures.readLines;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.examples.RiskScorer;
import io.raftgraph.examples.SearchIndex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the Java programs in {@code examples/}. The log keeps 256 KiB, so that writes can expire
 * tokens.
 */
class ExamplesIT {
  private static final int LEASE_SECONDS = 15;

  /** A snapshot holds the log for one lease, and then until the leader has deleted its pin. */
  private static final Duration EXPIRY_TIMEOUT = Duration.ofSeconds(LEASE_SECONDS + 5);

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .putSetting("stream.snapshot.lease", LEASE_SECONDS + "s")
                    .putSetting("log.retention.size", "256KiB")
                    .putSetting("log.segment.size", "64KiB"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void riskScorerCountsEachTransferOnceDespiteAFailure(@TempDir Path directory) throws Exception {
    Path database = directory.resolve("scores.db");
    writeTransfer("t1", 50_000);
    RiskScorer.main(createArguments(database));
    writeTransfer("t2", 5);
    writeTransfer("t3", 5);

    // Fails between the update of the score and the commit of the token.
    executeSql(
        database,
        "CREATE TRIGGER failure BEFORE INSERT ON tokens WHEN (SELECT score FROM scores) > 10 BEGIN SELECT RAISE(FAIL, 'injected'); END");
    assertThatThrownBy(() -> RiskScorer.main(createArguments(database)))
        .hasMessageContaining("injected");
    assertThat(executeSql(database, "SELECT score FROM scores")).containsExactly("10");
    executeSql(database, "DROP TRIGGER failure");
    RiskScorer.main(createArguments(database));

    assertThat(executeSql(database, "SELECT account || '=' || score FROM scores"))
        .containsExactly("mule=12");
  }

  @Test
  void searchIndexRecoversFromAnExpiredTokenAndDropsDeletedVertices(@TempDir Path directory)
      throws Exception {
    Path database = directory.resolve("index.db");
    List<VertexId> vertices = createVertexIds("merchant", 0, 4);
    for (VertexId vertex : vertices.subList(0, 3)) {
      cluster.getClient().write(Mutations.putVertex(vertex, Map.of("name", "Corner Café")));
    }
    SearchIndex.main(createArguments(database));
    cluster.getClient().write(Mutations.deleteVertex(vertices.get(0)));
    SearchIndex.main(createArguments(database));
    assertThat(executeSql(database, "SELECT key FROM words WHERE word = 'café'")).hasSize(2);

    cluster.getClient().write(Mutations.deleteVertex(vertices.get(1)));
    String token = executeSql(database, "SELECT token FROM tokens WHERE shard = 0").getFirst();
    for (int count = 0; count < 8; count++) {
      cluster
          .getClient()
          .write(
              Mutations.putVertex(vertices.get(3), Map.of("padding", " ".repeat(50_000 + count))));
    }
    waitUntilAsserted(
        EXPIRY_TIMEOUT,
        () ->
            assertThat(
                    extractValues(
                        readLines(cluster, 1, "update_filter=true&token=" + token), "/error/code"))
                .containsExactly("TOKEN_EXPIRED"));
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .runCommand(
                            "stream", "--no-follow", "--update-filter", "--resume-token=" + token)
                        .errorOutput())
                .contains("TOKEN_EXPIRED"));
    SearchIndex.main(createArguments(database));

    assertThat(executeSql(database, "SELECT key FROM words WHERE word = 'café'"))
        .containsExactly(vertices.get(2).getKey());
  }

  private void writeTransfer(String key, long amount) {
    cluster
        .getClient()
        .write(
            Mutations.putEdge(
                Elements.createVertexId("account", "victim"),
                "transfer",
                Elements.createVertexId("account", "mule"),
                key,
                Map.of("amount", amount)));
  }

  private String getAddresses() {
    return String.join(",", cluster.getLauncher().getGrpcAddresses());
  }

  private String[] createArguments(Path database) {
    return new String[] {getAddresses(), database.toString(), "--no-follow"};
  }

  /** Returns the first column of the result, if the statement has one. */
  private static List<String> executeSql(Path database, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        var statement = connection.createStatement();
        ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null) {
      while (rows != null && rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
