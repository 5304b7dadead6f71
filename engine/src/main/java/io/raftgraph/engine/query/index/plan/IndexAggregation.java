package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.index.operator.RequiredProperties;
import io.raftgraph.engine.query.index.operator.RowReader;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.request.AggregateRequests;
import io.raftgraph.engine.query.request.ResultShapes;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Computes the AGGREGATES of a traversal; the counterpart of {@code Aggregation}. */
final class IndexAggregation {
  private static final int TOTAL_GROUP = 0;

  /** Adding to a group other than the total costs about as much as reading this many edges. */
  private static final int GROUP_COST = 6;

  /** The groups and the distinct neighbors of one read. */
  private final class Groups {
    private final IndexSession session;
    private final EdgeColumns edges;
    private final LongTable starts;
    private final LastEdges lastEdges;
    private final LongTable neighbors;

    // The pairs of a group and the index of a distinct edge or neighbor that were aggregated.
    private final LongTable groupEdges;
    private final LongTable groupNeighbors;

    /** The value of a key is its lowest hop count. The number of a group is its index + 1. */
    private final SliceTable keys = new SliceTable(0);

    /** By key: the index in {@link #lastEdges} at which it first occurred. */
    private final IntArrayList firstIndexes = new IntArrayList();

    private final CompactWriter key = new CompactWriter(new WireWriter());
    private final Slice keyView = new Slice();
    private @Nullable IndexHop neighborHop;

    Groups(IndexSession session, LongTable starts, LastEdges lastEdges) {
      this.session = session;
      this.edges = session.getEdges();
      this.starts = starts;
      this.lastEdges = lastEdges;
      this.neighbors = session.createTable();
      this.groupEdges = session.createTable();
      this.groupNeighbors = session.createTable();
    }

    void addEdges(@Nullable EdgeSet distinctEdges) {
      for (int index = 0; aggregatesNeighbors && index < lastEdges.size(); index++) {
        neighbors.intern(edges.getNeighbor(lastEdges.getEdge(index)));
      }
      if (neighborStep != null) {
        neighborHop =
            session.expand(
                neighborStep, neighborStep.getWindow(), neighbors, Expansion.Input.VERTICES);
      }
      for (int index = 0; index < lastEdges.size(); index++) {
        int edge = lastEdges.getEdge(index);
        int edgeNumber = distinctEdges == null ? -1 : distinctEdges.intern(edge);
        addToGroup(TOTAL_GROUP, edge, edgeNumber);
        if (hasGroups) {
          key.clear();
          writeKey(index, false, key);
          session.getBudget().addBytes(keyView.wrap(key.getLiterals()).length());
          int keyIndex = keys.putMinimum(keyView, lastEdges.getHopCount(index));
          if (keyIndex == firstIndexes.size()) {
            firstIndexes.addInt(index);
          }
          session.getBudget().addCost(GROUP_COST);
          addToGroup(keyIndex + 1, edge, edgeNumber);
        }
      }
    }

    /** {@code edgeNumber} is that of {@link EdgeSet}, or -1 if no edge repeats. */
    private void addToGroup(int group, int edge, int edgeNumber) {
      if (edgeNumber < 0 || groupEdges.add(((long) group << Integer.SIZE) | edgeNumber)) {
        session.aggregateEdge(edge, edgeAggregator, group);
      }
      int neighbor = edges.getNeighbor(edge);
      if (!aggregatesNeighbors || !groupNeighbors.add(((long) group << Integer.SIZE) | neighbor)) {
        return;
      }
      vertexAggregator.addEdge(
          group,
          vertexProperties == null
              ? RowReader.NO_PROPERTIES
              : session.getRows().getProperties(neighbor, vertexProperties));
      if (neighborHop != null) {
        int index = neighbors.indexOf(neighbor);
        for (int own = neighborHop.getFirstEdge(index);
            own < neighborHop.getEndEdge(index);
            own++) {
          session.aggregateEdge(own, neighborEdgeAggregator, group);
        }
      }
    }

    void writeGroups() {
      ElementWriter writer =
          new ElementWriter(session, TraverseResponse.GROUPS_FIELD_NUMBER, plan.selection);
      for (int index = 0; index < keys.size(); index++) {
        WireWriter element = writer.beginElement();
        writeKey(firstIndexes.getInt(index), true, session.getCompactResponse());
        if (plan.hasHopRange && !request.getGroupByHops()) {
          element.writeVarintField(Aggregates.HOPS_FIELD_NUMBER, keys.getValue(index));
        }
        writeValues(index + 1, element);
        writer.endElement();
      }
      writer.finish();
    }

    /**
     * Appends the key of an element of {@link #lastEdges}, with dense ids unless it is returned.
     */
    private void writeKey(int index, boolean isReturned, CompactWriter target) {
      WireWriter output = target.getLiterals();
      int edge = lastEdges.getEdge(index);
      if (request.getGroupByNeighbor()) {
        writeVertex(edges.getNeighbor(edge), Aggregates.VERTEX_FIELD_NUMBER, isReturned, output);
      }
      if (request.getGroupByPrevious()) {
        writeVertex(edges.getOwner(edge), Aggregates.PREVIOUS_FIELD_NUMBER, isReturned, output);
      }
      if (request.getGroupByStart()) {
        int start = starts.getVertex(lastEdges.getStartIndex(index));
        writeVertex(start, Aggregates.START_FIELD_NUMBER, isReturned, output);
      }
      if (request.getGroupByHops()) {
        output.writeVarintField(Aggregates.HOPS_FIELD_NUMBER, lastEdges.getHopCount(index));
      }
      if (edgeKey != null) {
        edges.writeProperties(edge, edgeKey, Aggregates.EDGE_PROPERTIES_FIELD_NUMBER, target);
      }
      if (vertexKey != null && session.getRows().findRow(edges.getNeighbor(edge), vertexKey)) {
        session
            .getRows()
            .writeProperties(vertexKey, Aggregates.VERTEX_PROPERTIES_FIELD_NUMBER, target);
      }
    }

    private void writeVertex(int vertex, int fieldNumber, boolean isReturned, WireWriter output) {
      if (isReturned) {
        session.getVertices().writeIdField(vertex, fieldNumber, output);
      } else {
        output.writeInt(vertex);
      }
    }
  }

  private final TraversalPlan plan;
  private final AggregateRequest request;
  private final boolean hasGroups;
  private final boolean aggregatesNeighbors;
  private final Aggregator edgeAggregator;
  private final Aggregator vertexAggregator;
  private final Aggregator neighborEdgeAggregator;
  private final @Nullable RowSelection vertexProperties;
  private final @Nullable IndexStep neighborStep;
  private final @Nullable IndexProjection edgeKey;
  private final @Nullable RowSelection vertexKey;

  IndexAggregation(TraversalPlan plan, IndexStep lastStep, IndexLayout layout) {
    this.plan = plan;
    this.request = plan.request.getAggregates();
    this.hasGroups = ResultShapes.hasGroups(request);
    this.aggregatesNeighbors =
        request.getCountVertices() || AggregateRequests.readsNeighbors(request);
    lastStep.requireProperties(
        new RequiredProperties(AggregateRequests.getEdgePropertyNames(request)));
    this.edgeAggregator = Aggregator.create(request, "edge");
    if (!hasGroups
        && !aggregatesNeighbors
        && !plan.tracksPaths
        && !plan.request.getExcludeStart()) {
      lastStep.setTotalAggregator(edgeAggregator);
    }
    this.vertexAggregator = AggregateRequests.createVertexAggregator(request);
    this.vertexProperties =
        RowSelection.forProjection(
            false, AggregateRequests.getVertexPropertyNames(request), layout);
    this.vertexKey =
        RowSelection.forProjection(false, request.getGroupByVertexPropertiesList(), layout);
    this.edgeKey =
        request.getGroupByEdgePropertiesCount() == 0
            ? null
            : new IndexProjection(request.getGroupByEdgePropertiesList(), layout.getEdgeLabels());
    AggregateRequest neighborEdges =
        AggregateRequests.convertNeighborEdges(request.getNeighborEdges());
    this.neighborEdgeAggregator = Aggregator.create(neighborEdges, "edge of a neighbor");
    this.neighborStep =
        request.hasNeighborEdges()
            ? new IndexStep(request.getNeighborEdges().getStep(), layout)
            : null;
    if (neighborStep != null) {
      neighborStep.requireProperties(
          new RequiredProperties(AggregateRequests.getEdgePropertyNames(neighborEdges)));
    }
  }

  /** {@code distinctEdges} is empty, or null if no edge repeats. */
  void writeAggregates(
      IndexSession session,
      LongTable starts,
      LastEdges lastEdges,
      @Nullable EdgeSet distinctEdges) {
    try {
      if (hasGroups || aggregatesNeighbors || distinctEdges != null) {
        Groups groups = new Groups(session, starts, lastEdges);
        groups.addEdges(distinctEdges);
        writeTotal(session.getResponse());
        groups.writeGroups();
      } else {
        for (int index = 0; index < lastEdges.size(); index++) {
          session.aggregateEdge(lastEdges.getEdge(index), edgeAggregator, TOTAL_GROUP);
        }
        writeTotal(session.getResponse());
      }
    } finally {
      // A cached plan keeps no state of a read.
      edgeAggregator.clear();
      vertexAggregator.clear();
      neighborEdgeAggregator.clear();
    }
  }

  private void writeTotal(WireWriter response) {
    int start = response.beginDelimitedField(TraverseResponse.AGGREGATES_FIELD_NUMBER);
    writeValues(TOTAL_GROUP, response);
    response.endDelimited(start);
  }

  private void writeValues(int group, WireWriter output) {
    edgeAggregator.writeResult(group, output);
    vertexAggregator.writeValues(group, Aggregates.VERTEX_SUM_FIELD_NUMBER, output);
    if (neighborStep != null) {
      int start = output.beginDelimitedField(Aggregates.NEIGHBOR_EDGES_FIELD_NUMBER);
      neighborEdgeAggregator.writeResult(group, output);
      output.endDelimited(start);
    }
    if (request.getCountVertices()) {
      output.writeVarintField(
          Aggregates.COUNT_VERTICES_FIELD_NUMBER, vertexAggregator.getCount(group));
    }
  }
}
