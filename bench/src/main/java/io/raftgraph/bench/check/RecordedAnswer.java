package io.raftgraph.bench.check;

import java.util.function.BooleanSupplier;

/** One answer under examination, and the work that the search for its explanation may still do. */
final class RecordedAnswer {
  final AnswerDigest digest = new AnswerDigest();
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
    int newestVersion = lists.getNewestVersion(vertex, receiveTick);
    for (int version = lists.getOldestVersion(vertex, sendTick);
        version <= newestVersion && consumeStep();
        version++) {
      lists.selectEdges(vertex, version, fromMs, selection);
      if (predicate.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }
}
