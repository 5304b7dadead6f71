package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.StaticType.BOOLEAN;
import static io.raftgraph.cypher.value.StaticType.FLOAT;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.NUMBER;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/** Mathematical functions. */
final class NumberFunctions {
  /** Beyond this many decimal places, rounding changes no double. */
  private static final int MAX_PRECISION = 400;

  private NumberFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.addUnary(
        "abs",
        NUMBER,
        NUMBER,
        value ->
            value instanceof Long integer
                ? (Object) Math.absExact(integer)
                : (Object) Math.abs((Double) value));
    registry.addUnary("sign", INTEGER, NUMBER, value -> (long) Math.signum(Values.asDouble(value)));
    registry.addUnary("isNaN", BOOLEAN, NUMBER, value -> Double.isNaN(Values.asDouble(value)));
    addFloatFunction(registry, "ceil", Math::ceil);
    addFloatFunction(registry, "floor", Math::floor);
    addFloatFunction(registry, "sqrt", Math::sqrt);
    addFloatFunction(registry, "exp", Math::exp);
    addFloatFunction(registry, "log", Math::log);
    addFloatFunction(registry, "log10", Math::log10);
    addFloatFunction(registry, "sin", Math::sin);
    addFloatFunction(registry, "cos", Math::cos);
    addFloatFunction(registry, "tan", Math::tan);
    addFloatFunction(registry, "cot", angle -> 1 / Math.tan(angle));
    addFloatFunction(registry, "asin", Math::asin);
    addFloatFunction(registry, "acos", Math::acos);
    addFloatFunction(registry, "atan", Math::atan);
    addFloatFunction(registry, "haversin", angle -> (1 - Math.cos(angle)) / 2);
    addFloatFunction(registry, "degrees", Math::toDegrees);
    addFloatFunction(registry, "radians", Math::toRadians);
    registry.add(
        "atan2",
        Signature.of(FLOAT, NUMBER, NUMBER),
        (arguments, _) -> Math.atan2(Values.asDouble(arguments[0]), Values.asDouble(arguments[1])));
    registry.add(
        "round",
        Signature.of(FLOAT, NUMBER, INTEGER).withOptionalLast(),
        (arguments, _) ->
            round(Values.asDouble(arguments[0]), arguments.length > 1 ? (Long) arguments[1] : 0));
    registry.add("pi", Signature.of(FLOAT), (_, _) -> Math.PI);
    registry.add("e", Signature.of(FLOAT), (_, _) -> Math.E);
    registry.add(
        "rand", Signature.of(FLOAT), (_, environment) -> environment.getRandom().nextDouble());
  }

  private static void addFloatFunction(
      FunctionRegistry registry, String name, DoubleUnaryOperator function) {
    registry.addUnary(name, FLOAT, NUMBER, value -> function.applyAsDouble(Values.asDouble(value)));
  }

  /**
   * A tie rounds towards positive infinity at {@code precision} 0, and otherwise away from zero.
   */
  private static double round(double value, long precision) {
    if (precision < 0) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR, "The precision of round() cannot be negative");
    }
    RoundingMode mode = precision == 0 && value < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP;
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value)
            .setScale((int) Math.min(precision, MAX_PRECISION), mode)
            .doubleValue()
        : value;
  }
}
