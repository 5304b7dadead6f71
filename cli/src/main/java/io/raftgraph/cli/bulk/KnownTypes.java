package io.raftgraph.cli.bulk;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The types that properties already have, in a sample of the cluster's elements or in the earlier
 * files of an import. The cluster keeps no schema.
 */
final class KnownTypes {
  private static final int MAX_SCANNED_VERTICES = 10_000;
  private static final int VERTICES_PER_PROPERTY = 20;

  private final @Nullable StoredGraph graph;
  private final Map<TypeKey, Set<FieldType>> typesByKey = new HashMap<>();

  /** The label of a vertex or of an edge. */
  record ElementLabel(boolean isEdge, String name) {}

  private record TypeKey(ElementLabel label, String property) {}

  /** {@code graph} is null in a dry run. */
  KnownTypes(@Nullable StoredGraph graph) {
    this.graph = graph;
  }

  /** Returns the mutable set of the types that {@code property} is known to have. */
  Set<FieldType> getTypes(ElementLabel label, String property) {
    return typesByKey.computeIfAbsent(
        new TypeKey(label, property), _ -> EnumSet.noneOf(FieldType.class));
  }

  /**
   * Reads the stored types of {@code properties}. Edges are first sought at the endpoints of {@code
   * sample}.
   */
  void loadTypes(ElementLabel label, List<String> properties, List<Mutation> sample) {
    List<String> unknown =
        properties.stream().filter(name -> getTypes(label, name).isEmpty()).toList();
    if (graph == null || unknown.isEmpty()) {
      return;
    }
    if (label.isEdge) {
      loadEdgeTypes(graph, label, unknown, sample.stream().map(Mutation::getPutEdge).toList());
    } else if (graph
        .streamVertices(createScan(label.name, unknown).setPageSize(1))
        .findAny()
        .isPresent()) {
      for (String name : unknown) {
        graph
            .streamVertices(
                createScan(label.name, List.of(name))
                    .setPageSize(VERTICES_PER_PROPERTY)
                    .setFilter(Filter.newBuilder().setProperty(name).setExists(true)))
            .limit(VERTICES_PER_PROPERTY)
            .forEach(vertex -> addTypes(label, vertex.getProperties().getPropertiesList()));
      }
    }
  }

  private void loadEdgeTypes(
      StoredGraph graph, ElementLabel label, List<String> properties, List<PutEdge> sample) {
    BiFunction<VertexId, Direction, TraverseRequest> createRead =
        (vertex, direction) ->
            StoredGraph.createEdgeRead(
                    vertex, Step.newBuilder().addLabels(label.name).setDirection(direction))
                .addAllEdgeProperties(properties)
                .build();
    Stream<TraverseRequest> endpointReads =
        sample.stream()
            .flatMap(
                edge ->
                    Stream.of(
                        createRead.apply(edge.getSource(), Direction.OUT),
                        createRead.apply(edge.getTarget(), Direction.IN)));
    Stream<TraverseRequest> otherReads =
        graph
            .streamVertices(createScan(sample.getFirst().getSource().getLabel(), properties))
            .limit(MAX_SCANNED_VERTICES)
            .map(
                vertex ->
                    createRead.apply(
                        Elements.createVertexId(vertex.getLabel(), vertex.getKey()),
                        Direction.OUT));
    for (Stream<TraverseRequest> reads : List.of(endpointReads.distinct(), otherReads)) {
      graph
          .streamEdges(
              reads.takeWhile(
                  _ -> properties.stream().anyMatch(name -> getTypes(label, name).isEmpty())))
          .forEach(edge -> addTypes(label, edge.getPropertiesList()));
    }
  }

  private static ScanVerticesRequest.Builder createScan(String label, List<String> properties) {
    return ScanVerticesRequest.newBuilder().setLabel(label).addAllProperties(properties);
  }

  private void addTypes(ElementLabel label, List<Property> properties) {
    for (Property property : properties) {
      getTypes(label, property.getName())
          .add(
              switch (property.getKindCase()) {
                case INTEGER_VALUE -> FieldType.INTEGER;
                case DOUBLE_VALUE -> FieldType.DOUBLE;
                case BOOLEAN_VALUE -> FieldType.BOOLEAN;
                case LIST_VALUE -> FieldType.LIST;
                default -> FieldType.STRING;
              });
    }
  }
}
