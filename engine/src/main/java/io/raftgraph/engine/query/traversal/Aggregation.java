package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.EdgeDeduplicator;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.AggregateRequests;
import io.raftgraph.engine.query.request.ResultShapes;
import io.raftgraph.engine.query.result.ResultEdges;
import io.raftgraph.engine.query.result.ResultWriter;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the AGGREGATES of a traversal from whole edges, in the cases that {@link
 * ShardAggregation} does not support.
 */
final class Aggregation {
  static final int TOTAL_GROUP = 0;

  private final QueryExecution execution;
  private final TraversalPlan plan;
  private final AggregateRequest request;
  private final SliceTable startVertices;
  private final EdgeDeduplicator deduplicator;
  private final Aggregator edgeAggregator;
  private final Aggregator vertexAggregator;
  private final @Nullable NeighborEdgeAggregation neighborEdges;
  private final List<Slice> edgeKeyNames;
  private final List<Slice> vertexKeyNames;
  private final SliceTable neighbors;

  /**
   * The fields of {@link Aggregates} that identify each group, with its lowest hop count as the
   * value. The number of a group is its index + 1.
   */
  private final SliceTable groups;

  /** The pairs of a group and a neighbor's index that were aggregated. */
  private final SliceTable groupNeighbors;

  private final WireWriter key = new WireWriter();
  private final Slice keyView = new Slice();
  private final PropertyReader reader = new PropertyReader();
  private final Slice neighborProperties = new Slice();
  private final PropertySource neighbor =
      (name, result) -> result.wrap(neighborProperties).find(name);
  private @Nullable Records neighborRecords;

  Aggregation(
      QueryExecution execution,
      TraversalPlan plan,
      SliceTable startVertices,
      boolean mayRepeatEdges) {
    QueryBudget budget = execution.getBudget();
    this.execution = execution;
    this.plan = plan;
    this.request = plan.request.getAggregates();
    this.startVertices = startVertices;
    this.deduplicator = new EdgeDeduplicator(budget, mayRepeatEdges);
    this.edgeAggregator = Aggregator.create(request, "edge");
    this.vertexAggregator = AggregateRequests.createVertexAggregator(request);
    this.neighborEdges =
        request.hasNeighborEdges()
            ? new NeighborEdgeAggregation(execution, request.getNeighborEdges())
            : null;
    this.edgeKeyNames = sortNames(request.getGroupByEdgePropertiesList());
    this.vertexKeyNames = sortNames(request.getGroupByVertexPropertiesList());
    this.neighbors = budget.createTable(0);
    this.groups = budget.createTable(0);
    this.groupNeighbors = budget.createTable(0);
  }

  void start(ResultEdges edges) {
    Runnable aggregateEdges = () -> edges.forEachEdge(this::addEdge, this::respond);
    if (AggregateRequests.readsNeighbors(request)) {
      edges.forEachEdge(
          (_, edge, _, _) -> neighbors.add(edge.getNeighbor()),
          () -> readNeighborEdges(() -> readNeighborProperties(aggregateEdges)));
    } else {
      aggregateEdges.run();
    }
  }

  private void readNeighborEdges(Runnable next) {
    if (neighborEdges == null) {
      next.run();
    } else {
      neighborEdges.readPartials(neighbors, next);
    }
  }

  private void readNeighborProperties(Runnable next) {
    if (!AggregateRequests.readsVertexProperties(request)) {
      next.run();
      return;
    }
    new VertexLookup(null, AggregateRequests.getVertexPropertyNames(request))
        .readVertices(
            execution,
            neighbors,
            records -> {
              neighborRecords = records;
              next.run();
            });
  }

  private void addEdge(Slice vertex, EdgeListReader edge, int startIndex, int hopCount) {
    long oldBytes = edgeAggregator.getMemoryBytes() + vertexAggregator.getMemoryBytes();
    int neighborIndex =
        neighborRecords != null || neighborEdges != null || request.getCountVertices()
            ? neighbors.intern(edge.getNeighbor())
            : -1;
    if (neighborRecords != null) {
      GetVertexOperator.getProperties(neighborRecords.get(neighborIndex), neighborProperties);
    }
    addToGroup(TOTAL_GROUP, deduplicator.addEdge(vertex, edge), edge, neighborIndex);
    if (ResultShapes.hasGroups(request)) {
      writeKey(vertex, edge, startIndex, hopCount);
      int group = groups.putMinimum(keyView.wrap(key), hopCount) + 1;
      addToGroup(group, deduplicator.addLastEdgeToGroup(group), edge, neighborIndex);
      // A key can hold a large property, so one slice could exceed the limit many times over.
      execution.getBudget().checkMemory();
    }
    execution
        .getBudget()
        .addMemory(edgeAggregator.getMemoryBytes() + vertexAggregator.getMemoryBytes() - oldBytes);
  }

  private void addToGroup(int group, boolean isNewEdge, EdgeListReader edge, int neighborIndex) {
    if (isNewEdge) {
      edgeAggregator.addEdge(group, edge);
    }
    if (neighborIndex >= 0
        && groupNeighbors.add(keyView.wrap(key.clear().writeInt(group).writeInt(neighborIndex)))) {
      vertexAggregator.addEdge(group, neighbor);
      if (neighborEdges != null) {
        neighborEdges.addNeighbor(group, neighborIndex);
      }
    }
  }

  private void writeKey(Slice vertex, EdgeListReader edge, int startIndex, int hopCount) {
    key.clear();
    if (request.getGroupByNeighbor()) {
      edge.getNeighbor().writeField(key, Aggregates.VERTEX_FIELD_NUMBER);
    }
    if (request.getGroupByPrevious()) {
      vertex.writeField(key, Aggregates.PREVIOUS_FIELD_NUMBER);
    }
    if (request.getGroupByStart()) {
      startVertices.get(startIndex).writeField(key, Aggregates.START_FIELD_NUMBER);
    }
    if (request.getGroupByHops()) {
      key.writeVarintField(Aggregates.HOPS_FIELD_NUMBER, hopCount);
    }
    writeKeyProperties(edge, edgeKeyNames, Aggregates.EDGE_PROPERTIES_FIELD_NUMBER);
    writeKeyProperties(neighbor, vertexKeyNames, Aggregates.VERTEX_PROPERTIES_FIELD_NUMBER);
  }

  private void writeKeyProperties(PropertySource source, List<Slice> names, int fieldNumber) {
    for (Slice name : names) {
      if (source.findProperty(name, reader)) {
        reader.encoded().writeField(key, fieldNumber);
      }
    }
  }

  private void respond() {
    WireWriter response = execution.getResponse();
    int start = response.beginDelimitedField(TraverseResponse.AGGREGATES_FIELD_NUMBER);
    writeValues(TOTAL_GROUP, response);
    response.endDelimited(start);
    ResultWriter writer =
        new ResultWriter(execution, TraverseResponse.GROUPS_FIELD_NUMBER, plan.selection);
    execution.forEachIndex(
        groups.size(),
        index -> {
          writer.beginElement();
          groups.get(index).writeTo(response);
          if (plan.hasHopRange && !request.getGroupByHops()) {
            response.writeVarintField(Aggregates.HOPS_FIELD_NUMBER, groups.getValue(index));
          }
          writeValues(index + 1, response);
          writer.endElement();
        },
        writer);
  }

  private void writeValues(int group, WireWriter response) {
    edgeAggregator.writeResult(group, response);
    vertexAggregator.writeValues(group, Aggregates.VERTEX_SUM_FIELD_NUMBER, response);
    if (neighborEdges != null) {
      neighborEdges.writeField(group, response);
    }
    if (request.getCountVertices()) {
      response.writeVarintField(
          Aggregates.COUNT_VERTICES_FIELD_NUMBER, vertexAggregator.getCount(group));
    }
  }

  private static List<Slice> sortNames(List<String> names) {
    return names.stream().map(Slice::of).distinct().sorted().toList();
  }
}
