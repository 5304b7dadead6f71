package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.STRING;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** Functions of strings. Indexes and lengths count code points. */
final class StringFunctions {
  private static final int MIN_STRING_BYTES = 48;
  private static final int CASE_CHUNK_LENGTH = 256;
  private static final int CASE_CONTEXT_LENGTH = 32;

  private StringFunctions() {}

  static void register(FunctionRegistry registry) {
    for (String name : List.of("toLower", "lower")) {
      addCaseConversion(registry, name, text -> text.toLowerCase(Locale.ROOT));
    }
    for (String name : List.of("toUpper", "upper")) {
      addCaseConversion(registry, name, text -> text.toUpperCase(Locale.ROOT));
    }
    registry.addUnary("trim", STRING, STRING, text -> ((String) text).strip());
    registry.addUnary("lTrim", STRING, STRING, text -> ((String) text).stripLeading());
    registry.addUnary("rTrim", STRING, STRING, text -> ((String) text).stripTrailing());
    registry.add(
        "left",
        Signature.of(STRING, STRING, INTEGER),
        (arguments, _) -> getSubstring((String) arguments[0], 0, (Long) arguments[1]));
    registry.add(
        "right",
        Signature.of(STRING, STRING, INTEGER),
        (arguments, _) -> {
          String text = (String) arguments[0];
          long length = (Long) arguments[1];
          return getSubstring(
              text, Math.max(0, text.codePointCount(0, text.length()) - length), length);
        });
    registry.add(
        "substring",
        Signature.of(STRING, STRING, INTEGER, INTEGER).withOptionalLast(),
        (arguments, _) ->
            getSubstring(
                (String) arguments[0],
                (Long) arguments[1],
                arguments.length > 2 ? (Long) arguments[2] : Long.MAX_VALUE));
    registry.add(
        "replace",
        Signature.of(STRING, STRING, STRING, STRING),
        (arguments, environment) ->
            replace(
                (String) arguments[0],
                (String) arguments[1],
                (String) arguments[2],
                environment.getBudget()));
    registry.add(
        "split",
        Signature.of(STRING.toList(), STRING, STRING),
        (arguments, environment) ->
            split((String) arguments[0], (String) arguments[1], environment.getBudget()));
    registry.add(
        "randomUUID",
        Signature.of(STRING),
        (_, environment) ->
            new UUID(
                    (environment.getRandom().nextLong() & ~0xF000L) | 0x4000L,
                    (environment.getRandom().nextLong() >>> 2) | Long.MIN_VALUE)
                .toString());
  }

  private static void addCaseConversion(
      FunctionRegistry registry, String name, UnaryOperator<String> conversion) {
    registry.add(
        name,
        Signature.of(STRING, STRING),
        (arguments, environment) ->
            convertCase((String) arguments[0], conversion, environment.getBudget()));
  }

  /**
   * Converts in chunks, because the JDK takes quadratic time for characters such as sharp s and
   * sigma. The context around a chunk completes surrogate pairs and decides whether a sigma is
   * final.
   */
  private static String convertCase(String text, UnaryOperator<String> conversion, Budget budget) {
    if (text.length() <= CASE_CHUNK_LENGTH) {
      return conversion.apply(text);
    }
    StringBuilder result = new StringBuilder(text.length());
    for (int start = 0; start < text.length(); start += CASE_CHUNK_LENGTH) {
      budget.checkDeadline();
      int end = Math.min(text.length(), start + CASE_CHUNK_LENGTH);
      String before = text.substring(Math.max(0, start - CASE_CONTEXT_LENGTH), start);
      String after = text.substring(end, Math.min(text.length(), end + CASE_CONTEXT_LENGTH));
      String converted = conversion.apply(before + text.substring(start, end) + after);
      result.append(
          converted,
          conversion.apply(before).length(),
          converted.length() - conversion.apply(after).length());
    }
    return result.toString();
  }

  private static String getSubstring(String text, long start, long length) {
    if (start < 0 || length < 0) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR, "The start and the length of a substring cannot be negative");
    }
    int codePointCount = text.codePointCount(0, text.length());
    int first = (int) Math.min(start, codePointCount);
    int from = text.offsetByCodePoints(0, first);
    return text.substring(
        from, text.offsetByCodePoints(from, (int) Math.min(length, codePointCount - first)));
  }

  private static String replace(String text, String search, String replacement, Budget budget) {
    List<String> parts = split(text, search, budget);
    budget.checkAllocation(text.length() + (parts.size() + 1.0) * replacement.length());
    String joined = String.join(replacement, parts);
    return !search.isEmpty()
        ? joined
        : text.isEmpty() ? replacement : replacement + joined + replacement;
  }

  /** An empty {@code delimiter} splits {@code text} into code points. */
  private static List<String> split(String text, String delimiter, Budget budget) {
    List<String> parts = new ArrayList<>();
    int from = 0;
    while (from < text.length()) {
      int end =
          delimiter.isEmpty()
              ? text.offsetByCodePoints(from, 1)
              : TextSearch.findIndex(text, delimiter, from, budget);
      if (end < 0 || end == text.length()) {
        break;
      }
      parts.add(text.substring(from, end));
      budget.checkAllocation((double) parts.size() * MIN_STRING_BYTES);
      from = end + delimiter.length();
    }
    parts.add(text.substring(from));
    return parts;
  }
}
