package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.EdgePosition;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operator that applies one step to a table of vertices.
 *
 * @param limit the step's limit, or the page size
 * @param after the end of the previous page
 * @param hasLowerBounds whether the table's values are additional lower bounds of the timestamps
 */
record Expansion(
    Step step,
    long limit,
    @Nullable EdgePosition after,
    ExpandOutput output,
    boolean hasLowerBounds) {
  static final long NO_LIMIT = Long.MAX_VALUE;

  static Expansion of(Step step, ExpandOutput output, boolean hasLowerBounds) {
    long limit = step.hasLimit() ? Integer.toUnsignedLong(step.getLimit()) : NO_LIMIT;
    return new Expansion(step, limit, null, output, hasLowerBounds);
  }

  /** Expands {@code vertices}, and marks the request as truncated if the hop is. */
  void expand(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    selectEdges(
        execution,
        vertices,
        hop -> {
          if (hop.isTruncated()) {
            execution.markTruncated();
          }
          onComplete.accept(hop);
        });
  }

  /** Expands {@code vertices}, and leaves the interpretation of truncation to the caller. */
  void selectEdges(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    execution.beginStep(vertices.size());
    if (step.hasVertexFilter()) {
      new FilteredExpansion(execution, this, vertices, onComplete).start();
    } else {
      fetchEdges(execution, vertices, limit, onComplete);
    }
  }

  /** Fetches up to {@code fetchLimit} edges per vertex, regardless of the step's vertex filter. */
  void fetchEdges(
      QueryExecution execution, SliceTable vertices, long fetchLimit, Consumer<Hop> onComplete) {
    Consumer<WireWriter> operator =
        parameters -> ExpandParameters.write(step, fetchLimit, after, output, parameters);
    new Scatter(
            execution,
            vertices,
            hasLowerBounds,
            operator,
            records -> onComplete.accept(new Hop(vertices, records)))
        .start(Scatter.SHARD_OF_ITEM);
  }
}
