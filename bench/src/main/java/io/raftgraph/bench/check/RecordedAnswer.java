package io.raftgraph.bench.check;

import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** One answer under examination, and the work that the search for its explanation may still do. */
final class RecordedAnswer {
  final AnswerDigest digest = new AnswerDigest();
  final ShardLags lags = new ShardLags();
  int sendTick;
  int receiveTick;
  int remainingSteps;

  /** Returns false if the budget is exhausted. The search must then fail. */
  boolean consumeStep() {
    remainingSteps = Math.max(-1, remainingSteps - 1);
    return !isBudgetExhausted();
  }

  boolean isBudgetExhausted() {
    return remainingSteps < 0;
  }

  /**
   * Selects each version of a list that this answer may have seen, until {@code predicate} accepts
   * {@code selection}. Returns whether it did.
   */
  boolean findVersion(
      VersionedEdgeLists lists,
      int vertex,
      long fromMs,
      EdgeSelection selection,
      BooleanSupplier predicate) {
    return findVersion(
        lists,
        vertex,
        version -> {
          lists.selectEdges(vertex, version, fromMs, selection);
          return predicate.getAsBoolean();
        });
  }

  /** Returns whether {@code predicate} accepts a version that this answer may have seen. */
  boolean findVersion(VersionedEdgeLists lists, int vertex, IntPredicate predicate) {
    int newestVersion = lists.getNewestVersion(vertex, receiveTick);
    for (int version = lists.getOldestVersion(vertex, this);
        version <= newestVersion && consumeStep();
        version++) {
      if (predicate.test(version)) {
        return true;
      }
    }
    return false;
  }
}
