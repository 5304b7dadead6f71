package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireReader;

/** A last step whose shards return partial aggregates, which the coordinator merges. Immutable. */
final class ShardAggregation {
  private final AggregateRequest request;
  private final Expansion expansion;
  private final byte[] parameters;

  ShardAggregation(Step step, AggregateRequest request) {
    this.request = request;
    this.expansion = Expansion.of(step, new ExpandOutput.PartialAggregates(request), false);
    this.parameters = Aggregation.encodeParameters(request);
  }

  void respondWithAggregates(QueryExecution execution, SliceTable vertices) {
    expansion.expand(execution, vertices, hop -> mergePartials(execution, hop));
  }

  private void mergePartials(QueryExecution execution, Hop hop) {
    ScratchBuffers scratch = execution.getResources().scratch;
    Aggregator aggregator = scratch.acquireAggregator();
    aggregator.configure(new WireReader(parameters));
    execution.forEachIndex(
        hop.vertices().size(),
        index ->
            aggregator.mergePartial(EdgeListReader.getPartialAggregate(hop.edgeLists().get(index))),
        () -> {
          Aggregation.writeTotal(aggregator, request, 0, execution.getResponse());
          scratch.releaseAggregator(aggregator);
          execution.respond();
        });
  }
}
