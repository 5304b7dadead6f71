package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Finds valid keys that a spreadsheet or a data frame probably produced by accident. */
final class KeyWarnings {
  private static final Pattern INTEGER_WITH_POINT = Pattern.compile("\\d+\\.0");
  private static final Pattern TOTAL = Pattern.compile("(?i)((grand )?totals?|sum):?");

  private final TableLayout layout;

  KeyWarnings(TableLayout layout) {
    this.layout = layout;
  }

  void reportWarnings(RowSample sample, Consumer<String> warnings) {
    if (sample.getRowsByIndex().isEmpty()) {
      return;
    }
    Row row = sample.getRowsByIndex().firstEntry().getValue();
    findKey(row, INTEGER_WITH_POINT)
        .ifPresent(
            key ->
                warnings.accept(
                    "%s:%d: the key %s has a decimal point, and so differs from the same integer without one"
                        .formatted(layout.table().file().path(), row.line(), quoteText(key))));
    // An edge's totals row is rejected for its empty endpoint. With both, it may be data.
    if (layout.element() instanceof TableLayout.EdgeMapping && sample.getRowsByIndex().size() > 1) {
      Row lastRow = sample.getRowsByIndex().lastEntry().getValue();
      findKey(lastRow, TOTAL)
          .ifPresent(
              key ->
                  warnings.accept(
                      "%s:%d: the key %s looks like a totals row; remove the row unless it is an edge"
                          .formatted(
                              layout.table().file().path(), lastRow.line(), quoteText(key))));
    }
  }

  /**
   * Throws an {@link InvalidRowException} if {@code lastRow} looks like a sum of the other rows.
   */
  void rejectTotalsRow(Row lastRow) {
    Optional<String> key = findKey(lastRow, TOTAL);
    if (key.isPresent()) {
      throw new InvalidRowException(
          "the key %s looks like a totals row; if it is data, move it above another row or import it alone"
              .formatted(quoteText(key.get())));
    }
  }

  private Optional<String> findKey(Row row, Pattern pattern) {
    return layout.keyColumns().stream()
        .filter(
            key -> layout.properties().stream().noneMatch(column -> column.index() == key.index()))
        .map(key -> key.readText(row))
        .filter(pattern.asMatchPredicate())
        .findFirst();
  }
}
