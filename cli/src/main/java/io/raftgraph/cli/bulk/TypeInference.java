package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses one type for a column from all its values. */
final class TypeInference {
  /** Matches a number with an optional currency or unit, such as {@code $5} or {@code 5 kg}. */
  private static final Pattern QUANTITY =
      Pattern.compile("-?\\p{Sc}?\\h?-?\\d[\\d.,]*(\\h?[%\\p{Sc}]|\\h\\p{L}{1,3})?");

  private final ValueParser parser;
  private final int columnIndex;
  private final long[] counts = new long[FieldType.values().length];
  private long valueCount;
  private long ambiguousCount;
  private boolean hasIdentifier;
  private boolean hasOnlyQuantities = true;
  private @Nullable Row firstAmbiguousRow;
  private @Nullable Row firstTextRow;

  TypeInference(ValueParser parser, int columnIndex) {
    this.parser = parser;
    this.columnIndex = columnIndex;
  }

  void addLaterRows(TypeInference later) {
    Arrays.setAll(counts, index -> counts[index] + later.counts[index]);
    valueCount += later.valueCount;
    ambiguousCount += later.ambiguousCount;
    hasIdentifier |= later.hasIdentifier;
    hasOnlyQuantities &= later.hasOnlyQuantities;
    firstAmbiguousRow = firstAmbiguousRow != null ? firstAmbiguousRow : later.firstAmbiguousRow;
    firstTextRow = firstTextRow != null ? firstTextRow : later.firstTextRow;
  }

  void addRow(Row row) {
    String text = row.values().get(columnIndex);
    if (text.isEmpty() || hasIdentifier) {
      return;
    }
    String number = parser.normalizeNumber(text.strip());
    FieldType type = row.types().isEmpty() ? classifyText(number) : row.types().get(columnIndex);
    valueCount++;
    counts[type.ordinal()]++;
    hasIdentifier |= type == FieldType.INTEGER && isIdentifier(number);
    if (type == FieldType.STRING) {
      hasOnlyQuantities = hasOnlyQuantities && QUANTITY.matcher(text).matches();
      firstTextRow = Objects.requireNonNullElse(firstTextRow, row);
      if (row.types().isEmpty() && parser.isAmbiguousNumber(number)) {
        ambiguousCount++;
        firstAmbiguousRow = Objects.requireNonNullElse(firstAmbiguousRow, row);
      }
    }
  }

  /**
   * Returns the type of more than half of the values, so that a few invalid values reject their
   * rows instead of turning a numeric column into strings.
   */
  ColumnType chooseType(InputFile file, String name, Consumer<String> warnings) {
    long numberCount = getCount(FieldType.INTEGER) + getCount(FieldType.DOUBLE);
    if (hasIdentifier) {
      return ColumnType.STRING;
    }
    if (firstAmbiguousRow != null && isMajority(numberCount + ambiguousCount)) {
      throw file.createError(
          firstAmbiguousRow.line(),
          "column %s has the number %s with a decimal comma or digit grouping; add --decimal-separator ',' or '.', or --type %s:string"
              .formatted(
                  quoteText(name), quoteText(firstAmbiguousRow.values().get(columnIndex)), name));
    }
    if (isMajority(numberCount)) {
      return new ColumnType(
          getCount(FieldType.DOUBLE) > 0 ? FieldType.DOUBLE : FieldType.INTEGER, false);
    }
    for (FieldType type : List.of(FieldType.BOOLEAN, FieldType.LIST)) {
      if (isMajority(getCount(type))) {
        return new ColumnType(type, false);
      }
    }
    if ((numberCount > 0 || hasOnlyQuantities) && firstTextRow != null) {
      warnings.accept(
          "%s:%d: column %s looks numeric, but is imported as strings because of text such as %s"
              .formatted(
                  file.path(),
                  firstTextRow.line(),
                  quoteText(name),
                  quoteText(firstTextRow.values().get(columnIndex))));
    }
    return ColumnType.STRING;
  }

  private static FieldType classifyText(String text) {
    return switch (NumberSyntax.classifyText(text)) {
      case INTEGER -> FieldType.INTEGER;
      case DECIMAL -> FieldType.DOUBLE;
      case INVALID -> ValueParser.isBoolean(text) ? FieldType.BOOLEAN : FieldType.STRING;
    };
  }

  /** Returns whether converting {@code digits} to an integer would lose information. */
  private static boolean isIdentifier(String digits) {
    return (digits.length() > 1 && digits.charAt(0) == '0') || Longs.tryParse(digits) == null;
  }

  private long getCount(FieldType type) {
    return counts[type.ordinal()];
  }

  private boolean isMajority(long count) {
    return count > valueCount / 2;
  }
}
