package io.raftgraph.cypher.function;

import io.raftgraph.cypher.budget.Budget;

/** The search for a substring, whose worst case is quadratic, within a statement's timeout. */
public final class TextSearch {
  /** Bounds the characters that are compared between two checks of the budget. */
  private static final int COMPARISONS_PER_CHUNK = 1 << 16;

  private TextSearch() {}

  /** Returns the first index of {@code part} in {@code text} at or after {@code from}, or -1. */
  public static int findIndex(String text, String part, int from, Budget budget) {
    int chunkLength = 1 + COMPARISONS_PER_CHUNK / (1 + part.length());
    for (int start = from; start + part.length() <= text.length(); start += chunkLength) {
      budget.countSteps(part.length());
      int index =
          text.indexOf(part, start, Math.min(text.length(), start + chunkLength + part.length()));
      if (index >= 0) {
        return index;
      }
    }
    return -1;
  }
}
