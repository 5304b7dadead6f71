package io.raftgraph.engine.query;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.AggregateRecords;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Share;
import java.util.List;
import java.util.stream.Stream;

/** Evaluates a step's {@code min_share} for one hop. */
final class ShareFilter {
  private final Share share;
  private final Slice propertyName;
  private final SliceTable vertices;
  private final PropertyReader reader = new PropertyReader();

  /** By vertex: the value that the property of an edge must exceed. */
  private final double[] thresholds;

  ShareFilter(Share share, SliceTable vertices) {
    this.share = share;
    this.propertyName = Slice.of(share.getProperty());
    this.vertices = vertices;
    this.thresholds = new double[vertices.size()];
  }

  /** Returns an output that also has the property that {@code share} compares. */
  static ExpandOutput extendOutput(ExpandOutput output, Share share) {
    List<String> names =
        output instanceof ExpandOutput.Edges edges ? edges.propertyNames() : List.of();
    return names == null
        ? output
        : new ExpandOutput.Edges(
            Stream.concat(names.stream(), Stream.of(share.getProperty())).toList());
  }

  /** Lets the shards compute the total of each vertex, and then runs {@code next}. */
  void readTotals(QueryExecution execution, Runnable next) {
    AggregateRequest sum = AggregateRequest.newBuilder().addSum(share.getProperty()).build();
    Aggregator aggregator = Aggregator.create(sum, "edge");
    Expansion.of(share.getOf(), new ExpandOutput.PartialAggregates(sum), Expansion.Input.VERTICES)
        .selectEdges(
            execution,
            vertices,
            hop -> {
              hop.reportStatuses(execution, true);
              execution.forEachIndex(
                  vertices.size(),
                  index -> setThreshold(index, hop.edgeLists().get(index), aggregator),
                  () -> {
                    hop.releaseEdges(execution.getBudget());
                    next.run();
                  });
            });
  }

  boolean acceptsEdge(int vertexIndex, EdgeListReader edge) {
    return edge.findProperty(propertyName, reader)
        && switch (reader.kind()) {
          case INTEGER_VALUE -> (double) reader.integerValue() > thresholds[vertexIndex];
          case DOUBLE_VALUE -> reader.doubleValue() > thresholds[vertexIndex];
          default -> false;
        };
  }

  private void setThreshold(int vertexIndex, Slice record, Aggregator aggregator) {
    aggregator.clear();
    aggregator.mergePartial(0, new Slice().readDelimited(AggregateRecords.getPartials(record)));
    thresholds[vertexIndex] = share.getFraction() * aggregator.getFirstSum();
  }
}
