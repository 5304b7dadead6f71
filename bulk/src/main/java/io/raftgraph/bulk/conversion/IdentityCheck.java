package io.raftgraph.bulk.conversion;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.SpreadsheetText;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.layout.TableLayout;
import io.raftgraph.bulk.stored.LeadingZeros;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys and labels that another program has probably damaged, so that different elements
 * would share one identity or one element would have two. It skips the columns of {@code
 * --verbatim}. Thread-safe.
 */
public final class IdentityCheck {
  /** What R, pandas, JavaScript, SQL clients and spreadsheets write for a missing value. */
  private static final Set<String> MISSING_VALUE_MARKERS =
      Set.of(
          "",
          "NA",
          "na",
          "N/A",
          "n/a",
          "N/a",
          "N.A.",
          "n.a.",
          "<NA>",
          "NaN",
          "nan",
          "NAN",
          "-nan",
          "NaT",
          "None",
          "none",
          "NONE",
          "NULL",
          "null",
          "(null)",
          "(NULL)",
          "<null>",
          "[NULL]",
          "\\N",
          "nil",
          "<nil>",
          "undefined",
          "unknown",
          "Unknown",
          "UNKNOWN",
          "(blank)",
          "REDACTED",
          "[REDACTED]",
          "[redacted]",
          "<redacted>",
          "-",
          "--",
          "?",
          ".",
          "[]",
          "{}",
          "Inf",
          "inf",
          "Infinity",
          "#N/A",
          "#NA",
          "#VALUE!",
          "#REF!",
          "#NAME?",
          "#DIV/0!",
          "#NUM!",
          "#NULL!",
          "#ERROR!",
          "#SPILL!",
          "#NV",
          "#WERT!");

  /** {@code 12e34} has neither a point nor a sign, and is common among hexadecimal ids. */
  private static final Pattern DAMAGED_NUMBER =
      Pattern.compile(
          "[+-]?\\d++(?:(?<scientific>(?:[.,]\\d++[eE][+-]?|[eE][+-])\\d++)|(?<decimal>[.,]0++)|(?:,\\d{3})++(?:\\.0++)?)");

  private static final String MASKED_PROBLEM =
      "is masked, so different keys may look alike; export the complete keys or tokens for them";
  private static final Pattern TOTAL = Pattern.compile("(?i)((grand )?totals?|sum):?");
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

  /**
   * White space, the zero-width space, the direction marks, the word joiner and the byte order
   * mark.
   */
  private static final CharMatcher PADDING =
      CharMatcher.whitespace()
          .or(CharMatcher.anyOf("\u200B\u200E\u200F\u2060\uFEFF"))
          .precomputed();

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private final TableLayout layout;
  private final ValueParser parser;
  private final List<Column> keyColumns;
  private final @Nullable Column labelColumn;
  private final List<Column> checkedColumns;

  public IdentityCheck(TableLayout layout, ValueParser parser, List<String> verbatimNames) {
    this.layout = layout;
    this.parser = parser;
    checkedColumns = new ArrayList<>(layout.identityColumns());
    verbatimNames.forEach(
        name ->
            Column.findByName(layout.identityColumns(), name).ifPresent(checkedColumns::remove));
    keyColumns =
        checkedColumns.stream().filter(column -> !column.equals(layout.labelColumn())).toList();
    labelColumn = checkedColumns.contains(layout.labelColumn()) ? layout.labelColumn() : null;
  }

  /**
   * Throws a {@link BulkException} for the first damaged identity among well-formed {@code rows}.
   * Returns the input of {@link #checkLongKeys}.
   */
  public Map<Column, LongKeys> checkRows(List<Row> rows) {
    Map<Column, LongKeys> longKeys = new HashMap<>();
    Matcher number = DAMAGED_NUMBER.matcher("");
    for (Row row : rows) {
      for (Column column : checkedColumns) {
        String text = column.readText(row);
        if (!DIGITS.matchesAllOf(text)) {
          checkText(row, column, text, number);
        }
        if (LongKeys.isLongKey(text)) {
          longKeys.computeIfAbsent(column, _ -> new LongKeys()).addKey(text, row.line());
        }
      }
      if (labelColumn != null) {
        checkSingleLabel(row, labelColumn);
      }
    }
    return longKeys;
  }

  /** Throws if a column has a rounded key. {@code longKeys} covers the whole table. */
  public void checkLongKeys(Map<Column, LongKeys> longKeys) {
    for (Column column : keyColumns) {
      LongKeys keys = longKeys.get(column);
      LongKeys.Key rounded = keys == null ? null : keys.findRoundedKey();
      if (rounded != null) {
        throw createRefusal(
            rounded.line(),
            column,
            rounded.text(),
            "has more than 15 digits, ends with 0 and is no valid card number, so a spreadsheet has probably rounded it; export the column as text");
      }
    }
  }

  /**
   * Throws if most keys of a column in {@code sample} have a short mask. A single such key proves
   * nothing, because random ids have them too.
   */
  public void checkShortMasks(Collection<Row> sample) {
    for (Column column : keyColumns) {
      List<Row> masked =
          sample.stream().filter(row -> MaskedKeys.hasShortMask(column.readText(row))).toList();
      if (masked.size() > sample.size() / 2) {
        throw createRefusal(
            masked.getFirst().line(), column, column.readText(masked.getFirst()), MASKED_PROBLEM);
      }
    }
  }

  /**
   * Throws if one of the shortest numeric keys in {@code sample} is not stored, while a vertex with
   * its label has the same number with other leading zeros. Lost zeros make keys short.
   */
  public void checkLeadingZeros(Collection<Row> sample, StoredGraph graph) {
    for (Column column : keyColumns) {
      Map<VertexId, Row> rowsByVertex = new LinkedHashMap<>();
      sample.stream()
          .filter(row -> DIGITS.matchesAllOf(column.readText(row)))
          .sorted(Comparator.comparingInt(row -> column.readText(row).length()))
          .forEach(
              row ->
                  layout
                      .findVertex(row, column)
                      .ifPresent(vertex -> rowsByVertex.putIfAbsent(vertex, row)));
      LeadingZeros.findMismatch(List.copyOf(rowsByVertex.keySet()), graph)
          .ifPresent(
              mismatch -> {
                throw createRefusal(
                    requireNonNull(rowsByVertex.get(mismatch.vertex())).line(),
                    column,
                    mismatch.vertex().getKey(),
                    "is not stored, but %s is, so one of them has probably lost its leading zeros; export the column as text"
                        .formatted(quoteText(mismatch.storedKey())));
              });
    }
  }

  /** Throws an {@link InvalidRowException} if a key or the label of {@code row} is missing. */
  void rejectMissingIdentity(Row row) {
    for (Column column : layout.identityColumns()) {
      String text = column.readText(row);
      if (parser.isNullMarker(text) && !text.isEmpty()) {
        throw column.createRejection(row, "marks a missing value");
      }
      if (isNullWord(text) && checkedColumns.contains(column)) {
        throw column.createRejection(
            row, "marks a missing value; with " + formatOption(column) + " it is text");
      }
    }
  }

  /**
   * Throws an {@link InvalidRowException} if {@code lastRow} looks like a sum of the other rows.
   */
  void rejectTotalsRow(Row lastRow) {
    Optional<Column> column = findTotalsKey(lastRow);
    if (column.isPresent()) {
      throw new InvalidRowException(
          "the key %s looks like a totals row; if it is data, add %s"
              .formatted(quoteText(column.get().readText(lastRow)), formatOption(column.get())));
    }
  }

  /** An edge's totals row is rejected for its empty endpoint. With both, it may be data. */
  public void reportTotalsEdge(Row lastRow, Consumer<String> warnings) {
    findTotalsKey(lastRow)
        .ifPresent(
            column ->
                warnings.accept(
                    "%s:%d: the key %s looks like a totals row; remove the row unless it is an edge"
                        .formatted(
                            layout.table().file().path(),
                            lastRow.line(),
                            quoteText(column.readText(lastRow)))));
  }

  private Optional<Column> findTotalsKey(Row row) {
    return keyColumns.stream()
        .filter(column -> TOTAL.matcher(column.readText(row)).matches())
        .findFirst();
  }

  /** "Null" is a surname. */
  private boolean isNullWord(String text) {
    return parser.isNullWord(text) && (text.equals("NULL") || text.equals("null"));
  }

  private void checkText(Row row, Column column, String text, Matcher number) {
    if (parser.isNullMarker(text) || isNullWord(text)) {
      return;
    }
    String problem = findProblem(row, column, text, number);
    if (problem != null) {
      throw createRefusal(row.line(), column, text, problem);
    }
  }

  private static @Nullable String findProblem(Row row, Column column, String text, Matcher number) {
    // Unlike String.strip, this also removes the no-break space of an empty HTML cell.
    String stripped = CharMatcher.whitespace().trimFrom(text);
    if (MISSING_VALUE_MARKERS.contains(stripped)) {
      return "usually marks a missing value, so unrelated rows would share one identity; add --null '%s' to reject such rows"
          .formatted(text);
    }
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      return "has lost a character in a conversion between encodings; export the file as UTF-8";
    }
    if (row.types().isEmpty() && SpreadsheetText.isWrapped(text)) {
      return SpreadsheetText.PROBLEM;
    }
    if (PADDING.matches(text.charAt(0)) || PADDING.matches(text.charAt(text.length() - 1))) {
      return "starts or ends with a space or an invisible character, and so differs from the plain text; trim the column";
    }
    boolean isJsonExponent =
        !row.types().isEmpty()
            && row.types().get(column.index()) == FieldType.DOUBLE
            && (text.contains("e") || text.contains("E"));
    if (MaskedKeys.isMasked(stripped)) {
      return MASKED_PROBLEM;
    }
    if (!isJsonExponent && !number.reset(stripped).matches()) {
      return null;
    }
    if (isJsonExponent || number.group("scientific") != null) {
      return "is in scientific notation, which rounds different keys to one; export the column as text";
    }
    return "has %s, and so differs from the plain integer; export the column as text"
        .formatted(number.group("decimal") != null ? "a decimal point" : "digit grouping");
  }

  private void checkSingleLabel(Row row, Column column) {
    String label = layout.element().label().apply(row);
    if ((label.startsWith(":") || label.contains("|")) && !column.readText(row).isEmpty()) {
      throw createRefusal(
          row.line(),
          column,
          label,
          "looks like a list of labels in another syntax; write one label, or separate them with ; and choose with --primary-label LABEL");
    }
    if (label.contains(";") && !column.readText(row).isEmpty()) {
      throw createRefusal(
          row.line(),
          column,
          label,
          layout.element() instanceof TableLayout.VertexMapping
              ? "is several labels, but a vertex has one; choose it with --primary-label LABEL"
              : "is several labels, but an edge has one; correct the row");
    }
  }

  private BulkException createRefusal(long line, Column column, String text, String problem) {
    return layout
        .table()
        .file()
        .createError(
            line,
            "column %s: %s %s, or add %s to import the text as it is"
                .formatted(
                    quoteText(column.name()), quoteText(text), problem, formatOption(column)));
  }

  private static String formatOption(Column column) {
    return "--verbatim '" + column.name() + "'";
  }
}
