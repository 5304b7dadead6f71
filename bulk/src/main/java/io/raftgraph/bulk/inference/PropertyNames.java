package io.raftgraph.bulk.inference;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.inference.KnownTypes.ElementLabel;
import io.raftgraph.bulk.layout.TableLayout;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Keeps a column from becoming a second property that differs from another only in letter case. */
record PropertyNames(TableLayout layout, TypeChooser.Origins origins) {
  /** Returns the names under which other imports may have stored {@code column}. */
  Stream<String> streamOtherSpellings(Column column) {
    String name = column.name();
    String header = layout.table().headers().get(column.index());
    return Stream.of(
            header.substring(0, Math.min(name.length(), header.length())),
            name.toLowerCase(Locale.ROOT))
        .filter(spelling -> spelling.equalsIgnoreCase(name) && !spelling.equals(name));
  }

  /**
   * Returns the spelling that {@code labels} declare for {@code column}, or else the one that they
   * are known to have, or else its own.
   *
   * @param isSpelledByOption whether {@code --type} names the column, which only the schema
   *     overrides
   */
  String chooseName(Column column, List<ElementLabel> labels, boolean isSpelledByOption) {
    Set<String> names = new TreeSet<>();
    for (ElementLabel label : labels) {
      List<String> declared = findSpellings(column, origins.declared().getPropertyNames(label));
      names.addAll(
          !declared.isEmpty() || isSpelledByOption
              ? declared
              : findSpellings(column, origins.known().listPropertyNames(label)));
    }
    if (names.size() > 1) {
      throw layout
          .table()
          .file()
          .createError(
              "column %s matches the properties %s, which differ only in letter case; spell it as one of them, and put each label in its own file"
                  .formatted(
                      quoteText(column.name()),
                      names.stream().map(name -> quoteText(name)).toList()));
    }
    return names.isEmpty() ? column.name() : names.iterator().next();
  }

  /** Columns that differ only in case from each other match exactly. */
  private List<String> findSpellings(Column column, Collection<String> names) {
    if (names.contains(column.name())) {
      return List.of(column.name());
    }
    List<String> spellings = names.stream().filter(column.name()::equalsIgnoreCase).toList();
    return spellings.isEmpty()
            || layout.properties().stream()
                    .filter(other -> other.name().equalsIgnoreCase(column.name()))
                    .count()
                > 1
        ? List.of()
        : spellings;
  }
}
