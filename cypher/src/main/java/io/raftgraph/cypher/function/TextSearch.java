package io.raftgraph.cypher.function;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Searches in strings whose worst case is quadratic or exponential, within a statement's timeout.
 */
public final class TextSearch {
  private static final int CHUNK_LENGTH = 4096;
  private static final int MAX_REGEX_LENGTH = 8192;

  private TextSearch() {}

  /** Returns the first index of {@code part} in {@code text} at or after {@code from}, or -1. */
  public static int findIndex(String text, String part, int from, Budget budget) {
    for (int start = from; start + part.length() <= text.length(); start += CHUNK_LENGTH) {
      budget.countSteps(part.length());
      int index =
          text.indexOf(part, start, Math.min(text.length(), start + CHUNK_LENGTH + part.length()));
      if (index >= 0) {
        return index;
      }
    }
    return -1;
  }

  public static Pattern compileRegex(String regex) {
    if (regex.length() > MAX_REGEX_LENGTH) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "A regular expression has at most " + MAX_REGEX_LENGTH + " characters");
    }
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new CypherException(
          ErrorKind.SEMANTIC_ERROR,
          "Invalid regular expression " + CypherException.quote(regex) + ": " + e.getDescription());
    }
  }

  public static boolean matchRegex(Pattern regex, String text, Budget budget) {
    try {
      return regex.matcher(new MeteredText(text, budget)).matches();
    } catch (StackOverflowError _) {
      // The JDK's matcher recurses once per repetition of a group, and offers no bound.
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "The regular expression repeats a group too often in a string of "
              + text.length()
              + " characters");
    }
  }

  private record MeteredText(String text, Budget budget) implements CharSequence {
    @Override
    public char charAt(int index) {
      budget.countSteps(1);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
