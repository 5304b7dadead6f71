package io.raftgraph.testing.cypher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.server.cypher.store.NativeGraph;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that run while a mirror lingers in its outbox. */
class InHalfWaitTest {
  private static final VertexId SOURCE = BlockingCluster.findVertex("n", 0);
  private static final VertexId TARGET = BlockingCluster.findVertex("n", 1);
  private static final Mutation PUT =
      Mutation.newBuilder()
          .setPutEdge(
              PutEdge.newBuilder().setSource(SOURCE).setLabel("e").setTarget(TARGET).setKey("k"))
          .build();

  private final ClusterStore store = new ClusterStore(BlockingCluster.SHARD_COUNT);
  private final BlockingCluster cluster = store.cluster;

  /** A shard's first edges wait for both halves. */
  @BeforeEach
  void enableEarlyAcknowledgements() {
    writeAtSource(PUT);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.write(List.of(Mutations.deleteVertex(TARGET)));
  }

  @AfterEach
  void closeCluster() {
    store.close();
  }

  private void writeAtSource(Mutation mutation) {
    cluster.call(
        WriteRequest.newBuilder()
            .setWaitFor(WriteRequest.WaitFor.SOURCE)
            .addMutations(mutation)
            .build(),
        WriteResponse.parser());
  }

  /** Returns the bookmark. */
  private String runStatement(String text) {
    NativeGraph graph = store.openGraph(TransactionOptions.DEFAULT);
    Transaction transaction =
        new Transaction(
            graph, InstantSource.fixed(TestDatabase.NOW), new SplittableRandom(1), true);
    new TestDatabase(store, true, true)
        .query(
            transaction,
            text.replace("$source", "'" + SOURCE.getKey() + "'")
                .replace("$target", "'" + TARGET.getKey() + "'"));
    transaction.commit(TestDatabase.createBudget());
    return graph.getBookmark();
  }

  private int countInHalves() {
    return cluster
        .traverse(
            TraverseRequest.newBuilder()
                .addStart(TARGET)
                .addSteps(Step.newBuilder().setDirection(Direction.IN))
                .setResult(TraverseRequest.Result.EDGES)
                .build())
        .getEdgesCount();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[:e {key: 'k'}]", "[:e]"})
  void matchingMergeWaitsForTheInHalf(String relationship) {
    cluster.write(List.of(Mutations.putVertex(TARGET, Map.of())));
    writeAtSource(PUT);

    String bookmark =
        runStatement(
            "MERGE (a:n {key: $source}) MERGE (b:n {key: $target}) MERGE (a)-%s->(b)"
                .formatted(relationship));

    assertThat(countInHalves()).isOne();
    assertThat(bookmark).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (b:n {key: $target}) DETACH DELETE b",
        "MATCH (:n {key: $target})<-[e]-() DELETE e",
        "MATCH (b:n) WHERE b.key + '' = $target CALL (b) { DETACH DELETE b } IN TRANSACTIONS"
      })
  void deleteSeesAnEdgeThatOnlyItsSourceHasSaved(String statement) {
    writeAtSource(PUT);

    runStatement(statement);

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(store.getAllEdges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH a, COUNT { (b)<-[:e]-() } AS n",
        "WITH a, b OPTIONAL MATCH (b)<-[e:e]-() WITH a, count(e.key) AS n"
      })
  void countAtTheTargetIncludesTheEdgesOfAWrittenSource(String count) {
    cluster.write(List.of(Mutations.putVertex(TARGET, Map.of())));
    writeAtSource(PUT);

    runStatement("MATCH (a:n {key: $source}), (b:n {key: $target}) " + count + " SET a.n = n");

    assertThat(store.getAllVertices())
        .anyMatch(vertex -> vertex.properties().equals(Map.of("n", 1L)));
  }

  @Test
  void repeatedDeleteWaitsForTheInHalf() {
    cluster.write(List.of(PUT));
    Mutation.Builder delete = Mutation.newBuilder();
    delete.getDeleteEdgeBuilder().setSource(SOURCE).setLabel("e").setTarget(TARGET).setKey("k");
    writeAtSource(delete.build());

    runStatement("MATCH (:n {key: $source})-[e]->() DELETE e");

    assertThat(countInHalves()).isZero();
  }
}
