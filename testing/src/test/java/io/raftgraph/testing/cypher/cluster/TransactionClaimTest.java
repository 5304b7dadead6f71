package io.raftgraph.testing.cypher.cluster;

import static io.raftgraph.testing.cypher.fake.TestDatabase.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.server.cypher.store.NativeApi;
import io.raftgraph.server.cypher.store.TransactionClaim;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Attempts of one transaction, each through another node. */
class TransactionClaimTest {
  private final CypherException conflict =
      new CypherException(ErrorKind.WRITE_CONFLICT, "conflict");

  private final BlockingCluster cluster = new BlockingCluster(1, Map.of());
  private int attemptCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private TransactionClaim beginAttempt(String requestId) {
    int nodeId = 1 + ++attemptCount % BlockingCluster.NODE_COUNT;
    return new TransactionClaim(
        requestId,
        attemptCount,
        request -> {
          CompletableFuture<byte[]> response = cluster.send(nodeId, request);
          cluster.runUntil(response::isDone);
          return new NativeApi.Reply(response.resultNow(), null);
        });
  }

  private void assertIsRefused(String requestId) {
    assertThat(catchError(beginAttempt(requestId)::acquire).getKind())
        .isEqualTo(ErrorKind.OUTCOME_UNKNOWN);
  }

  @Test
  void attemptsWithoutAnEffectLetExactlyOneMoreWrite() {
    for (int count = 0; count < 3; count++) {
      TransactionClaim attempt = beginAttempt("a");
      attempt.acquire();
      assertThat(attempt.resolveFailure(conflict)).isSameAs(conflict);
    }

    beginAttempt("a").acquire();

    assertIsRefused("a");
    beginAttempt("b").acquire();
  }

  @Test
  void unknownOutcomeKeepsTheIdThroughRestarts() {
    TransactionClaim attempt = beginAttempt("a");
    attempt.acquire();
    var _ = attempt.resolveFailure(new CypherException(ErrorKind.OUTCOME_UNKNOWN, "timeout"));

    for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
      cluster.restartNode(nodeId);
    }

    assertIsRefused("a");
  }

  @Test
  void errorThatAnEarlierAttemptMayHaveCausedIsNoClientError() {
    CypherException duplicate = new CypherException(ErrorKind.CONSTRAINT_VIOLATION, "exists");
    assertThat(beginAttempt("a").resolveFailure(duplicate)).isSameAs(duplicate);
    beginAttempt("a").acquire();

    assertThat(beginAttempt("a").resolveFailure(duplicate).getKind())
        .isEqualTo(ErrorKind.OUTCOME_UNKNOWN);
  }
}
