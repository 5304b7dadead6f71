package io.raftgraph.bulk.analysis;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.NumberSyntax;
import io.raftgraph.bulk.conversion.TableSource;
import io.raftgraph.bulk.conversion.ValueParser;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.layout.ColumnMapping;
import io.raftgraph.bulk.layout.TableLayout;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Finds the property columns that are probably meant as an element's key or timestamp. */
record BuiltInFieldCheck(TableLayout layout, ColumnMapping options, ValueParser parser) {
  private static final Pattern TIME_NAME =
      Pattern.compile("(?i)(.*_)?(time|timestamp|date|ts|at)(_m?s)?");

  /** Checks a column that neither {@code --type} nor {@code --ignore} names. */
  void checkColumn(Column column, Collection<Row> sample, Consumer<String> warnings) {
    boolean isEdge = layout.element() instanceof TableLayout.EdgeMapping;
    boolean lacksTimestamp = isEdge && options.timestampColumn() == null;
    boolean lacksKey = !options.edgeFiles().isEmpty() && options.keyColumn() == null;
    String name = column.name();
    if (lacksTimestamp && name.equalsIgnoreCase("timestamp_ms")) {
      throw createRefusal(name, "timestamp", "--timestamp " + name + " --timestamp-unit ms");
    } else if (lacksKey && name.equalsIgnoreCase("key")) {
      throw createRefusal(name, "key", "--key " + name);
    } else if ((name.equals("key") || (isEdge && name.equals("timestamp_ms")))
        && layout.identityColumns().stream()
            .noneMatch(identity -> identity.index() == column.index())) {
      warnings.accept(
          "%s: Cypher hides the property %s behind the element's own field; rename the column"
              .formatted(layout.table().file().path(), quoteText(name)));
    } else if (lacksTimestamp
        && (TIME_NAME.matcher(name).matches()
            || sample.stream().anyMatch(row -> isDate(column, row)))) {
      warnings.accept(
          "%s: column %s looks like a time, but new edges get the timestamp 0, which windows and TTLs treat as 1970; add --timestamp %s"
              .formatted(layout.table().file().path(), quoteText(name), name));
    }
  }

  private boolean isDate(Column column, Row row) {
    if (NumberSyntax.classifyText(parser.normalizeNumber(column.readText(row).strip()))
        != NumberSyntax.INVALID) {
      return false;
    }
    try {
      var _ = TableSource.readTimestamp(column, row, parser);
      return true;
    } catch (InvalidRowException _) {
      return false;
    }
  }

  private RuntimeException createRefusal(String name, String field, String option) {
    return layout
        .table()
        .file()
        .createError(
            "column %s would become a property, and not the edge's %s; add %s, or --ignore %s, or --type %s:TYPE to keep the property"
                .formatted(quoteText(name), field, option, name, name));
  }
}
