package io.raftgraph.bench.cypher;

import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.cluster.BoltEndpoint;
import io.raftgraph.bench.load.PaymentTarget;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ScheduledExecutorService;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Query;
import org.neo4j.driver.Record;
import org.neo4j.driver.async.AsyncSession;
import org.neo4j.driver.async.ResultCursor;
import org.neo4j.driver.exceptions.SessionExpiredException;

/** Sends each risk check as an auto-commit statement, and leaves the writes to another target. */
public final class CypherTarget implements PaymentTarget {
  private final PaymentTarget writeTarget;
  private final Driver driver;
  private final CypherCheck statement;
  private final Violations violations;
  private final AnswerDigest digest = new AnswerDigest();

  public CypherTarget(
      PaymentTarget writeTarget, Driver driver, CypherCheck statement, Violations violations) {
    this.writeTarget = writeTarget;
    this.driver = driver;
    this.statement = statement;
    this.violations = violations;
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return writeTarget.getExecutor();
  }

  @Override
  public void sendWrite(int payment, PaymentWrite write, Callback callback) {
    writeTarget.sendWrite(payment, write, callback);
  }

  /** A lost connection is retried once, at once. The driver's own retries wait for a second. */
  @Override
  public void sendCheck(RiskCheck check, Callback callback) {
    Query query = statement.createQuery(check);
    runQuery(query)
        .exceptionallyCompose(
            failure -> {
              if (unwrapFailure(failure) instanceof SessionExpiredException) {
                return runQuery(query);
              }
              throw new CompletionException(unwrapFailure(failure));
            })
        .whenCompleteAsync(
            (records, failure) -> {
              for (int queryIndex = 0; queryIndex < RiskCheck.QUERY_COUNT; queryIndex++) {
                if (failure == null) {
                  reportAnswer(check, queryIndex, records, callback);
                } else {
                  callback.onQueryFailure(
                      Errors.createDetail(
                          ErrorCode.UNAVAILABLE, unwrapFailure(failure).toString()));
                }
              }
            },
            getExecutor());
  }

  private CompletionStage<List<Record>> runQuery(Query query) {
    AsyncSession session = driver.session(AsyncSession.class, BoltEndpoint.SESSION);
    return session
        .runAsync(query)
        .thenCompose(ResultCursor::listAsync)
        .whenComplete((_, _) -> session.closeAsync());
  }

  private void reportAnswer(
      RiskCheck check, int queryIndex, List<Record> records, Callback callback) {
    try {
      if (records.size() != 1) {
        throw new IllegalArgumentException("it has " + records.size() + " records");
      }
      statement.decodeAnswer(check, queryIndex, records.getFirst(), digest);
    } catch (RuntimeException e) {
      String message = "the Cypher result of " + check + " is malformed: " + e;
      violations.addViolation(message);
      callback.onQueryFailure(Errors.createDetail(ErrorCode.OUTCOME_UNKNOWN, message));
      return;
    }
    callback.onAnswer(queryIndex, digest, 0);
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
