package io.raftgraph.cypher.function;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A Java regular expression whose matching is charged to a statement's budget.
 *
 * <p>The JDK's matcher calls back only into its input, and can backtrack exponentially without
 * reading a character, as for {@code (|)(|)(|)b}. So an empty lookahead ends each alternative and
 * follows each quantifier: with transparent bounds, it reads the input's length.
 */
public final class RegularExpression {
  private static final int MAX_LENGTH = 8192;

  /** An empty atom repeats this often between two checks of the budget. */
  private static final int MAX_REPETITIONS = 999_999;

  private static final String EMPTY_LOOKAHEAD = "(?=)";

  private static final Pattern ESCAPE =
      Pattern.compile("\\\\Q(.*?)(?:\\\\E|\\z)|\\\\.", Pattern.DOTALL);

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\\\(?:[pPxN]\\{[^}]*}|b\\{g}|c?.)
          | \\[\\^?]?
          | \\(\\?(?<flags>[a-zA-Z]*)(?:-[a-zA-Z]*)?[:)] | \\(\\?
          | (?<quantifier>(?:[?*+]|\\{(?<minimum>\\d+)(?:,\\d*)?})[?+]?)
          | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private static final Pattern CLASS_TOKEN = Pattern.compile("\\\\c?.|\\[\\^?]?|.", Pattern.DOTALL);

  private final String source;
  private final Pattern pattern;

  public RegularExpression(String source) {
    if (source.length() > MAX_LENGTH) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "A regular expression has at most " + MAX_LENGTH + " characters");
    }
    this.source = source;
    try {
      // Validates source, whose errors the insertions could hide.
      var _ = Pattern.compile(source);
      pattern = Pattern.compile(insertLookaheads(expandQuotations(source)));
    } catch (PatternSyntaxException e) {
      throw new CypherException(
          ErrorKind.SEMANTIC_ERROR,
          // The pattern may be a stored value, and a description can quote parts of it.
          "Invalid regular expression near index " + e.getIndex());
    }
  }

  public String getSource() {
    return source;
  }

  public boolean matches(String text, Budget budget) {
    try {
      return pattern.matcher(new MeteredText(text, budget)).useTransparentBounds(true).matches();
    } catch (StackOverflowError _) {
      // The JDK's matcher recurses once per repetition of a group, and offers no bound.
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "The regular expression repeats a group too often in a string of "
              + text.length()
              + " characters");
    }
  }

  /** Replaces each {@code \Q...\E} with one hexadecimal escape per code point. */
  private static String expandQuotations(String regex) {
    return ESCAPE.matcher(regex).replaceAll(escape -> Matcher.quoteReplacement(expand(escape)));
  }

  private static String expand(MatchResult escape) {
    return escape.group(1) == null
        ? escape.group()
        : escape
            .group(1)
            .codePoints()
            .mapToObj(codePoint -> "\\x{" + Integer.toHexString(codePoint) + "}")
            .collect(Collectors.joining());
  }

  private static String insertLookaheads(String regex) {
    StringBuilder result = new StringBuilder();
    int classDepth = 0;
    Matcher token = TOKEN.matcher(regex);
    while (token.usePattern(classDepth == 0 ? TOKEN : CLASS_TOKEN).find()) {
      String text = token.group();
      if (text.startsWith("[")) {
        classDepth++;
      } else if (classDepth > 0) {
        classDepth -= text.equals("]") ? 1 : 0;
      } else if (text.equals("|") || text.equals(")")) {
        text = EMPTY_LOOKAHEAD + text;
      } else if (token.group("quantifier") != null) {
        checkRepetitions(token.group("minimum"));
        text += EMPTY_LOOKAHEAD;
      } else if (token.group("flags") != null && token.group("flags").contains("x")) {
        throw CypherException.createUnsupported("The flag x in a regular expression", null);
      }
      result.append(text);
    }
    return result.toString();
  }

  private static void checkRepetitions(@Nullable String minimum) {
    if (minimum != null && Double.parseDouble(minimum) > MAX_REPETITIONS) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "A quantifier in a regular expression requires at most "
              + MAX_REPETITIONS
              + " repetitions");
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
      budget.countSteps(1);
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
