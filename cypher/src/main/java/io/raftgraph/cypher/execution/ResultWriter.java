package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.GraphPath;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Turns batches of rows into records that no longer depend on the transaction. */
final class ResultWriter {
  /** An entry in the copy of an edge's properties, which shares their names and values. */
  private static final int COPIED_ENTRY_BYTES = 40;

  private final List<Integer> columnSlots;
  private final Execution execution;
  private final Consumer<List<Object>> consumer;

  /** The size of the properties in the record that is being built. */
  private long propertyBytes;

  ResultWriter(List<Integer> columnSlots, Execution execution, Consumer<List<Object>> consumer) {
    this.columnSlots = columnSlots;
    this.execution = execution;
    this.consumer = consumer;
  }

  void writeBatch(List<Row> batch) {
    List<VertexId> vertices = new ArrayList<>();
    for (Row row : batch) {
      for (int slot : columnSlots) {
        collectVertices(row.slots()[slot], vertices);
      }
    }
    execution.prefetchVertices(vertices);
    for (Row row : batch) {
      propertyBytes = 0;
      List<Object> values = new ArrayList<>(columnSlots.size());
      for (int slot : columnSlots) {
        values.add(toResult(row.slots()[slot]));
      }
      consumer.accept(values);
    }
  }

  private void collectVertices(Object value, List<VertexId> vertices) {
    execution.getBudget().countSteps(1);
    switch (value) {
      case Long _, String _ -> {}
      case VertexId vertex -> vertices.add(vertex);
      case GraphPath path -> vertices.addAll(path.vertices());
      case List<?> list ->
          Values.asList(list).forEach(element -> collectVertices(element, vertices));
      case Map<?, ?> map ->
          Values.asMap(map).values().forEach(element -> collectVertices(element, vertices));
      default -> {}
    }
  }

  private Object toResult(Object value) {
    return switch (value) {
      case Long _, String _ -> value;
      case VertexId vertex -> toVertex(vertex);
      case Edge edge -> toEdge(edge);
      case GraphPath path ->
          new ResultElement.ResultPath(
              path.vertices().stream().map(this::toVertex).toList(),
              path.edges().stream().map(this::toEdge).toList());
      case List<?> list -> Values.asList(list).stream().map(this::toResult).toList();
      case Map<?, ?> map -> {
        Map<String, Object> entries = new LinkedHashMap<>();
        Values.asMap(map).forEach((name, entry) -> entries.put(name, toResult(entry)));
        yield entries;
      }
      default -> value;
    };
  }

  private ResultElement.ResultVertex toVertex(VertexId vertex) {
    return new ResultElement.ResultVertex(
        vertex,
        DataMapping.getLabels(vertex),
        execution.getReader().isDeleted(vertex) ? Map.of() : readProperties(vertex));
  }

  private ResultElement.ResultEdge toEdge(Edge edge) {
    Map<String, Object> properties =
        execution.getReader().containsEdge(edge) ? execution.getProperties(edge) : Map.of();
    chargeRecord(COPIED_ENTRY_BYTES * (properties.size() + 2L));
    return new ResultElement.ResultEdge(edge.id(), properties);
  }

  private void chargeRecord(long bytes) {
    propertyBytes += bytes;
    execution.getBudget().checkAllocation((double) propertyBytes);
  }

  /** Unlike those of an edge, the properties of a vertex are not part of its estimated size. */
  private Map<String, Object> readProperties(VertexId vertex) {
    Map<String, Object> properties = execution.getReader().getResultProperties(vertex);
    chargeRecord(execution.getBudget().estimateBytes(properties));
    return properties;
  }
}
