package io.raftgraph.cli.bulk;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The types that properties already have, in the cluster or in the earlier files of an import. The
 * cluster keeps no schema.
 */
final class KnownTypes {
  /** These two are within the server's limits on the property names and the filter of a read. */
  private static final int MAX_NAMES_PER_READ = 256;

  private static final int MAX_NAME_BYTES_PER_READ = 48 << 10;

  private static final int VERTICES_PER_READ = 20;

  private final @Nullable StoredGraph graph;
  private final Map<TypeKey, Set<FieldType>> typesByKey = new HashMap<>();

  /** The label of a vertex or of an edge. */
  record ElementLabel(boolean isEdge, String name) {
    static ElementLabel of(Mutation put) {
      return put.hasPutEdge()
          ? new ElementLabel(true, put.getPutEdge().getLabel())
          : new ElementLabel(false, put.getPutVertex().getVertex().getLabel());
    }
  }

  private record TypeKey(ElementLabel label, String property) {}

  /** With a null {@code graph}, as in a dry run, no stored types are read. */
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
    if (graph == null) {
      return;
    }
    // The conversion rejects the rows that have a longer name.
    List<String> validNames =
        findUnknownProperties(label, properties).stream()
            .filter(name -> Utf8.encodedLength(name) <= Limits.MAX_PROPERTY_NAME_BYTES)
            .toList();
    int maxNameBytes = validNames.stream().mapToInt(Utf8::encodedLength).max().orElse(1);
    int namesPerRead = Math.min(MAX_NAMES_PER_READ, MAX_NAME_BYTES_PER_READ / maxNameBytes);
    for (List<String> names : Lists.partition(validNames, namesPerRead)) {
      if (label.isEdge) {
        loadEdgeTypes(graph, label, names, sample.stream().map(Mutation::getPutEdge).toList());
      } else {
        loadVertexTypes(graph, label, names);
      }
    }
  }

  private void loadVertexTypes(StoredGraph graph, ElementLabel label, List<String> properties) {
    for (List<String> unknown = properties;
        !unknown.isEmpty();
        unknown = findUnknownProperties(label, unknown)) {
      List<Vertex> vertices =
          graph
              .streamVertices(
                  createScan(label.name, unknown)
                      .setPageSize(VERTICES_PER_READ)
                      .setFilter(createExistenceFilter(unknown)))
              .limit(VERTICES_PER_READ)
              .toList();
      vertices.forEach(vertex -> addTypes(label, vertex.getProperties().getPropertiesList()));
      if (vertices.size() < VERTICES_PER_READ) {
        return;
      }
    }
  }

  private void loadEdgeTypes(
      StoredGraph graph, ElementLabel label, List<String> properties, List<PutEdge> sample) {
    Stream<Map.Entry<VertexId, Direction>> endpoints =
        sample.stream()
            .flatMap(
                edge ->
                    Stream.of(
                        Map.entry(edge.getSource(), Direction.OUT),
                        Map.entry(edge.getTarget(), Direction.IN)))
            .distinct();
    readEdgeTypes(graph, label, properties, endpoints, _ -> {});
    List<String> sourceLabels =
        sample.stream().map(edge -> edge.getSource().getLabel()).distinct().toList();
    for (String sourceLabel : sourceLabels) {
      searchSources(
          graph,
          label,
          properties,
          graph.streamVertices(createScan(sourceLabel, properties)).map(KnownTypes::getVertexId));
    }
    if (!findUnknownProperties(label, properties).isEmpty()) {
      searchSources(
          graph,
          label,
          properties,
          graph
              .streamVertices(createScan("", properties).setAllLabels(true))
              .filter(vertex -> !sourceLabels.contains(vertex.getLabel()))
              .map(KnownTypes::getVertexId));
    }
  }

  private static VertexId getVertexId(Vertex vertex) {
    return Elements.createVertexId(vertex.getLabel(), vertex.getKey());
  }

  /** Reads a source again after a match, because the edges with one property may fill the limit. */
  private void searchSources(
      StoredGraph graph, ElementLabel label, List<String> properties, Stream<VertexId> sources) {
    Set<VertexId> matchedSources = new HashSet<>();
    readEdgeTypes(
        graph,
        label,
        properties,
        sources.map(source -> Map.entry(source, Direction.OUT)),
        edge -> matchedSources.add(edge.getSource()));
    if (!matchedSources.isEmpty()) {
      searchSources(graph, label, properties, matchedSources.stream());
    }
  }

  /** Reads {@code edgeLists} until each of {@code properties} has a type. */
  private void readEdgeTypes(
      StoredGraph graph,
      ElementLabel label,
      List<String> properties,
      Stream<Map.Entry<VertexId, Direction>> edgeLists,
      Consumer<Edge> onMatch) {
    BooleanSupplier isIncomplete = () -> !findUnknownProperties(label, properties).isEmpty();
    Stream<TraverseRequest> reads =
        edgeLists
            .takeWhile(_ -> isIncomplete.getAsBoolean())
            .map(
                list -> {
                  List<String> unknown = findUnknownProperties(label, properties);
                  Step.Builder step =
                      Step.newBuilder()
                          .addLabels(label.name)
                          .setDirection(list.getValue())
                          .setEdgeFilter(createExistenceFilter(unknown));
                  return StoredGraph.createEdgeRead(list.getKey(), step)
                      .addAllEdgeProperties(unknown)
                      .build();
                });
    graph
        .streamEdges(reads, isIncomplete)
        .filter(edge -> edge.getPropertiesCount() > 0)
        .forEach(
            edge -> {
              addTypes(label, edge.getPropertiesList());
              onMatch.accept(edge);
            });
  }

  private List<String> findUnknownProperties(ElementLabel label, List<String> properties) {
    return properties.stream().filter(name -> getTypes(label, name).isEmpty()).toList();
  }

  /** Matches the elements that have any of {@code properties}. */
  private static Filter createExistenceFilter(List<String> properties) {
    Filter.Builder filter = Filter.newBuilder();
    properties.forEach(
        name -> filter.getOrBuilder().addFiltersBuilder().setProperty(name).setExists(true));
    return filter.build();
  }

  private static ScanVerticesRequest.Builder createScan(String label, List<String> properties) {
    return ScanVerticesRequest.newBuilder().setLabel(label).addAllProperties(properties);
  }

  void addTypes(ElementLabel label, List<Property> properties) {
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
