package io.raftgraph.bulk.inference;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Longs;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.column.NumberSyntax;
import io.raftgraph.bulk.column.SpreadsheetText;
import io.raftgraph.bulk.conversion.ValueParser;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.Row;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses one type for a column from all its values. */
final class TypeInference {
  /** Matches a number with an optional currency or unit, such as {@code $5} or {@code 5 kg}. */
  private static final Pattern QUANTITY =
      Pattern.compile("-?\\p{Sc}?\\h?-?\\d[\\d.,]*(\\h?[%\\p{Sc}]|\\h\\p{L}{1,3})?");

  private static final Pattern BARE_EXPONENT = Pattern.compile("\\d+[eE]\\d+");
  private static final int MIN_PHONE_NUMBER_LENGTH = 8;

  /** A form of value that affects the column's type even if only one row has it. */
  private enum ValueForm {
    /** {@code 007}, {@code 042.10}, or an integer of more than 64 bits. */
    IDENTIFIER,
    /** {@code +4930123456}. */
    PHONE_NUMBER,
    NEGATIVE,
    UNSIGNED,
    /** {@code 12E3}, which may be a code. */
    BARE_EXPONENT,
    /** {@code 1.250}, in a file that may come from a locale with a decimal comma. */
    POINT_OR_GROUPING,
    /** Any other number with a point or an exponent. */
    PLAIN_DECIMAL,
    /** {@code 1,5} or {@code 1.234.567}. */
    COMMA_OR_GROUPING,
    /** More digits than a double holds. */
    INEXACT,
    NULL_WORD,
    /** A JSON {@code ""}, which is a value only in a string column. */
    EMPTY_STRING,
    /** {@code 192.168.100.200}, which digit grouping also makes a number. */
    IP_ADDRESS,
    /** {@code ["a", "b"]} or <code>{a,b}</code> in a CSV field. */
    BRACKETED,
    /** {@code '+4930123456} in a CSV field. */
    SPREADSHEET_TEXT,
    TEXT
  }

  private record Example(long line, String text) {}

  private final InputFile file;
  private final ValueParser parser;
  private final Column column;
  private final long[] counts = new long[FieldType.values().length];
  private final Map<ValueForm, Example> firstExamples = new EnumMap<>(ValueForm.class);
  private long valueCount;
  private long ambiguousCount;
  private long ipAddressCount;
  private boolean hasOnlyQuantities = true;

  TypeInference(InputFile file, ValueParser parser, Column column) {
    this.file = file;
    this.parser = parser;
    this.column = column;
  }

  void addLaterRows(TypeInference later) {
    Arrays.setAll(counts, index -> counts[index] + later.counts[index]);
    valueCount += later.valueCount;
    ambiguousCount += later.ambiguousCount;
    ipAddressCount += later.ipAddressCount;
    hasOnlyQuantities &= later.hasOnlyQuantities;
    later.firstExamples.forEach(firstExamples::putIfAbsent);
  }

  void addRow(Row row) {
    String text = column.readText(row);
    if (parser.isNullMarker(text)) {
      return;
    } else if (text.isEmpty()) {
      if (row.hasValue(column.index())) {
        addExample(ValueForm.EMPTY_STRING, row);
      }
      return;
    } else if (parser.isNullWord(text)) {
      addExample(ValueForm.NULL_WORD, row);
      return;
    }
    String number = parser.normalizeNumber(text.strip());
    boolean isUntyped = row.types().isEmpty();
    FieldType type =
        isUntyped ? classifyText(number) : requireNonNull(row.types().get(column.index()));
    valueCount++;
    counts[type.ordinal()]++;
    if (type.isNumeric()) {
      addNumber(number, type, row);
      if (text.length() > number.length() && InetAddresses.isInetAddress(text)) {
        ipAddressCount++;
        addExample(ValueForm.IP_ADDRESS, row);
      }
    } else if (type == FieldType.STRING) {
      // A numeric column would parse this JSON string, so its form matters as in CSV.
      if (!isUntyped && classifyText(number).isNumeric()) {
        addNumber(number, classifyText(number), row);
      }
      hasOnlyQuantities =
          hasOnlyQuantities
              && QUANTITY.matcher(text).matches()
              && !InetAddresses.isInetAddress(text);
      if (isUntyped && isBracketed(text)) {
        addExample(ValueForm.BRACKETED, row);
      } else if (isUntyped && SpreadsheetText.isWrapped(text)) {
        addExample(ValueForm.SPREADSHEET_TEXT, row);
      }
      addExample(ValueForm.TEXT, row);
      if (isUntyped && parser.isAmbiguousNumber(number)) {
        ambiguousCount++;
        addExample(ValueForm.COMMA_OR_GROUPING, row);
      }
    }
  }

  private static boolean isBracketed(String text) {
    return (text.startsWith("[") && text.endsWith("]"))
        || (text.startsWith("{") && text.endsWith("}"));
  }

  boolean hasValues() {
    return valueCount > 0 || hasForm(ValueForm.EMPTY_STRING);
  }

  /**
   * Returns the column's type, or null if all its values are {@code NULL}. Throws if they are
   * ambiguous.
   *
   * @param givenType the type from an option or the schema
   * @param knownTypes the types that the property already has
   */
  @Nullable ColumnType chooseType(
      @Nullable ColumnType givenType, Set<FieldType> knownTypes, Consumer<String> warnings) {
    if (givenType != null && !givenType.equals(ColumnType.STRING)) {
      if (givenType.element().isNumeric()) {
        checkDecimalPoint();
      } else if (givenType.isArray() && givenType.element() == FieldType.STRING) {
        refuseForm(
            ValueForm.BRACKETED,
            "has the value %s, which may be an array in another syntax or one element",
            "--type %1$s:list if it is a JSON array, or --type %1$s:string[] to split it only at semicolons"
                .formatted(column.name()));
      }
      return givenType;
    }
    FieldType type = givenType != null ? FieldType.STRING : inferType(knownTypes, warnings);
    if (type == FieldType.STRING && hasForm(ValueForm.SPREADSHEET_TEXT)) {
      throw new BulkException(
          "%s, or add --type %s:string to import the text as it is"
              .formatted(
                  describeExample(
                      ValueForm.SPREADSHEET_TEXT,
                      "has the value %s, which " + SpreadsheetText.PROBLEM),
                  column.name()));
    }
    if (type == FieldType.STRING && hasForm(ValueForm.NULL_WORD)) {
      warnings.accept(
          describeExample(
              ValueForm.NULL_WORD,
              hasValues()
                  ? "is a string column, so %s is imported as text; with --null it sets no property"
                  : "has no value but %s, and is left out"));
      return hasValues() ? ColumnType.STRING : null;
    }
    return new ColumnType(type, false);
  }

  /**
   * Returns the type of more than half of the values, so that a few invalid values reject their
   * rows instead of turning a numeric column into strings.
   */
  private FieldType inferType(Set<FieldType> knownTypes, Consumer<String> warnings) {
    long numberCount = getCount(FieldType.INTEGER) + getCount(FieldType.DOUBLE);
    if (valueCount == 0) {
      return knownTypes.isEmpty() || knownTypes.contains(FieldType.STRING)
          ? FieldType.STRING
          : Collections.min(knownTypes);
    } else if (hasForm(ValueForm.IDENTIFIER)
        || (hasDialingCodes() && knownTypes.stream().noneMatch(FieldType::isNumeric))) {
      return FieldType.STRING;
    } else if (knownTypes.equals(Set.of(FieldType.STRING))
        && !isMajority(getCount(FieldType.STRING) - ambiguousCount)) {
      warnings.accept(
          "%s: column %s is imported as strings, as in the cluster or an earlier file; --type sets another type"
              .formatted(file.path(), quoteText(column.name())));
      return FieldType.STRING;
    } else if (isMajority(numberCount + ambiguousCount)) {
      checkNumbers();
      return getCount(FieldType.DOUBLE) > 0 || knownTypes.equals(Set.of(FieldType.DOUBLE))
          ? FieldType.DOUBLE
          : FieldType.INTEGER;
    }
    for (FieldType type : List.of(FieldType.BOOLEAN, FieldType.LIST)) {
      if (isMajority(getCount(type))) {
        return type;
      }
    }
    if ((numberCount > 0 || hasOnlyQuantities) && hasForm(ValueForm.TEXT)) {
      warnings.accept(
          describeExample(
              ValueForm.TEXT,
              "looks numeric, but is imported as strings because of text such as %s"));
    }
    return FieldType.STRING;
  }

  private void addNumber(String number, FieldType type, Row row) {
    char sign = number.charAt(0);
    int start = sign == '+' || sign == '-' ? 1 : 0;
    if (sign != '+') {
      addExample(sign == '-' ? ValueForm.NEGATIVE : ValueForm.UNSIGNED, row);
    } else if (number.length() >= MIN_PHONE_NUMBER_LENGTH) {
      addExample(ValueForm.PHONE_NUMBER, row);
    }
    boolean hasLeadingZero =
        number.length() > start + 1
            && number.charAt(start) == '0'
            && Character.isDigit(number.charAt(start + 1));
    if (hasLeadingZero
        || (type == FieldType.INTEGER
            && Longs.tryParse(sign == '+' ? number.substring(1) : number) == null)) {
      addExample(ValueForm.IDENTIFIER, row);
    } else if (type == FieldType.DOUBLE) {
      boolean isJsonNumber = !row.types().isEmpty() && row.types().get(column.index()) == type;
      addExample(isJsonNumber ? ValueForm.PLAIN_DECIMAL : classifyDecimal(number), row);
      if (!NumberSyntax.fitsDouble(number)) {
        addExample(ValueForm.INEXACT, row);
      }
    }
  }

  private ValueForm classifyDecimal(String number) {
    if (hasForm(ValueForm.PLAIN_DECIMAL)) {
      return ValueForm.PLAIN_DECIMAL;
    } else if (BARE_EXPONENT.matcher(number).matches()) {
      return ValueForm.BARE_EXPONENT;
    }
    return parser.mayHaveGroupingPoint(number)
        ? ValueForm.POINT_OR_GROUPING
        : ValueForm.PLAIN_DECIMAL;
  }

  /** Returns whether a {@code +} in this column starts a phone number instead of being a sign. */
  private boolean hasDialingCodes() {
    return getCount(FieldType.INTEGER) > 0
        && getCount(FieldType.DOUBLE) == 0
        && !hasForm(ValueForm.NEGATIVE)
        && (hasForm(ValueForm.PHONE_NUMBER) || !hasForm(ValueForm.UNSIGNED));
  }

  private void checkNumbers() {
    String asString = "--type " + column.name() + ":string";
    String asDouble = "--type " + column.name() + ":double";
    refuseForm(
        ValueForm.COMMA_OR_GROUPING,
        "has the number %s with a decimal comma or digit grouping",
        "--decimal-separator ',' or '.', or " + asString);
    if (isMajority(ipAddressCount)) {
      refuseForm(
          ValueForm.IP_ADDRESS,
          "has the value %s, which may be an IP address or a number",
          asString + " or --type " + column.name() + ":integer");
    }
    refuseForm(
        ValueForm.INEXACT,
        "has the number %s, which a double cannot hold",
        asString + " to keep it, or " + asDouble + " to round it");
    if (!hasForm(ValueForm.PLAIN_DECIMAL)) {
      refuseForm(
          ValueForm.BARE_EXPONENT,
          "has the value %s, which may be a code or a number",
          asString + " or " + asDouble);
    }
    checkDecimalPoint();
  }

  private void checkDecimalPoint() {
    if (!hasForm(ValueForm.PLAIN_DECIMAL)) {
      refuseForm(
          ValueForm.POINT_OR_GROUPING,
          "has the ambiguous number %s, whose point may group digits",
          "--decimal-separator ',' if it does, or --decimal-separator '.'");
    }
  }

  private void refuseForm(ValueForm form, String problem, String options) {
    if (hasForm(form)) {
      throw new BulkException(describeExample(form, problem) + "; add " + options);
    }
  }

  /** The first value of {@code form} replaces {@code %s} in {@code predicate}. */
  private String describeExample(ValueForm form, String predicate) {
    Example example = requireNonNull(firstExamples.get(form));
    return "%s:%d: column %s %s"
        .formatted(
            file.path(),
            example.line,
            quoteText(column.name()),
            predicate.replace("%s", quoteText(example.text)));
  }

  private void addExample(ValueForm form, Row row) {
    if (!hasForm(form)) {
      firstExamples.put(form, new Example(row.line(), column.readText(row)));
    }
  }

  private boolean hasForm(ValueForm form) {
    return firstExamples.containsKey(form);
  }

  private static FieldType classifyText(String text) {
    return switch (NumberSyntax.classifyText(text)) {
      case INTEGER -> FieldType.INTEGER;
      case DECIMAL -> FieldType.DOUBLE;
      case INVALID -> ValueParser.isBoolean(text) ? FieldType.BOOLEAN : FieldType.STRING;
    };
  }

  private long getCount(FieldType type) {
    return counts[type.ordinal()];
  }

  private boolean isMajority(long count) {
    return count > valueCount / 2;
  }
}
