package io.raftgraph.engine.query.traversal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.request.AggregateRequests;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.AggregateRecords;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code aggregates.neighbor_edges}. The shards return one partial aggregate per neighbor,
 * which is merged into each group that has the neighbor.
 */
final class NeighborEdgeAggregation {
  private final QueryExecution execution;
  private final Expansion expansion;
  private final Aggregator aggregator;
  private final Slice partial = new Slice();
  private @Nullable Records records;

  NeighborEdgeAggregation(QueryExecution execution, AggregateRequest.NeighborEdges request) {
    AggregateRequest aggregates = AggregateRequests.convertNeighborEdges(request);
    this.execution = execution;
    this.expansion =
        Expansion.of(
            request.getStep(),
            new ExpandOutput.PartialAggregates(aggregates),
            Expansion.Input.VERTICES);
    this.aggregator = Aggregator.create(aggregates, "edge of a neighbor");
  }

  /** Reads the partial aggregates of {@code neighbors}, and then runs {@code next}. */
  void readPartials(SliceTable neighbors, Runnable next) {
    expansion.expand(
        execution,
        neighbors,
        hop -> {
          records = hop.edgeLists();
          next.run();
        });
  }

  /** Adds the edges of a neighbor to {@code group}. Requires {@link #readPartials}. */
  void addNeighbor(int group, int neighborIndex) {
    long oldBytes = aggregator.getMemoryBytes();
    Slice record = requireNonNull(records).get(neighborIndex);
    aggregator.mergePartial(group, partial.readDelimited(AggregateRecords.getPartials(record)));
    execution.getBudget().addMemory(aggregator.getMemoryBytes() - oldBytes);
  }

  /** Appends {@code group} as a field of an {@link Aggregates} message. */
  void writeField(int group, WireWriter output) {
    int start = output.beginDelimitedField(Aggregates.NEIGHBOR_EDGES_FIELD_NUMBER);
    aggregator.writeResult(group, output);
    output.endDelimited(start);
  }
}
