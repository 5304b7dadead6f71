package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.request.MinShare;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.AggregateRecords;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.ExpandWithTotalOperator;
import io.raftgraph.protocol.v1.Share;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** Evaluates a step's {@code min_share} for the candidate edges of one round. */
final class ShareFilter {
  private final Share share;
  private final MinShare condition;
  private final Hop candidates;

  /** By vertex: the value that the property of an edge must exceed. */
  private final double[] thresholds;

  ShareFilter(Share share, Hop candidates) {
    this.share = share;
    this.condition = new MinShare(share);
    this.candidates = candidates;
    this.thresholds = new double[candidates.vertices().size()];
  }

  /** Returns an output that also has the property that {@code share} compares. */
  static ExpandOutput extendOutput(ExpandOutput output, Share share) {
    List<String> names =
        output instanceof ExpandOutput.Edges edges ? edges.propertyNames() : List.of();
    return new ExpandOutput.Edges(MinShare.extendProjection(names, share));
  }

  /** Returns an operator that also computes each vertex's total, at the instant of its edges. */
  static byte[] extendParameters(byte[] parameters, Share share) {
    WireWriter total = new WireWriter();
    ExpandParameters.write(
        share.getOf(),
        Steps.getLimit(share.getOf()),
        null,
        new ExpandOutput.PartialAggregates(MinShare.createTotalRequest(share)),
        total);
    return ExpandWithTotalOperator.encodeParameters(parameters, total.toByteArray());
  }

  /** Removes the totals from the records of the candidates, and then runs {@code next}. */
  void takeTotals(QueryExecution execution, Runnable next) {
    Aggregator aggregator = Aggregator.create(MinShare.createTotalRequest(share), "edge");
    execution.forEachIndex(
        thresholds.length,
        index -> {
          Slice record = candidates.edgeLists().get(index);
          Slice total = ExpandWithTotalOperator.getTotalRecord(record);
          if (EdgeListReader.getStatus(total) != EdgeListReader.COMPLETE) {
            execution.markTruncated();
          }
          setThreshold(index, total, aggregator);
          candidates.edgeLists().truncate(index, ExpandWithTotalOperator.getStepLength(record));
        },
        next);
  }

  boolean acceptsEdge(int vertexIndex, EdgeListReader edge) {
    return condition.acceptsEdge(edge, thresholds[vertexIndex]);
  }

  private void setThreshold(int vertexIndex, Slice record, Aggregator aggregator) {
    aggregator.clear();
    aggregator.mergePartial(0, new Slice().readDelimited(AggregateRecords.getPartials(record)));
    thresholds[vertexIndex] = condition.getThreshold(aggregator);
  }
}
