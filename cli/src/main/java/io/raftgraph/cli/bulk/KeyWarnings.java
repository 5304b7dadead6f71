package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Warns of valid keys that a spreadsheet or a data frame probably produced by accident. */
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
    checkKeys(
        sample.getRowsByIndex().firstEntry().getValue(),
        INTEGER_WITH_POINT,
        "has a decimal point, and so differs from the same integer without one",
        warnings);
    checkKeys(
        sample.getRowsByIndex().lastEntry().getValue(),
        TOTAL,
        "looks like a totals row, which is imported like any other",
        warnings);
  }

  private void checkKeys(Row row, Pattern pattern, String problem, Consumer<String> warnings) {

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
