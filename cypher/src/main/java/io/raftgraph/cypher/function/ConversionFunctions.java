package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.Null.NULL;
import static io.raftgraph.cypher.value.StaticType.ANY;
import static io.raftgraph.cypher.value.StaticType.BOOLEAN;
import static io.raftgraph.cypher.value.StaticType.DURATION;
import static io.raftgraph.cypher.value.StaticType.FLOAT;
import static io.raftgraph.cypher.value.StaticType.INSTANT;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.LIST;
import static io.raftgraph.cypher.value.StaticType.NUMBER;
import static io.raftgraph.cypher.value.StaticType.STRING;

import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.Values;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Conversions between scalar types. A string that does not parse gives null. */
public final class ConversionFunctions {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
  private static final Pattern PLAIN_DECIMAL = Pattern.compile("([+-]?\\d++)(?:\\.\\d*+)?");

  private ConversionFunctions() {}

  static void register(FunctionRegistry registry) {
    addConversion(
        registry,
        "toBoolean",
        BOOLEAN,
        BOOLEAN.or(STRING).or(INTEGER),
        ConversionFunctions::toBoolean);
    addConversion(
        registry,
        "toInteger",
        INTEGER,
        BOOLEAN.or(STRING).or(NUMBER),
        ConversionFunctions::toInteger);
    addConversion(registry, "toFloat", FLOAT, STRING.or(NUMBER), ConversionFunctions::toFloat);
    addConversion(
        registry,
        "toString",
        STRING,
        BOOLEAN.or(STRING).or(NUMBER).or(INSTANT).or(DURATION),
        ConversionFunctions::formatValue);
  }

  /** Adds {@code name}, and its variants that give null for a value of any other type. */
  private static void addConversion(
      FunctionRegistry registry,
      String name,
      StaticType result,
      StaticType parameter,
      UnaryOperator<Object> conversion) {
    UnaryOperator<Object> lenient =
        value -> value != NULL && parameter.accepts(value) ? conversion.apply(value) : NULL;
    registry.addUnary(name, result, parameter, conversion);
    registry.addUnary(name + "OrNull", result, ANY, lenient);
    registry.addUnary(
        name + "List",
        result.toList(),
        LIST,
        list -> Values.asList(list).stream().map(lenient).toList());
  }

  /**
   * Implements {@code toString()}. A time always has its seconds, and no trailing zeros in their
   * fraction.
   */
  public static String formatValue(Object value) {
    return switch (value) {
      case ZonedDateTime time -> DateTimeFormatter.ISO_ZONED_DATE_TIME.format(time);
      case LocalDateTime time -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
      case OffsetTime time -> DateTimeFormatter.ISO_OFFSET_TIME.format(time);
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      default -> value.toString();
    };
  }

  private static Object toBoolean(Object value) {
    return switch (value) {
      case Long integer -> integer != 0;
      case String text ->
          switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> NULL;
          };
      default -> value;
    };
  }

  private static Object toInteger(Object value) {
    return switch (value) {
      case Boolean truth -> truth ? 1L : 0L;
      case Double number when number.isNaN() -> NULL;
      case Double number when number >= -0x1p63 && number < 0x1p63 -> number.longValue();
      case Double _ -> throw new ArithmeticException("long overflow");
      case String text -> parseInteger(text.strip());
      default -> value;
    };
  }

  private static Object parseInteger(String text) {
    Matcher matcher = PLAIN_DECIMAL.matcher(text);
    try {
      return matcher.matches() ? Long.parseLong(matcher.group(1)) : toInteger(toFloat(text));
    } catch (NumberFormatException _) {
      throw new ArithmeticException("long overflow");
    }
  }

  private static Object toFloat(Object value) {
    if (!(value instanceof String text)) {
      return Values.asDouble(value);
    }
    String number = text.strip();
    return DECIMAL.matcher(number).matches()
            || Set.of("NaN", "Infinity", "-Infinity").contains(number)
        ? Double.parseDouble(number)
        : NULL;
  }
}
