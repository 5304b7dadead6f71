package io.raftgraph.bulk.column;

import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.Row;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@code Table}.
 *
 * @param type null if it is to be inferred
 * @param isSet whether rows that repeat a vertex add values instead of replacing them
 */
public record Column(int index, String name, @Nullable ColumnType type, boolean isSet) {
  public Column(int index, String name, @Nullable ColumnType type) {
    this(index, name, type, false);
  }

  /** Returns the column called {@code name}; failing that, one whose name differs only in case. */
  public static Optional<Column> findByName(List<Column> columns, String name) {
    return columns.stream()
        .filter(column -> column.name.equalsIgnoreCase(name))
        .min(Comparator.comparing(column -> !column.name.equals(name)));
  }

  public String readText(Row row) {
    return row.values().get(index);
  }

  public String readRequiredText(Row row) {
    String text = readText(row);
    if (text.isEmpty()) {
      throw new InvalidRowException("column " + InvalidRowException.quoteText(name) + " is empty");
    }
    return text;
  }

  /** Returns the rejection of this column's field, whose {@code problem} is a predicate. */
  public InvalidRowException createRejection(Row row, String problem) {
    return new InvalidRowException(
        "column %s: %s %s"
            .formatted(
                InvalidRowException.quoteText(name),
                InvalidRowException.quoteText(readText(row)),
                problem));
  }

  public static Column requireColumn(InputFile file, List<Column> columns, String name) {
    return findByName(columns, name)
        .orElseThrow(
            () ->
                file.createError(
                    "column "
                        + InvalidRowException.quoteText(name)
                        + " is not among "
                        + columns.stream()
                            .map(column -> InvalidRowException.quoteText(column.name()))
                            .toList()));
  }

  public static void checkDistinctNames(InputFile file, List<Column> columns) {
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw file.createError(
            "two columns are called "
                + InvalidRowException.quoteText(column.name())
                + "; rename one");
      }
    }
  }
}
