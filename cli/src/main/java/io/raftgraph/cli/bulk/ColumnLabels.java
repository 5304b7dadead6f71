package io.raftgraph.cli.bulk;

import io.raftgraph.cli.bulk.KnownTypes.ElementLabel;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Relates a table's columns to the labels whose elements have them, according to a {@link
 * RowSample} and {@link #addAllPairs}.
 */
final class ColumnLabels {
  private final Map<ElementLabel, List<SampledElement>> elementsByLabel = new LinkedHashMap<>();

  private final TableLayout.ElementMapping mapping;
  private final List<Column> columns;
  private final ValueParser parser;

  /** Whether rows choose their label. Otherwise the only label has every column. */
  private final boolean mayHaveSeveralLabels;

  /** {@code identity} is a valid put without properties. */
  private record SampledElement(Row row, ElementLabel label, Mutation identity) {}

  ColumnLabels(
      TableLayout.ElementMapping mapping,
      List<Column> columns,
      boolean mayHaveSeveralLabels,
      RowSample sample,
      ValueParser parser) {
    this.mapping = mapping;
    this.columns = columns;
    this.mayHaveSeveralLabels = mayHaveSeveralLabels;
    this.parser = parser;
    readElements(sample.getRowsByIndex().values()).forEach(this::addElement);
  }

  /** Reads all of {@code table}, and samples the first row of each pair of a label and a column. */
  void addAllPairs(Table table) {
    Map<ElementLabel, BitSet> columnsByLabel = new HashMap<>();
    ParallelPass.mapFile(
        table,
        (rows, _) -> selectNewPairs(readElements(rows), new HashMap<>()),
        elements -> selectNewPairs(elements, columnsByLabel).forEach(this::addElement));
  }

  /**
   * Adds the columns of {@code elements} to {@code columnsByLabel}; returns those that added one.
   */
  private List<SampledElement> selectNewPairs(
      List<SampledElement> elements, Map<ElementLabel, BitSet> columnsByLabel) {
    List<SampledElement> selected = new ArrayList<>();
    for (SampledElement element : elements) {
      BitSet indexes = columnsByLabel.computeIfAbsent(element.label, _ -> new BitSet());
      int previousCount = indexes.cardinality();
      for (Column column : columns) {
        if (!indexes.get(column.index()) && parser.hasValue(element.row, column)) {
          indexes.set(column.index());
        }
      }
      if (indexes.cardinality() > previousCount) {
        selected.add(
            new SampledElement(RowSample.copyRow(element.row), element.label, element.identity));
      }
    }
    return selected;
  }

  private void addElement(SampledElement element) {
    elementsByLabel.computeIfAbsent(element.label, _ -> new ArrayList<>()).add(element);
  }

  /** Omits the rows without a valid identity. Thread-safe. */
  private List<SampledElement> readElements(Collection<Row> rows) {
    List<SampledElement> elements = new ArrayList<>();
    MutationValidator validator = new MutationValidator();
    for (Row row : rows) {
      if (row.syntaxError() != null) {
        continue;
      }
      try {
        Mutation identity = readIdentity(mapping, row);
        validator.validate(Slice.of(identity.toByteArray()), 0);
        elements.add(new SampledElement(row, ElementLabel.of(identity), identity));
      } catch (InvalidRowException | RaftGraphException _) {
        // The conversion rejects and reports this row.
      }
    }
    return elements;
  }

  void loadStoredTypes(List<Column> searchedColumns, KnownTypes knownTypes) {
    elementsByLabel.forEach(
        (label, elements) ->
            knownTypes.loadTypes(
                label,
                searchedColumns.stream()
                    .filter(column -> hasColumn(elements, column))
                    .map(Column::name)
                    .toList(),
                elements.stream().map(SampledElement::identity).toList()));
  }

  /** Returns the result of {@link KnownTypes#getTypes} for each label that has {@code column}. */
  List<Set<FieldType>> getKnownTypes(Column column, KnownTypes knownTypes) {
    return elementsByLabel.entrySet().stream()
        .filter(entry -> hasColumn(entry.getValue(), column))
        .map(entry -> knownTypes.getTypes(entry.getKey(), column.name()))
        .toList();
  }

  private boolean hasColumn(List<SampledElement> elements, Column column) {
    return !column.name().isEmpty()
        && (!mayHaveSeveralLabels
            || elements.stream().anyMatch(element -> parser.hasValue(element.row, column)));
  }

  private static Mutation readIdentity(TableLayout.ElementMapping mapping, Row row) {
    return switch (mapping) {
      case TableLayout.VertexMapping vertex ->
          Mutation.newBuilder()
              .setPutVertex(PutVertex.newBuilder().setVertex(vertex.id().apply(row)))
              .build();
      case TableLayout.EdgeMapping edge ->
          Mutation.newBuilder()
              .setPutEdge(
                  PutEdge.newBuilder()
                      .setSource(edge.source().apply(row))
                      .setLabel(edge.label().apply(row))
                      .setTarget(edge.target().apply(row)))
              .build();
    };
  }
}
