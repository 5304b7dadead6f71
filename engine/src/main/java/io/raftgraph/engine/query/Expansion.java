package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgePosition;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator that applies one step to a table of vertices. Immutable. */
final class Expansion {
  static final long NO_LIMIT = Long.MAX_VALUE;

  /** The cost estimate of a hop assumes at most this many edges per vertex. */
  private static final int MAX_EXPECTED_DEGREE = 64;

  /**
   * A class instead of a capturing lambda, whose allocation is a native call with the node's JVM
   * options.
   */
  private record HopBuilder(
      @Nullable QueryExecution executionToMark, SliceTable vertices, Consumer<Hop> onComplete)
      implements Consumer<Records> {
    @Override
    public void accept(Records records) {
      Hop hop = new Hop(vertices, records);
      if (executionToMark != null && hop.isTruncated()) {
        executionToMark.markTruncated();
      }
      onComplete.accept(hop);
    }
  }

  private final Step step;
  private final long limit;
  private final @Nullable EdgePosition after;
  private final ExpandOutput output;
  private final boolean hasLowerBounds;
  private final byte[] parameters;

  /**
   * Encodes the operator.
   *
   * @param limit the step's limit, or the page size
   * @param after the end of the previous page
   * @param hasLowerBounds whether the table's values are lowest ranks of {@link TimeOrders}
   */
  Expansion(
      Step step,
      long limit,
      @Nullable EdgePosition after,
      ExpandOutput output,
      boolean hasLowerBounds) {
    this.step = step;
    this.limit = limit;
    this.after = after;
    this.output = output;
    this.hasLowerBounds = hasLowerBounds;
    WireWriter encoded = new WireWriter();
    ExpandParameters.write(step, limit, after, output, encoded);
    this.parameters = encoded.toByteArray();
  }

  private Expansion(Expansion original, byte[] parameters) {
    this.step = original.step;
    this.limit = original.limit;
    this.after = original.after;
    this.output = original.output;
    this.hasLowerBounds = original.hasLowerBounds;
    this.parameters = parameters;
  }

  static Expansion of(Step step, ExpandOutput output, boolean hasLowerBounds) {
    long limit = step.hasLimit() ? Integer.toUnsignedLong(step.getLimit()) : NO_LIMIT;
    return new Expansion(step, limit, null, output, hasLowerBounds);
  }

  /**
   * Returns an expansion that leaves out the selected edges to other neighbors. The step must have
   * no vertex filter.
   */
  Expansion restrictToNeighbor(Slice neighbor) {
    return new Expansion(this, ExpandParameters.restrictToNeighbor(parameters, neighbor));
  }

  Step getStep() {
    return step;
  }

  ExpandOutput getOutput() {
    return output;
  }

  long getLimit() {
    return limit;
  }

  /** Expands {@code vertices}, and marks the request as truncated if the hop is. */
  void expand(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    runStep(execution, new HopBuilder(execution, vertices, onComplete));
  }

  /** Expands {@code vertices}, and leaves the interpretation of truncation to the caller. */
  void selectEdges(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    runStep(execution, new HopBuilder(null, vertices, onComplete));
  }

  /** Fetches up to {@code fetchLimit} edges per vertex, regardless of the step's vertex filter. */
  void fetchEdges(
      QueryExecution execution, SliceTable vertices, long fetchLimit, Consumer<Hop> onComplete) {
    new Expansion(step, fetchLimit, after, output, hasLowerBounds)
        .startScatter(execution, new HopBuilder(null, vertices, onComplete));
  }

  private void runStep(QueryExecution execution, HopBuilder builder) {
    execution.beginStep(builder.vertices.size());
    if (step.hasVertexFilter()) {
      startFilteredExpansion(execution, builder);
    } else {
      startScatter(execution, builder);
    }
  }

  private void startFilteredExpansion(QueryExecution execution, HopBuilder builder) {
    new FilteredExpansion(execution, this, builder.vertices, hop -> builder.accept(hop.edgeLists()))
        .start();
  }

  private void startScatter(QueryExecution execution, HopBuilder builder) {
    long expectedEdgeCount = Math.min(limit, MAX_EXPECTED_DEGREE);
    if (execution
        .getBudget()
        .needsPermit(builder.vertices.size() * (LocalRead.ITEM_COST + expectedEdgeCount))) {
      execution.runAsLargeRead(() -> startScatter(execution, builder));
      return;
    }
    new Scatter(execution, builder.vertices, hasLowerBounds, parameters, builder)
        .start(Scatter.SHARD_OF_ITEM);
  }
}
