package io.raftgraph.testing.bolt;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;

/** The index reads of a statement share one quorum round, which no later statement may reuse. */
class IndexedStatementIT {
  private static final int STATEMENT_COUNT = 100;

  @Test
  void everyStatementOfATransactionSeesTheWritesBeforeIt(@TempDir Path directory) {
    try (TestCluster cluster =
            TestCluster.start(
                directory, options -> options.putSetting("node.traversal_index", "true"));
        Driver driver =
            GraphDatabase.driver("bolt://" + cluster.getLauncher().getNode(1).boltAddress());
        Session session = driver.session()) {
      cluster.getClient().applySchema(createSchema());
      Transaction transaction = session.beginTransaction();
      for (long step = 0; step < STATEMENT_COUNT; step++) {
        VertexId middle = Elements.createVertexId("account", "m" + step);
        VertexId end = Elements.createVertexId("account", "e" + step);
        cluster
            .getClient()
            .write(
                Mutations.putEdge(
                    Elements.createVertexId("account", "start"),
                    "transfer",
                    middle,
                    "",
                    1_700_000_000_000L + step,
                    Map.of()),
                Mutations.putEdge(middle, "transfer", end, "", 1_700_000_000_000L, Map.of()),
                Mutations.putVertex(end, Map.of("risk", step, "name", "not indexed")));

        assertThat(
                transaction
                    .run(
                        """
                        MATCH (:account {key: 'start'})-[e:transfer]->(m) WITH m ORDER BY e.timestamp_ms DESC LIMIT 1
                        MATCH (m)-[:transfer]->(b) RETURN b.risk""")
                    .list(record -> record.get(0).asLong()))
            .containsExactly(step);
      }

      // Two hops alone would give at most two answers per statement.
      assertThat(
              cluster
                  .getClient()
                  .getStatus()
                  .getNodes(0)
                  .getCountersOrThrow("raftgraph.query.index.answers"))
          .isGreaterThan(2.0 * STATEMENT_COUNT);
    }
  }

  private static ApplySchemaRequest createSchema() {
    return ApplySchemaRequest.newBuilder()
        .setSchema(
            Schema.newBuilder()
                .putVertices(
                    "account", VertexSchema.newBuilder().putProperties("risk", "integer").build())
                .setTraversalIndex(
                    TraversalIndexSchema.newBuilder()
                        .putVertices("account", NameList.newBuilder().addNames("risk").build())
                        .putEdges(
                            "transfer",
                            IndexedEdgeSchema.newBuilder().addDirections("out").build())))
        .build();
  }
}
