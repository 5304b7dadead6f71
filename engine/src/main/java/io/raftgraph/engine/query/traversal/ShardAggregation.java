package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.request.AggregateRequests;
import io.raftgraph.engine.query.request.ResultShapes;
import io.raftgraph.engine.query.result.ResultSelection;
import io.raftgraph.engine.query.result.ResultWriter;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.AggregateRecords;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partial aggregates that the shards computed for a last step. Its memory depends at
 * most on the number of distinct neighbors, and not on the number of edges.
 */
final class ShardAggregation implements BooleanSupplier, Runnable {
  private final QueryExecution execution;
  private final ExpandOutput.PartialAggregates output;
  private final Records records;
  private final int recordCount;
  private final @Nullable ResultSelection selection;
  private final @Nullable SliceTable excludedVertices;

  /** The group of a neighbor is its index in {@link #neighbors} + 1. */
  private final Aggregator aggregator;

  /** Null if no neighbors are needed, or only the count that one record has. */
  private final @Nullable SliceTable neighbors;

  private final EdgeListReader neighborReader = new EdgeListReader();
  private final Slice partial = new Slice();
  private WireReader partials = new WireReader();
  private int recordIndex;

  ShardAggregation(
      QueryExecution execution,
      TraversalPlan plan,
      Hop hop,
      @Nullable SliceTable excludedVertices) {
    this.execution = execution;
    this.output = (ExpandOutput.PartialAggregates) plan.getAggregatingExpansion().getOutput();
    this.selection = plan.selection;
    this.records = hop.edgeLists();
    this.recordCount = hop.vertices().size();
    this.excludedVertices = excludedVertices;
    this.aggregator = execution.getResources().scratch.acquireAggregator();
    aggregator.configure(new WireReader(plan.getAggregatorParameters()));
    this.neighbors =
        output.isPerNeighbor() || (output.listsNeighbors() && recordCount != 1)
            ? execution.getBudget().acquireResultTable()
            : null;
  }

  static boolean supports(AggregateRequest request) {
    return !AggregateRequests.readsNeighbors(request)
        && !ResultShapes.hasKeyOtherThanNeighbor(request);
  }

  void start() {
    execution.repeat(this, this);
  }

  /** Merges the next neighbor or opens the next record. Returns false at the end. */
  @Override
  public boolean getAsBoolean() {
    if (neighbors != null && neighborReader.next()) {
      addNeighbor(neighbors, neighborReader.getNeighbor());
      return true;
    }
    if (recordIndex == recordCount) {
      return false;
    }
    Slice record = records.get(recordIndex++);
    partials = AggregateRecords.getPartials(record);
    if (neighbors != null) {
      neighborReader.open(AggregateRecords.getNeighbors(record));
    }
    if (!output.isPerNeighbor()) {
      aggregator.mergePartial(Aggregation.TOTAL_GROUP, partial.readDelimited(partials));
    }
    return true;
  }

  private void addNeighbor(SliceTable table, Slice neighbor) {
    if (!output.isPerNeighbor()) {
      table.add(neighbor);
      return;
    }
    partial.readDelimited(partials);
    if (excludedVertices == null || excludedVertices.indexOf(neighbor) < 0) {
      int group = table.intern(neighbor) + 1;
      aggregator.mergePartial(Aggregation.TOTAL_GROUP, partial);
      if (output.request().getGroupByNeighbor()) {
        long oldBytes = aggregator.getMemoryBytes();
        aggregator.mergePartial(group, partial);
        execution.getBudget().addMemory(aggregator.getMemoryBytes() - oldBytes);
      }
    }
  }

  /** Writes the response. */
  @Override
  public void run() {
    WireWriter response = execution.getResponse();
    int start = response.beginDelimitedField(TraverseResponse.AGGREGATES_FIELD_NUMBER);
    aggregator.writeResult(Aggregation.TOTAL_GROUP, response);
    if (output.request().getCountVertices()) {
      response.writeVarintField(
          Aggregates.COUNT_VERTICES_FIELD_NUMBER,
          neighbors == null ? AggregateRecords.getNeighborCount(records.get(0)) : neighbors.size());
    }
    response.endDelimited(start);
    if (neighbors != null && output.request().getGroupByNeighbor()) {
      writeGroups(neighbors);
    } else {
      execution.getResources().scratch.releaseAggregator(aggregator);
      execution.respond();
    }
  }

  private void writeGroups(SliceTable table) {
    WireWriter response = execution.getResponse();
    ResultWriter writer =
        new ResultWriter(execution, TraverseResponse.GROUPS_FIELD_NUMBER, selection);
    execution.forEachIndex(
        table.size(),
        index -> {
          writer.beginElement();
          table.get(index).writeField(response, Aggregates.VERTEX_FIELD_NUMBER);
          aggregator.writeResult(index + 1, response);
          if (output.request().getCountVertices()) {
            response.writeVarintField(Aggregates.COUNT_VERTICES_FIELD_NUMBER, 1);
          }
          writer.endElement();
        },
        writer);
  }
}
