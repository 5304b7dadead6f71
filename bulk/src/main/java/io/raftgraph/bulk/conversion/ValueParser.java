package io.raftgraph.bulk.conversion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.column.DateParser;
import io.raftgraph.bulk.column.NumberSyntax;
import io.raftgraph.bulk.column.TimestampParser;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.layout.ColumnMapping;
import io.raftgraph.bulk.table.CsvDialect;
import io.raftgraph.bulk.table.CsvTable;
import io.raftgraph.bulk.table.Table;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.Timestamps;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.server.json.ProtoJson;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of fields to values. Thread-safe. The reason of an {@link InvalidRowException}
 * is a predicate whose subject is the field.
 */
public final class ValueParser {
  private static final Pattern ARRAY_SEPARATOR = Pattern.compile("(?<!\\\\);");
  private static final Pattern POINT_NUMBER = createNumberPattern("\\.", ",");
  private static final Pattern COMMA_NUMBER = createNumberPattern(",", ".");
  private static final int MAX_GROUPED_LENGTH = 40;
  private static final long MIN_TEN_DIGITS = 1_000_000_000;

  /** {@code yyyyMMdd}, with an optional {@code HHmmss}. */
  private static final Pattern COMPACT_DATE =
      Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])[0-3]\\d(\\d{6})?");

  /** A spreadsheet shows an integer with this many digits in scientific notation. */
  private static final int MIN_ROUNDED_DIGITS = 12;

  /** U+2212, with which locales such as Swedish format negative numbers. */
  private static final char UNICODE_MINUS_SIGN = '−';

  private final @Nullable Character decimalSeparator;
  private final TimestampParser.@Nullable EpochUnit epochUnit;
  private final boolean allowsSmallTimestamps;
  private final DateParser dateParser;
  private final boolean mayUseDecimalComma;
  private final List<String> nullMarkers;
  private final boolean recognizesNullWord;

  public ValueParser(ColumnMapping options, Table table) {
    // JSON has its own null, and its numbers always have a decimal point.
    boolean isCsv = table instanceof CsvTable;
    decimalSeparator = isCsv ? options.decimalSeparator() : null;
    mayUseDecimalComma =
        decimalSeparator == null
            && table instanceof CsvTable csv
            && csv.dialect().delimiter() != ',';
    recognizesNullWord = isCsv && options.nullMarkers().isEmpty();
    nullMarkers =
        recognizesNullWord && options.quoting() != CsvDialect.Quoting.ESCAPED
            ? List.of("\\N")
            : options.nullMarkers();
    epochUnit = options.epochUnit();
    allowsSmallTimestamps = options.allowsSmallTimestamps();
    dateParser = new DateParser(options.dateOrder());
  }

  /** Returns whether {@code text} stands for a missing value in a column of any type. */
  public boolean isNullMarker(String text) {
    return nullMarkers.contains(text);
  }

  /** Returns whether {@code text} stands for a missing value unless its column holds strings. */
  public boolean isNullWord(String text) {
    return recognizesNullWord && text.equalsIgnoreCase("NULL");
  }

  /**
   * Returns whether {@code row} sets the property of {@code column}; one without a type may hold
   * strings.
   */
  public boolean hasValue(Row row, Column column) {
    String text = column.readText(row);
    boolean mayHoldStrings = column.type() == null || column.type().equals(ColumnType.STRING);
    return row.hasValue(column.index())
        && !isNullMarker(text)
        && (mayHoldStrings || !(text.isEmpty() || isNullWord(text)));
  }

  /** Returns whether the point of {@code number} may separate thousands in this file. */
  public boolean mayHaveGroupingPoint(String number) {
    return mayUseDecimalComma && matchesNumber(COMMA_NUMBER, number);
  }

  public static boolean isBoolean(String text) {
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
  }

  /** Returns whether {@code text} is a number that needs {@code --decimal-separator} to be read. */
  public boolean isAmbiguousNumber(String text) {
    return decimalSeparator == null
        && NumberSyntax.classifyText(text) == NumberSyntax.INVALID
        && (matchesNumber(POINT_NUMBER, text) || matchesNumber(COMMA_NUMBER, text));
  }

  /**
   * Removes digit grouping from a number, and gives it a decimal point and an ASCII sign. Other
   * text stays invalid.
   */
  public String normalizeNumber(String field) {
    String text = field.replace(UNICODE_MINUS_SIGN, '-');
    if (decimalSeparator == null) {
      return text;
    }
    if (!matchesNumber(decimalSeparator == '.' ? POINT_NUMBER : COMMA_NUMBER, text)) {
      return decimalSeparator == '.' ? text : text.replace('.', ' ').replace(',', '.');
    }
    StringBuilder number = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == decimalSeparator) {
        number.append('.');
      } else if (character == '-' || character == '+' || Character.isDigit(character)) {
        number.append(character);
      }
    }
    return number.toString();
  }

  /** Returns a value that {@link Elements#createProperty} accepts. */
  Object parseValue(String text, ColumnType type) {
    return type.isArray()
        ? ARRAY_SEPARATOR
            .splitAsStream(text)
            .map(item -> parseElement(item.replace("\\;", ";"), type))
            .toList()
        : parseElement(text, type);
  }

  long parseTimestamp(String text, ZoneId zone) {
    String number =
        NumberSyntax.classifyText(text) == NumberSyntax.INVALID ? normalizeNumber(text) : text;
    if (NumberSyntax.classifyText(number) == NumberSyntax.INVALID) {
      return dateParser.parseDate(text, zone);
    }
    long timestampMs = TimestampParser.parseNumber(number, epochUnit);
    if (!allowsSmallTimestamps && isCompactDate(number)) {
      throw new InvalidRowException(
          "looks like a date without separators; write it as 2024-01-31T23:59:00, or add --allow-small-timestamps if it counts from 1970");
    }
    // A number of ten digits that ends up in the first 116 days of 1970 has too small a unit.
    if (!allowsSmallTimestamps
        && (Timestamps.isProbablyInSeconds(timestampMs)
            || (timestampMs >= 0
                && timestampMs < MIN_TEN_DIGITS
                && Double.parseDouble(number) >= MIN_TEN_DIGITS))) {
      throw new InvalidRowException(
          "is %s, and so probably in a larger unit; check --timestamp-unit, or add --allow-small-timestamps"
              .formatted(Instant.ofEpochMilli(timestampMs)));
    }
    return timestampMs;
  }

  private static boolean isCompactDate(String number) {
    return (number.length() == 8 || number.length() == 14)
        && COMPACT_DATE.matcher(number).matches();
  }

  private Object parseElement(String text, ColumnType type) {
    return switch (type.element()) {
      case STRING -> text;
      case INTEGER -> parseInteger(normalizeNumber(text.strip()));
      case DOUBLE -> parseDouble(normalizeNumber(text.strip()));
      case BOOLEAN -> parseBoolean(text.strip());
      case TIMESTAMP -> parseTimestamp(text.strip(), type.zone());
      case LIST -> parseJsonArray(text);
    };
  }

  private static long parseInteger(String number) {
    Long value = Longs.tryParse(number);
    if (value != null) {
      return value;
    }
    try {
      BigDecimal decimal = new BigDecimal(number);
      long integer = decimal.longValueExact();
      if (decimal.scale() < 0 && decimal.precision() - decimal.scale() >= MIN_ROUNDED_DIGITS) {
        throw new InvalidRowException("is in scientific notation, and has probably lost digits");
      }
      return integer;
    } catch (NumberFormatException | ArithmeticException _) {
      throw new InvalidRowException("is not a 64-bit integer");
    }
  }

  private static double parseDouble(String number) {
    NumberSyntax syntax = NumberSyntax.classifyText(number);
    double value = syntax == NumberSyntax.INVALID ? Double.NaN : Double.parseDouble(number);
    if (!Double.isFinite(value)) {
      throw new InvalidRowException("is not a finite number");
    }
    if (syntax == NumberSyntax.INTEGER
        && number.length() > NumberSyntax.EXACT_DOUBLE_DIGITS
        && new BigDecimal(value).compareTo(new BigDecimal(number)) != 0) {
      throw new InvalidRowException("is an integer that a double cannot hold exactly");
    }
    return value;
  }

  private static boolean parseBoolean(String text) {
    if (!isBoolean(text) && !text.equals("0") && !text.equals("1")) {
      throw new InvalidRowException("is not true or false");
    }
    return text.equals("1") || Boolean.parseBoolean(text);
  }

  private static Object parseJsonArray(String text) {
    String problem = "is not a JSON array of strings, numbers or booleans";
    Value value;
    try {
      value = ProtoJson.parse(text.getBytes(UTF_8), Value.newBuilder()).build();
    } catch (RaftGraphException _) {
      throw new InvalidRowException(problem);
    }
    if (!value.hasListValue()) {
      throw new InvalidRowException(problem);
    }
    Property list = Property.newBuilder().setListValue(value.getListValue()).build();
    return requireNonNull(Elements.toMap(List.of(list)).get(list.getName()));
  }

  private static boolean matchesNumber(Pattern pattern, String text) {
    return !text.isEmpty()
        && text.length() <= MAX_GROUPED_LENGTH
        && text.charAt(0) <= '9'
        && pattern.matcher(text).matches();
  }

  private static Pattern createNumberPattern(String decimalSeparator, String groupSeparator) {
    return Pattern.compile(
        "[+-]?(\\d+|[1-9]\\d{0,2}([%s'\\h]\\d{3})+)(%s\\d+)?"
            .formatted(groupSeparator, decimalSeparator));
  }
}
