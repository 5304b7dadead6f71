package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.Workload;
import java.util.concurrent.atomic.LongAdder;

/** Checks every recorded answer against the model, on all cores. */
public final class AnswerChecker {
  /** The list versions and combinations that may be tried for one answer. */
  public static final int DEFAULT_STEP_BUDGET = 1_000_000;

  private static final int ROWS_PER_TASK = 512;

  /**
   * Counts of traversal answers.
   *
   * @param undecidedCount the answers whose search exhausted its budget: neither right nor wrong
   */
  public record Result(long correctCount, long wrongCount, long undecidedCount) {}

  private final Workload workload;
  private final GraphModel model;
  private final int stepBudget;
  private final Violations violations;
  private final LongAdder correctCount = new LongAdder();
  private final LongAdder wrongCount = new LongAdder();
  private final LongAdder undecidedCount = new LongAdder();
  private boolean ignoresTruncation;

  public AnswerChecker(
      Workload workload, WriteHistory history, int stepBudget, Violations violations) {
    this.workload = workload;
    this.stepBudget = stepBudget;
    this.violations = violations;
    model = new GraphModel(workload, history);
  }

  /** Accepts an answer that is right with either value of its {@code truncated} flag. */
  public void ignoreTruncation() {
    ignoresTruncation = true;
  }

  /** Returns the counts of all answers that this checker has examined. */
  public Result checkAnswers(AnswerLog log) {
    ParallelRanges.runWorkers(
        log.getRowCount(),
        ROWS_PER_TASK,
        () -> {
          Worker worker = new Worker();
          return row -> worker.checkRow(log, row);
        });
    return new Result(correctCount.sum(), wrongCount.sum(), undecidedCount.sum());
  }

  private final class Worker {
    private final OneHopMatcher oneHop = new OneHopMatcher(model);
    private final TwoHopMatcher sharedDevices =
        new TwoHopMatcher(model.accountDevices, model.deviceAccounts, true);
    private final TwoHopMatcher transfers =
        new TwoHopMatcher(model.transferTargets, model.transferTargets, false);
    private final RiskyAccountsMatcher riskyAccounts = new RiskyAccountsMatcher(model);
    private final CycleMatcher cycles = new CycleMatcher(model);
    private final RecordedAnswer answer = new RecordedAnswer();

    void checkRow(AnswerLog log, int row) {
      RiskCheck check = workload.getRiskCheck(log.getPayment(row));
      for (int queryIndex = 0; queryIndex < RiskCheck.QUERY_COUNT; queryIndex++) {
        if (!log.readAnswer(row, queryIndex, answer)) {
          continue;
        }
        answer.remainingSteps = stepBudget;
        RiskQuery query = check.getQuery(queryIndex);
        if (answer.lags.getMaxLagMs() > Variant.MAX_LAG_MS) {
          wrongCount.increment();
          violations.addViolation(
              "payment %d got an answer to %s with a lag above max_lag_ms"
                  .formatted(log.getPayment(row), query));
        } else if (matchAnswer(log, check, query) || matchWithOtherFlag(log, check, query)) {
          correctCount.increment();
        } else if (answer.isBudgetExhausted()) {
          undecidedCount.increment();
        } else {
          wrongCount.increment();
          violations.addViolation(
              "payment "
                  + log.getPayment(row)
                  + " got a wrong answer to "
                  + query
                  + " of "
                  + check
                  + (answer.lags.getMaxLagMs() == 0
                      ? ""
                      : ", with lags of up to " + answer.lags.getMaxLagMs() + " ms"));
        }
      }
    }

    private boolean matchWithOtherFlag(AnswerLog log, RiskCheck check, RiskQuery query) {
      if (!ignoresTruncation) {
        return false;
      }
      boolean wasExhausted = answer.isBudgetExhausted();
      answer.remainingSteps = stepBudget;
      answer.digest.setTruncated(!answer.digest.isTruncated());
      boolean matches = matchAnswer(log, check, query);
      if (wasExhausted) {
        answer.remainingSteps = -1;
      }
      return matches;
    }

    private boolean matchAnswer(AnswerLog log, RiskCheck check, RiskQuery query) {
      return switch (query) {
        case RECENT_PAYMENTS -> oneHop.matchRecentPayments(answer, check.card());
        case TRANSFER_TOTALS -> oneHop.matchTransferTotals(answer, check);
        case SHARED_DEVICES ->
            model.keys.getVariant().isProduction()
                ? riskyAccounts.matchAnswer(answer, check.account(), log.readAccounts(answer))
                : sharedDevices.matchAnswer(answer, check.account());
        case TWO_HOP_TRANSFERS -> transfers.matchAnswer(answer, check.account());
        case TRANSFER_CYCLE -> cycles.matchAnswer(answer, check.account());
      };
    }
  }
}
