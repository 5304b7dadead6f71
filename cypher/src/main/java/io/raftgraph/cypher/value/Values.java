package io.raftgraph.cypher.value;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checked casts and conversions of values. */
public final class Values {
  private Values() {}

  @SuppressWarnings("unchecked") // Every list value holds non-null objects, and is never modified.
  public static List<Object> asList(Object value) {
    if (value instanceof List<?> list) {
      return (List<Object>) list;
    }
    throw createTypeError(StaticType.LIST, value);
  }

  @SuppressWarnings("unchecked") // Every map value has string keys, and is never modified.
  public static Map<String, Object> asMap(Object value) {
    if (value instanceof Map<?, ?> map) {
      return (Map<String, Object>) map;
    }
    throw createTypeError(StaticType.MAP, value);
  }

  public static long asInteger(Object value) {
    if (value instanceof Long integer) {
      return integer;
    }
    throw createTypeError(StaticType.INTEGER, value);
  }

  public static double asDouble(Object value) {
    if (value instanceof Number number) {
      return number.doubleValue();
    }
    throw createTypeError(StaticType.NUMBER, value);
  }

  public static String asString(Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw createTypeError(StaticType.STRING, value);
  }

  /** Returns whether a predicate's {@code value} is true; null is not. */
  public static boolean isTrue(Object value) {
    if (value instanceof Boolean truth) {
      return truth;
    }
    if (value == NULL) {
      return false;
    }
    throw createTypeError(StaticType.BOOLEAN, value);
  }

  /** Returns the decimal that a finite number prints as. */
  public static BigDecimal toDecimal(Object value) {
    if (value instanceof Long integer) {
      return BigDecimal.valueOf(integer);
    }
    if (!Double.isFinite(asDouble(value))) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR, "Expected a finite number but was " + value);
    }
    return BigDecimal.valueOf(asDouble(value));
  }

  /** Returns the row count that {@code value} gives to {@code SKIP} or {@code LIMIT}. */
  public static long toRowCount(Object value, @Nullable Position position) {
    if (value instanceof Long count && count >= 0) {
      return count;
    }
    throw new CypherException(
        value instanceof Long
            ? ErrorKind.NEGATIVE_INTEGER_ARGUMENT
            : ErrorKind.INVALID_ARGUMENT_TYPE,
        "SKIP and LIMIT need a non-negative integer but got "
            + (value instanceof Number ? value : ValueType.of(value)),
        position);
  }

  public static CypherException createTypeError(StaticType expected, Object actual) {
    return new CypherException(
        ErrorKind.TYPE_ERROR,
        "Type mismatch: expected " + expected + " but was " + ValueType.of(actual));
  }
}
