package io.raftgraph.cypher.value;

import static io.raftgraph.cypher.value.Null.NULL;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Cypher's four relations: equality, comparability, orderability and equivalence. */
public final class Comparisons {
  private static final int UNDEFINED = Integer.MIN_VALUE;
  private static final int NOT_A_NUMBER = Integer.MAX_VALUE;
  private static final Comparator<CypherDuration> DURATION_ORDER =
      Comparator.comparingDouble(CypherDuration::getAverageSeconds)
          .thenComparingLong(CypherDuration::months)
          .thenComparingLong(CypherDuration::days)
          .thenComparing(CypherDuration::getTime);

  private Comparisons() {}

  /** Evaluates {@code left = right} to a boolean or null. */
  public static Object evaluateEquality(Object left, Object right) {
    if (left == NULL || right == NULL) {
      return NULL;
    }
    if (left instanceof Number first && right instanceof Number second) {
      return !isNaN(first) && compareNumbers(first, second) == 0;
    }
    if (left instanceof List<?> first && right instanceof List<?> second) {
      return first.size() == second.size()
          ? evaluatePairwise(Values.asList(first), Values.asList(second))
          : false;
    }
    if (left instanceof Map<?, ?> first && right instanceof Map<?, ?> second) {
      return first.keySet().equals(second.keySet())
          ? evaluatePairwise(getSortedValues(first), getSortedValues(second))
          : false;
    }
    return left.equals(right);
  }

  private static Object evaluatePairwise(List<Object> left, List<Object> right) {
    Object result = true;
    for (int i = 0; i < left.size(); i++) {
      Object equal = evaluateEquality(left.get(i), right.get(i));
      if (equal.equals(false)) {
        return false;
      }
      if (equal == NULL) {
        result = NULL;
      }
    }
    return result;
  }

  /** Evaluates {@code value IN list} to a boolean or null. */
  public static Object evaluateMembership(Object value, List<Object> list) {
    Object result = false;
    for (Object element : list) {
      Object equal = evaluateEquality(value, element);
      if (equal.equals(true)) {
        return true;
      }
      if (equal == NULL) {
        result = NULL;
      }
    }
    return result;
  }

  /**
   * Applies {@code test} to the sign of the comparison. Incomparable values give null, and NaN
   * gives false.
   */
  public static Object evaluateInequality(Object left, Object right, IntPredicate test) {
    int sign = compare(left, right);
    return sign == UNDEFINED ? NULL : sign != NOT_A_NUMBER && test.test(sign);
  }

  private static int compare(Object left, Object right) {
    if (left instanceof Number first && right instanceof Number second) {
      return isNaN(first) || isNaN(second) ? NOT_A_NUMBER : compareNumbers(first, second);
    }
    ValueType type = ValueType.of(left);
    if (type != ValueType.of(right)) {
      return UNDEFINED;
    }
    return switch (type) {
      case NULL, MAP, VERTEX, EDGE, PATH, DURATION -> UNDEFINED;
      case LIST -> compareLists(Values.asList(left), Values.asList(right), Comparisons::compare);
      default -> Integer.signum(order(left, right));
    };
  }

  /** The total order of {@code ORDER BY}, {@code min} and {@code max}. */
  public static int order(Object left, Object right) {
    if (left instanceof Number first && right instanceof Number second) {
      return compareNumbers(first, second);
    }
    ValueType type = ValueType.of(left);
    if (type != ValueType.of(right)) {
      return type.compareTo(ValueType.of(right));
    }
    return switch (type) {
      case STRING -> compareStrings((String) left, (String) right);
      case BOOLEAN -> Boolean.compare((Boolean) left, (Boolean) right);
      case LIST -> compareLists(Values.asList(left), Values.asList(right), Comparisons::order);
      case MAP -> order(toSortKey(Values.asMap(left)), toSortKey(Values.asMap(right)));
      case VERTEX -> ((VertexId) left).compareTo((VertexId) right);
      case EDGE -> ((Edge) left).id().compareTo(((Edge) right).id());
      case PATH -> order(((GraphPath) left).getElements(), ((GraphPath) right).getElements());
      case DATE_TIME -> ((ZonedDateTime) left).compareTo((ZonedDateTime) right);
      case LOCAL_DATE_TIME -> ((LocalDateTime) left).compareTo((LocalDateTime) right);
      case DATE -> ((LocalDate) left).compareTo((LocalDate) right);
      case TIME -> ((OffsetTime) left).compareTo((OffsetTime) right);
      case LOCAL_TIME -> ((LocalTime) left).compareTo((LocalTime) right);
      case DURATION -> DURATION_ORDER.compare((CypherDuration) left, (CypherDuration) right);
      case NULL, INTEGER, FLOAT -> 0;
    };
  }

  /** Returns a hash key that is equal for the values that {@code DISTINCT} and grouping merge. */
  public static Object toEquivalenceKey(Object value) {
    return switch (value) {
      case Double number when compareNumbers(number.longValue(), number) == 0 -> number.longValue();
      case List<?> list -> Values.asList(list).stream().map(Comparisons::toEquivalenceKey).toList();
      case Map<?, ?> map -> {
        Map<String, Object> keys = new HashMap<>();
        Values.asMap(map).forEach((name, entry) -> keys.put(name, toEquivalenceKey(entry)));
        yield keys;
      }
      default -> value;
    };
  }

  /** Compares by code points, which is the order of the store's UTF-8 bytes. */
  public static int compareStrings(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int i = 0; i < length; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** Compares exact values. NaN is the greatest, and the two zeros are equal. */
  private static int compareNumbers(Number left, Number right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Long.compare(first, second);
    }
    int sign = Double.compare(left.doubleValue() + 0.0, right.doubleValue() + 0.0);
    if (sign != 0 || (left instanceof Double && right instanceof Double)) {
      return sign;
    }
    return toExactDecimal(left).compareTo(toExactDecimal(right));
  }

  private static BigDecimal toExactDecimal(Number number) {
    return number instanceof Long integer
        ? BigDecimal.valueOf(integer)
        : new BigDecimal(number.doubleValue());
  }

  private static int compareLists(
      List<Object> left, List<Object> right, Comparator<Object> comparator) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      int sign = comparator.compare(left.get(i), right.get(i));
      if (sign != 0) {
        return sign;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  private static List<Object> toSortKey(Map<String, Object> map) {
    return List.of(
        (long) map.size(), List.copyOf(new TreeSet<>(map.keySet())), getSortedValues(map));
  }

  private static List<Object> getSortedValues(Map<?, ?> map) {
    return List.copyOf(new TreeMap<>(Values.asMap(map)).values());
  }

  private static boolean isNaN(Number number) {
    return number instanceof Double real && real.isNaN();
  }
}
