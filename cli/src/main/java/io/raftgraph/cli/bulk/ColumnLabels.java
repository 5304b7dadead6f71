package io.raftgraph.cli.bulk;

import io.raftgraph.cli.bulk.KnownTypes.ElementLabel;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Relates a table's columns to the labels whose elements have them, according to a {@link
 * RowSample}.
 */
final class ColumnLabels {
  private final Map<ElementLabel, List<SampledElement>> elementsByLabel = new LinkedHashMap<>();

  /** {@code identity} is a valid put without properties. */
  private record SampledElement(Row row, Mutation identity) {}

  ColumnLabels(TableLayout.ElementMapping mapping, RowSample sample) {
    MutationValidator validator = new MutationValidator();
    for (Row row : sample.getRowsByIndex().values()) {
      try {
        Mutation identity = readIdentity(mapping, row);
        validator.validate(Slice.of(identity.toByteArray()), 0);
        String label =
            identity.hasPutEdge()
                ? identity.getPutEdge().getLabel()
                : identity.getPutVertex().getVertex().getLabel();
        elementsByLabel
            .computeIfAbsent(new ElementLabel(identity.hasPutEdge(), label), _ -> new ArrayList<>())
            .add(new SampledElement(row, identity));
      } catch (InvalidRowException | RaftGraphException _) {
        // The conversion rejects and reports this row.
      }
    }
  }

  void loadStoredTypes(List<Column> columns, KnownTypes knownTypes) {
    elementsByLabel.forEach(
        (label, elements) ->
            knownTypes.loadTypes(
                label,
                columns.stream()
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
        && (elementsByLabel.size() == 1
            || elements.stream().anyMatch(element -> element.row.hasValue(column.index())));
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
