package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.check.AnswerChecker;
import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.AnswerLog;
import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.load.PaymentTarget;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import java.util.concurrent.CountDownLatch;

/**
 * Shows that the SQL statements compute the benchmark's queries, by checking them before any write.
 */
final class QueryVerifier implements PaymentTarget.Callback {
  private static final int CHECK_COUNT = 2000;

  private final AnswerLog log;
  private final int payment;
  private final CountDownLatch pendingAnswers;

  private QueryVerifier(AnswerLog log, int payment, CountDownLatch pendingAnswers) {
    this.log = log;
    this.payment = payment;
    this.pendingAnswers = pendingAnswers;
  }

  static void verifyQueries(Workload workload, PostgresTarget target) throws InterruptedException {
    int answerCount = CHECK_COUNT * RiskCheck.QUERY_COUNT;
    CountDownLatch pendingAnswers = new CountDownLatch(answerCount);
    // Each answer is recorded as complete and as truncated, and exactly one of the two must be
    // right.
    AnswerLog log =
        new AnswerLog(2 * CHECK_COUNT, row -> row / 2, workload.getDataSet().getVariant());
    for (int payment = 0; payment < CHECK_COUNT; payment++) {
      QueryVerifier verifier = new QueryVerifier(log, payment, pendingAnswers);
      target
          .getExecutor()
          .execute(() -> target.sendCheck(workload.getRiskCheck(verifier.payment), verifier));
    }
    pendingAnswers.await();
    long correctCount =
        new AnswerChecker(
                workload, new WriteHistory(1), AnswerChecker.DEFAULT_STEP_BUDGET, new Violations())
            .checkAnswers(log)
            .correctCount();
    if (correctCount != answerCount) {
      throw new IllegalStateException(
          "only " + correctCount + " of PostgreSQL's " + answerCount + " answers match the model");
    }
  }

  @Override
  public void onAnswer(int queryIndex, AnswerDigest digest, long edgesExamined) {
    log.recordAnswer(2 * payment, queryIndex, 1, 1, digest.setTruncated(false));
    log.recordAnswer(2 * payment + 1, queryIndex, 1, 1, digest.setTruncated(true));
    pendingAnswers.countDown();
  }

  @Override
  public void onQueryFailure(ErrorDetail error) {
    System.err.println(error.getMessage());
    pendingAnswers.countDown();
  }

  @Override
  public void onWriteResult(MutationResult result) {}

  @Override
  public void onWriteFailure(ErrorDetail error) {}
}
