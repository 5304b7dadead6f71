package io.raftgraph.bolt.connection;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.CypherService;
import io.raftgraph.cypher.session.CypherSession;
import io.raftgraph.cypher.session.ResultConsumer;
import io.raftgraph.cypher.session.StatementSummary;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.transaction.UpdateCounters;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A service whose statements return {@code $count} numbered records. Afterwards the statement
 * "fail" fails, and "block" waits for its cancellation. A failure of "batches" is a partial result,
 * and only "write" and "slow write" write. The latter succeeds at its cancellation. With {@code
 * $copies}, a record has that many strings.
 */
final class ScriptedCypher implements CypherService {
  static final String TOKEN = "secret";
  static final int MAX_MEMORY_BYTES = 4 << 20;
  static final String PADDING = "x".repeat(100);

  final AtomicLong producedRecordCount = new AtomicLong();
  final AtomicInteger commitCount = new AtomicInteger();
  final AtomicInteger openTransactionCount = new AtomicInteger();
  final AtomicInteger blockedStatementCount = new AtomicInteger();

  volatile boolean isRevoked;

  @Override
  public CypherSession openSession(String token, String clientAddress) {
    if (!TOKEN.equals(token)) {
      throw new CypherException(ErrorKind.UNAUTHENTICATED, "unknown token");
    }
    return new Session();
  }

  @Override
  public long getMaxMemoryBytes() {
    return MAX_MEMORY_BYTES;
  }

  private final class Session implements CypherSession {
    private final Semaphore cancellations = new Semaphore(0);
    private boolean isOpen;

    @Override
    public String getPrincipal() {
      return "";
    }

    @Override
    public void checkAccess() {
      if (isRevoked) {
        throw new CypherException(ErrorKind.UNAUTHENTICATED, "revoked token");
      }
    }

    @Override
    public void begin(TransactionOptions options) {
      isOpen = true;
      openTransactionCount.incrementAndGet();
    }

    @Override
    public StatementSummary run(
        String text, Map<String, Object> parameters, ResultConsumer consumer) {
      consumer.acceptColumns(List.of("n", "padding"));
      for (long index = 0; index < (Long) parameters.get("count"); index++) {
        if (!consumer.hasDemand()) {
          try {
            consumer.awaitDemand();
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
        }
        Object padding =
            parameters.get("copies") instanceof Long copyCount
                ? Collections.nCopies(copyCount.intValue(), PADDING)
                : PADDING;
        consumer.acceptRecord(List.of(index, padding));
        producedRecordCount.incrementAndGet();
      }
      if (text.equals("slow write")) {
        blockedStatementCount.incrementAndGet();
        cancellations.acquireUninterruptibly();
        blockedStatementCount.decrementAndGet();
      }
      if (text.equals("block")) {
        blockedStatementCount.incrementAndGet();
        cancellations.acquireUninterruptibly();
        blockedStatementCount.decrementAndGet();
        throw new CypherException(ErrorKind.CANCELLED, "cancelled");
      }
      if (text.equals("fail")) {
        throw new CypherException(ErrorKind.ARITHMETIC_ERROR, "failed");
      }
      return new StatementSummary(
          text.endsWith("write"),
          new UpdateCounters(0, 0, 0, 0, 0, 0),
          Set.of(),
          List.of(),
          null,
          "");
    }

    @Override
    public StatementSummary run(
        String text,
        Map<String, Object> parameters,
        TransactionOptions options,
        ResultConsumer consumer) {
      try {
        return run(text, parameters, consumer);
      } catch (CypherException e) {
        throw text.equals("batches")
            ? new CypherException(ErrorKind.PARTIALLY_APPLIED, "a batch was applied")
            : e;
      }
    }

    @Override
    public String commit() {
      reset();
      return "bookmark-" + commitCount.incrementAndGet();
    }

    @Override
    public void reset() {
      cancellations.drainPermits();
      if (isOpen) {
        isOpen = false;
        openTransactionCount.decrementAndGet();
      }
    }

    @Override
    public void cancel() {
      cancellations.release();
    }
  }
}
