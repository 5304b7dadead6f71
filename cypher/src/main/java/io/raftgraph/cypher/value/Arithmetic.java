package io.raftgraph.cypher.value;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.math.MathContext;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;

/**
 * The arithmetic operators. A null operand gives null. An overflow or an integer division by zero
 * throws {@link ArithmeticException}, and a date out of range {@link DateTimeException}.
 */
public final class Arithmetic {
  private Arithmetic() {}

  public static Object add(Object left, Object right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Math.addExact(first, second);
    }
    if (left instanceof Number first && right instanceof Number second) {
      return first.doubleValue() + second.doubleValue();
    }
    if (left == NULL || right == NULL) {
      return NULL;
    }
    if (left instanceof List<?> || right instanceof List<?>) {
      List<Object> elements =
          new ArrayList<>(left instanceof List<?> ? Values.asList(left) : List.of(left));
      elements.addAll(right instanceof List<?> ? Values.asList(right) : List.of(right));
      return elements;
    }
    if ((left instanceof String && isConcatenable(right))
        || (right instanceof String && isConcatenable(left))) {
      return left.toString() + right;
    }
    if (left instanceof CypherDuration first && right instanceof CypherDuration second) {
      return first.plus(second);
    }
    if (left instanceof Temporal instant && right instanceof CypherDuration duration) {
      return duration.addTo(instant);
    }
    if (left instanceof CypherDuration duration && right instanceof Temporal instant) {
      return duration.addTo(instant);
    }
    return requireNullOperand("+", left, right);
  }

  public static Object subtract(Object left, Object right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Math.subtractExact(first, second);
    }
    if (left instanceof Number first && right instanceof Number second) {
      return first.doubleValue() - second.doubleValue();
    }
    if ((left instanceof Temporal || left instanceof CypherDuration)
        && right instanceof CypherDuration duration) {
      return add(left, duration.negate());
    }
    return requireNullOperand("-", left, right);
  }

  public static Object multiply(Object left, Object right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Math.multiplyExact(first, second);
    }
    if (left instanceof Number first && right instanceof Number second) {
      return first.doubleValue() * second.doubleValue();
    }
    if (left instanceof CypherDuration duration && right instanceof Number) {
      return duration.scale(Values.toDecimal(right)::multiply);
    }
    if (left instanceof Number && right instanceof CypherDuration duration) {
      return duration.scale(Values.toDecimal(left)::multiply);
    }
    return requireNullOperand("*", left, right);
  }

  public static Object divide(Object left, Object right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Math.divideExact(first, second);
    }
    if (left instanceof Number first && right instanceof Number second) {
      return first.doubleValue() / second.doubleValue();
    }
    if (left instanceof CypherDuration duration && right instanceof Number) {
      return duration.scale(
          amount -> amount.divide(Values.toDecimal(right), MathContext.DECIMAL128));
    }
    return requireNullOperand("/", left, right);
  }

  public static Object modulo(Object left, Object right) {
    if (left instanceof Long first && right instanceof Long second) {
      return first % second;
    }
    if (left instanceof Number first && right instanceof Number second) {
      return first.doubleValue() % second.doubleValue();
    }
    return requireNullOperand("%", left, right);
  }

  public static Object power(Object left, Object right) {
    if (left instanceof Number first && right instanceof Number second) {
      return Math.pow(first.doubleValue(), second.doubleValue());
    }
    return requireNullOperand("^", left, right);
  }

  public static Object negate(Object value) {
    return switch (value) {
      case Long integer -> Math.negateExact(integer);
      case CypherDuration duration -> duration.negate();
      case Null _ -> NULL;
      default -> -Values.asDouble(value);
    };
  }

  private static boolean isConcatenable(Object value) {
    return value instanceof String || value instanceof Number || value instanceof Boolean;
  }

  private static Object requireNullOperand(String operator, Object left, Object right) {
    if (left == NULL || right == NULL) {
      return NULL;
    }
    throw new CypherException(
        ErrorKind.TYPE_ERROR,
        "Cannot apply " + operator + " to " + ValueType.of(left) + " and " + ValueType.of(right));
  }
}
