package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes the AGGREGATES of a traversal. The shards aggregate where they can. An instance serves
 * the other cases, in which the coordinator needs each edge's neighbor or identity.
 */
final class Aggregation {
  static final int TOTAL_GROUP = 0;

  private final QueryExecution execution;
  private final AggregateRequest request;
  private final Hop hop;
  private final EdgeDeduplicator deduplicator;
  private final SliceTable neighbors;

  /** The group of a neighbor is its index + 1. */
  private final Aggregator aggregator = new Aggregator();

  Aggregation(
      QueryExecution execution, AggregateRequest request, Hop hop, EdgeDeduplicator deduplicator) {
    this.execution = execution;
    this.request = request;
    this.hop = hop;
    this.deduplicator = deduplicator;
    this.neighbors = execution.getBudget().acquireResultTable();
    aggregator.configure(new WireReader(encodeParameters(request)));
  }

  static List<String> getPropertyNames(AggregateRequest request) {
    return Stream.of(request.getSumList(), request.getMinList(), request.getMaxList())
        .flatMap(List::stream)
        .toList();
  }

  void addEdge(int vertexIndex, EdgeListReader edge) {
    if (deduplicator.addEdge(hop.vertices().get(vertexIndex), edge)) {
      aggregator.addEdge(TOTAL_GROUP, edge);
    }
    if (!needsNeighbors(request)) {
      return;
    }
    int neighborIndex = neighbors.intern(edge.getNeighbor());
    if (request.getGroupByNeighbor()) {
      long oldBytes = aggregator.getMemoryBytes();
      aggregator.addEdge(neighborIndex + 1, edge);
      execution.getBudget().addMemory(aggregator.getMemoryBytes() - oldBytes);
    }
  }

  void respond() {
    WireWriter response = execution.getResponse();
    writeTotal(aggregator, request, neighbors.size(), response);
    execution.forEachIndex(
        request.getGroupByNeighbor() ? neighbors.size() : 0,
        index -> {
          int start = response.beginDelimitedField(TraverseResponse.GROUPS_FIELD_NUMBER);
          neighbors.get(index).writeField(response, Aggregates.VERTEX_FIELD_NUMBER);
          aggregator.writeResult(index + 1, response);
          response.endDelimited(start);
        },
        execution::respond);
  }

  static void writeTotal(
      Aggregator aggregator, AggregateRequest request, int neighborCount, WireWriter response) {
    int start = response.beginDelimitedField(TraverseResponse.AGGREGATES_FIELD_NUMBER);
    aggregator.writeResult(TOTAL_GROUP, response);
    if (request.getCountVertices()) {
      response.writeVarintField(Aggregates.COUNT_VERTICES_FIELD_NUMBER, neighborCount);
    }
    response.endDelimited(start);
  }

  private static boolean needsNeighbors(AggregateRequest request) {
    return request.getCountVertices() || request.getGroupByNeighbor();
  }

  static byte[] encodeParameters(AggregateRequest request) {
    WireWriter parameters = new WireWriter();
    Aggregator.writeParameters(request, parameters);
    return parameters.toByteArray();
  }
}
