package io.raftgraph.bulk.inference;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import com.google.errorprone.annotations.FormatMethod;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.inference.KnownTypes.ElementLabel;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.layout.TableLayout;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the type of each property column of a table: from the schema, or else from {@code
 * --type}, the header or the values.
 *
 * @param columnsByLabel the indexes of the columns in which a row with the label has a value
 * @param overriddenColumns the columns whose type an option sets
 */
public record TypeChooser(
    TableLayout layout,
    TableStatistics statistics,
    Map<String, BitSet> columnsByLabel,
    Set<Column> overriddenColumns,
    Origins origins) {
  /**
   * The types that properties have outside the table.
   *
   * @param exported separate from {@code known}, so that an export cannot hide a conflict with the
   *     cluster
   */
  public record Origins(DeclaredTypes declared, KnownTypes known, KnownTypes exported) {}

  /**
   * Omits the columns that have no type. {@code endpoints} is a sample of the table's endpoints.
   */
  public List<Column> chooseTypes(List<VertexId> endpoints, Consumer<String> warnings) {
    endpoints.forEach(endpoint -> checkLabel(new ElementLabel(false, endpoint.getLabel())));
    columnsByLabel.keySet().forEach(label -> checkLabel(toElementLabel(label)));
    columnsByLabel.forEach((label, columns) -> loadTypes(toElementLabel(label), columns));

    List<Column> typedColumns = new ArrayList<>();
    for (Column column : layout.properties()) {
      List<ElementLabel> labels =
          columnsByLabel.entrySet().stream()
              .filter(entry -> entry.getValue().get(column.index()))
              .map(entry -> toElementLabel(entry.getKey()))
              .toList();
      String name =
          new PropertyNames(layout, origins)
              .chooseName(column, labels, overriddenColumns.contains(column));
      ColumnType type = chooseType(column, name, labels, warnings);
      if (type != null) {
        typedColumns.add(new Column(column.index(), name, type, column.isSet()));
      }
    }
    return typedColumns;
  }

  private void checkLabel(ElementLabel label) {
    if (!origins.declared.permitsLabel(label)) {
      throw createError(
          "the strict schema does not declare the %s label %s",
          label.isEdge() ? "edge" : "vertex", quoteText(label.name()));
    }
  }

  private void loadTypes(ElementLabel label, BitSet columns) {
    List<Column> undeclared =
        layout.properties().stream()
            .filter(column -> columns.get(column.index()) && statistics.mayHaveValues(column))
            .filter(column -> !overriddenColumns.contains(column))
            .filter(column -> origins.declared.permitsProperty(label, column.name()))
            .filter(
                column ->
                    origins.declared.getPropertyNames(label).stream()
                        .noneMatch(column.name()::equalsIgnoreCase))
            .toList();
    origins.known.loadStoredTypes(label, undeclared.stream().map(Column::name).toList());
    origins.known.loadStoredTypes(
        label,
        undeclared.stream()
            .filter(column -> origins.known.getTypes(label, column.name()).isEmpty())
            .flatMap(new PropertyNames(layout, origins)::streamOtherSpellings)
            .toList());
  }

  private @Nullable ColumnType chooseType(
      Column column, String name, List<ElementLabel> labels, Consumer<String> warnings) {
    ColumnType declared = findDeclaredType(column, name, labels);
    List<Set<FieldType>> typesByLabel =
        statistics.mayHaveValues(column)
            ? labels.stream().map(label -> origins.known.getTypes(label, name)).toList()
            : List.of();
    ColumnType type =
        statistics.chooseType(
            column,
            declared == null ? column.type() : adoptType(column, declared),
            typesByLabel.stream().flatMap(Set::stream).collect(Collectors.toSet()),
            warnings);
    if (type == null) {
      return null;
    }
    for (ElementLabel label : labels) {
      checkConflict(
          column, type, origins.exported.getTypes(label, name), "an export of this command");
    }
    for (Set<FieldType> types : typesByLabel) {
      checkConflict(column, type, types, "the cluster or an earlier file");
      types.add(type.getStoredType());
    }
    return type;
  }

  private @Nullable ColumnType findDeclaredType(
      Column column, String name, List<ElementLabel> labels) {
    for (ElementLabel label : labels) {
      if (statistics.mayHaveValues(column) && !origins.declared.permitsProperty(label, name)) {
        throw createError(
            "the strict schema does not declare the property %s of %s; declare it, or add --ignore %s",
            quoteText(column.name()), quoteText(label.name()), column.name());
      }
    }
    List<ColumnType> types =
        labels.stream()
            .flatMap(label -> origins.declared.findType(label, name).stream())
            .distinct()
            .toList();
    if (types.size() > 1) {
      throw createError(
          "the schema declares column %s with the types %s for the labels of this file; put each label in its own file",
          quoteText(column.name()), types);
    }
    return types.isEmpty() ? null : types.getFirst();
  }

  /**
   * Keeps the column's own type, such as {@code timestamp}, if it gives {@code declared} values.
   */
  private ColumnType adoptType(Column column, ColumnType declared) {
    ColumnType type = column.type();
    if (type != null && DeclaredTypes.acceptsType(declared, type)) {
      return type;
    }
    if (overriddenColumns.contains(column)) {
      throw createError(
          "--type makes column %s %s, but the schema declares %s",
          quoteText(column.name()), String.valueOf(type), declared);
    }
    return declared.isArray() && layout.table() instanceof JsonLinesTable
        ? new ColumnType(FieldType.LIST, false)
        : declared;
  }

  private void checkConflict(
      Column column, ColumnType type, Set<FieldType> knownTypes, String origin) {
    if (!overriddenColumns.contains(column)
        && !knownTypes.isEmpty()
        && knownTypes.stream().noneMatch(type.getStoredType()::isComparableWith)) {
      throw createError(
          "column %1$s has the type %3$s, but the property is %4$s in %5$s, and no filter would match both;"
              + " add --type %2$s:%4$s, or import this file and the earlier data with --type %2$s:%3$s",
          quoteText(column.name()),
          column.name(),
          type,
          new ColumnType(knownTypes.iterator().next(), false),
          origin);
    }
  }

  private ElementLabel toElementLabel(String label) {
    return new ElementLabel(layout.element() instanceof TableLayout.EdgeMapping, label);
  }

  @FormatMethod
  private RuntimeException createError(String format, Object... arguments) {
    return layout.table().file().createError(format.formatted(arguments));
  }
}
