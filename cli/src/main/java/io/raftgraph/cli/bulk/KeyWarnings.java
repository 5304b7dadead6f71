package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Warns of valid keys that a spreadsheet or a data frame probably produced by accident. */
final class KeyWarnings {
  private static final Pattern INTEGER_WITH_POINT = Pattern.compile("\\d+\\.0");
  private static final Pattern TOTAL = Pattern.compile("(?i)((grand )?totals?|sum):?");

  private final TableLayout layout;
  private @Nullable Row firstRow;
  private @Nullable Row lastRow;

  KeyWarnings(TableLayout layout) {
    this.layout = layout;
  }

  /** Observes the next well-formed rows of the file. */
  void addRows(List<Row> rows) {
    if (!rows.isEmpty()) {
      firstRow = Objects.requireNonNullElse(firstRow, rows.getFirst());
      lastRow = rows.getLast();
    }
  }

  void reportWarnings(Consumer<String> warnings) {
    checkKeys(
        firstRow,
        INTEGER_WITH_POINT,
        "has a decimal point, and so differs from the same integer without one",
        warnings);
    checkKeys(
        lastRow, TOTAL, "looks like a totals row, which is imported like any other", warnings);
  }

  private void checkKeys(
      @Nullable Row row, Pattern pattern, String problem, Consumer<String> warnings) {
    if (row == null) {
      return;
    }
    IntStream.range(0, layout.table().headers().size())
        .filter(index -> layout.properties().stream().noneMatch(column -> column.index() == index))
        .mapToObj(row.values()::get)
        .filter(pattern.asMatchPredicate())
        .findFirst()
        .ifPresent(
            key ->
                warnings.accept(
                    "%s:%d: the key %s %s"
                        .formatted(
                            layout.table().file().path(), row.line(), quoteText(key), problem)));
  }
}
