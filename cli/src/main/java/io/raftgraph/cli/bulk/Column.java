package io.raftgraph.cli.bulk;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Table}.
 *
 * @param type null if it is to be inferred
 * @param isSet whether rows that repeat a vertex add values instead of replacing them
 */
record Column(int index, String name, @Nullable ColumnType type, boolean isSet) {
  Column(int index, String name, @Nullable ColumnType type) {
    this(index, name, type, false);
  }

  /** Returns the column called {@code name}; failing that, one whose name differs only in case. */
  static Optional<Column> findByName(List<Column> columns, String name) {
    return columns.stream()
        .filter(column -> column.name.equalsIgnoreCase(name))
        .min(Comparator.comparing(column -> !column.name.equals(name)));
  }

  String readText(Row row) {
    return row.values().get(index);
  }

  String readRequiredText(Row row) {
    String text = readText(row);
    if (text.isEmpty()) {
      throw new InvalidRowException("column " + InvalidRowException.quoteText(name) + " is empty");
    }
    return text;
  }

  /** Returns the rejection of this column's field, whose {@code problem} is a predicate. */
  InvalidRowException createRejection(Row row, String problem) {
    return new InvalidRowException(
        "column %s: %s %s"
            .formatted(
                InvalidRowException.quoteText(name),
                InvalidRowException.quoteText(readText(row)),
                problem));
  }
}
