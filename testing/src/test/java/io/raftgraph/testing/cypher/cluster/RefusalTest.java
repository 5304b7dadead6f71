package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.cypher.store.NativeApi;
import io.raftgraph.server.cypher.store.NativeGraph;
import io.raftgraph.testing.cypher.fake.ClusterStore;
import io.raftgraph.testing.cypher.fake.TestDatabase;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Statements whose native requests are refused. */
class RefusalTest {
  private static final String BATCHES =
      "UNWIND range(1, 3) AS i CALL (i) { CREATE (:n {key: 'k' + i}) } IN TRANSACTIONS OF 1 ROW";

  private final ClusterStore store = new ClusterStore(BlockingCluster.SHARD_COUNT);
  private final Budget budget =
      new Budget(TestDatabase.LIMITS, store.api::getMonotonicTimeNs, () -> {});

  /** By the number of the batch, from 0. */
  private IntFunction<@Nullable ErrorDetail> readRefusals = _ -> null;

  private IntFunction<@Nullable ErrorDetail> writeRefusals = _ -> null;
  private boolean isBulk;

  @AfterEach
  void closeCluster() {
    store.close();
  }

  private void runStatement(String text) {
    SplittableRandom random = new SplittableRandom(1);
    Transaction transaction =
        new Transaction(
            new NativeGraph(new RefusingApi(), TransactionOptions.DEFAULT, random),
            InstantSource.fixed(TestDatabase.NOW),
            random,
            true);
    TestDatabase.execute(
        new TestDatabase(store, true, true).compile(text), transaction, Map.of(), budget);
    transaction.commit(budget);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "NO_QUORUM", "UNAVAILABLE"})
  void requestsAfterACommittedBatchAreSentAgain(ErrorCode code) {
    readRefusals = number -> number % 2 == 1 ? Errors.createDetail(code, "") : null;
    writeRefusals = readRefusals;

    runStatement(BATCHES);

    assertThat(store.getAllVertices()).hasSize(3);
  }

  @Test
  void firstCommitIsSentAgainOnlyWithBulkPriority() {
    writeRefusals = number -> number == 0 ? Errors.createDetail(ErrorCode.OVERLOADED, "") : null;
    assertThat(catchError(() -> runStatement(BATCHES)).getKind()).isEqualTo(ErrorKind.OVERLOADED);

    isBulk = true;
    runStatement(BATCHES);

    assertThat(store.getAllVertices()).hasSize(3);
  }

  @Test
  void lastingRefusalEndsAtTheTimeout() {
    writeRefusals = number -> number > 0 ? Errors.createDetail(ErrorCode.OVERLOADED, "full") : null;

    assertThat(catchError(() -> runStatement(BATCHES)))
        .hasMessageContainingAll("1 transactions had committed", "timeout", "OVERLOADED");
  }

  @Test
  void commitEndsIfItsClientHasLeftDuringAStall() {
    writeRefusals =
        number -> {
          if (number != 1) {
            return null;
          }
          budget.cancel();
          return Errors.STALL_REFUSAL;
        };
    String statement =
        "CREATE (:n {key: '%s', x: 1})-[:e]->(:n {key: '%s', x: 1})"
            .formatted(
                BlockingCluster.findVertex("n", 0).getKey(),
                BlockingCluster.findVertex("n", 1).getKey());

    assertThat(catchError(() -> runStatement(statement)).getKind())
        .isEqualTo(ErrorKind.PARTIALLY_APPLIED);
    assertThat(store.getAllEdges()).isEmpty();
  }

  @Test
  void statementThatNeedsTheTimeIsRefusedUntilTheClusterHasSuppliedIt() {
    TestDatabase database = new TestDatabase(store, true, true);
    Supplier<Transaction> begin =
        () ->
            new Transaction(
                store.openGraph(),
                InstantSource.fixed(Instant.EPOCH),
                new SplittableRandom(1),
                true);

    assertThat(database.query(begin.get(), "MATCH (n) RETURN n")).isEmpty();
    for (String statement : List.of("RETURN timestamp()", "CREATE ()-[e:e]->() RETURN e")) {
      assertThat(catchError(() -> database.query(begin.get(), statement)).getKind())
          .isEqualTo(ErrorKind.UNAVAILABLE);
    }
  }

  private final class RefusingApi implements NativeApi {
    private int readCount;
    private int writeCount;

    @Override
    public List<byte[]> readAll(List<? extends MessageLite> requests, Budget readBudget) {
      ErrorDetail refusal = readRefusals.apply(readCount++);
      if (refusal != null) {
        throw new RaftGraphException(refusal);
      }
      return store.api.readAll(requests, readBudget);
    }

    @Override
    public List<Reply> writeAll(List<WriteRequest> requests) {
      ErrorDetail refusal = writeRefusals.apply(writeCount++);
      return refusal == null
          ? store.api.writeAll(requests)
          : Collections.nCopies(requests.size(), new Reply(new byte[0], refusal));
    }

    @Override
    public boolean hasBulkPriority() {
      return isBulk;
    }

    @Override
    public Reply applySchema(ApplySchemaRequest request) {
      return store.api.applySchema(request);
    }

    @Override
    public void sleep(long durationNs) {
      store.api.sleep(durationNs);
    }

    @Override
    public long getMonotonicTimeNs() {
      return store.api.getMonotonicTimeNs();
    }

    @Override
    public long getClusterTimeMs() {
      return store.api.getClusterTimeMs();
    }

    @Override
    public int getShardCount() {
      return store.api.getShardCount();
    }

    @Override
    public int getFeatureLevel() {
      return store.api.getFeatureLevel();
    }

    @Override
    public CompiledSchema getCachedSchema() {
      return store.api.getCachedSchema();
    }
  }
}
