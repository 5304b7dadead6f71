package io.raftgraph.comparisons.neo4j;

import io.raftgraph.bench.check.AnswerChecker;
import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.AnswerLog;
import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.cluster.BoltEndpoint;
import io.raftgraph.bench.cypher.CypherCheck;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.TransientException;

/** A closed loop of risk checks on unchanging data. Every answer is checked against the model. */
final class CheckLoad {
  private static final int MAX_CHECK_COUNT = 2_000_000;

  private final Workload workload;
  private final Driver driver;
  private final CypherCheck statement;
  private int firstPayment;

  CheckLoad(Workload workload, Driver driver) {
    this.workload = workload;
    this.driver = driver;
    this.statement = new CypherCheck(workload.getDataSet().getKeys());
  }

  /** Returns the answered checks per second. Each call sends other checks. */
  double measureRate(int sessionCount, Duration duration) {
    int basePayment = firstPayment;
    AnswerLog log =
        new AnswerLog(
            MAX_CHECK_COUNT, row -> basePayment + row, workload.getDataSet().getVariant());
    AtomicInteger nextRow = new AtomicInteger();
    long startNs = System.nanoTime();
    long endNs = startNs + duration.toNanos();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Void>> sessions =
          Stream.generate(
                  () -> CompletableFuture.runAsync(() -> sendChecks(log, nextRow, endNs), threads))
              .limit(sessionCount)
              .toList();
      sessions.forEach(CompletableFuture::join);
    }
    double seconds = (System.nanoTime() - startNs) / 1e9;
    firstPayment += nextRow.get();
    Violations violations = new Violations();
    AnswerChecker checker =
        new AnswerChecker(
            workload, new WriteHistory(1), AnswerChecker.DEFAULT_STEP_BUDGET, violations);
    checker.ignoreTruncation();
    long correctCount = checker.checkAnswers(log).correctCount();
    if (violations.getCount() > 0) {
      throw new IllegalStateException(
          violations.getCount() + " wrong: " + violations.getExamples());
    }
    return (double) correctCount / RiskCheck.QUERY_COUNT / seconds;
  }

  private void sendChecks(AnswerLog log, AtomicInteger nextRow, long endNs) {
    AnswerDigest digest = new AnswerDigest();
    try (Session session = driver.session(BoltEndpoint.SESSION)) {
      for (int row = nextRow.getAndIncrement();
          row < MAX_CHECK_COUNT && System.nanoTime() - endNs < 0;
          row = nextRow.getAndIncrement()) {
        RiskCheck check = workload.getRiskCheck(firstPayment + row);
        try {
          Record record = session.run(statement.createQuery(check)).single();
          for (int queryIndex = 0; queryIndex < RiskCheck.QUERY_COUNT; queryIndex++) {
            statement.decodeAnswer(check, queryIndex, record, digest);
            synchronized (this) {
              log.recordAnswer(row, queryIndex, 1, 1, digest);
            }
          }
        } catch (TransientException _) {
          // A refusal under load does not count as a check.
        }
      }
    }
  }
}
