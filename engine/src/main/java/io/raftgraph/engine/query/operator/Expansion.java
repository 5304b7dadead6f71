package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgePosition;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator that applies one step to a table of vertices. Immutable. */
public final class Expansion {

  /** The cost estimate of a hop assumes at most this many edges per vertex. */
  private static final int MAX_EXPECTED_DEGREE = 64;

  /** What the expanded vertices are. */
  public enum Input {
    /** Start vertices; those that do not exist are added to {@code missing_start}. */
    START,
    /** Vertices whose values have no meaning for the step. */
    VERTICES,
    /** Vertices whose values are lowest ranks of {@link TimeOrders}. */
    RANKED_VERTICES
  }

  /**
   * A class instead of a capturing lambda, whose allocation is a native call with the node's JVM
   * options.
   */
  private record HopBuilder(SliceTable vertices, Consumer<Hop> onComplete)
      implements Consumer<Records> {
    @Override
    public void accept(Records records) {
      onComplete.accept(new Hop(vertices, records, null));
    }
  }

  /** Adds the statuses of a hop to the response. */
  private record HopReporter(QueryExecution execution, Consumer<Hop> onComplete)
      implements Consumer<Hop> {
    @Override
    public void accept(Hop hop) {
      hop.reportStatuses(execution, true);
      onComplete.accept(hop);
    }
  }

  private final Step step;
  private final long limit;
  private final @Nullable EdgePosition after;
  private final ExpandOutput output;
  private final Input input;

  /**
   * The limit of the shards, which exceeds {@link #limit} if the coordinator filters their edges.
   */
  private final long fetchLimit;

  /** Replaces the window of {@link #step}. */
  private final TimeWindow window;

  private final byte[] parameters;
  private final int conditionHash;

  /** Evaluates the step's {@code vertex_filter}. */
  private final @Nullable VertexLookup neighborLookup;

  /**
   * Encodes the operator.
   *
   * @param limit the step's limit, or the page size
   * @param after the end of the previous page
   * @param neighborProperties what the lookup of a {@code vertex_filter} also reads; null for all
   */
  public Expansion(
      Step step,
      long limit,
      @Nullable EdgePosition after,
      ExpandOutput output,
      Input input,
      @Nullable List<String> neighborProperties) {
    this.step = step;
    this.limit = limit;
    this.after = after;
    this.output =
        step.hasMinShare() ? ShareFilter.extendOutput(output, step.getMinShare()) : output;
    this.input = input;
    this.fetchLimit =
        FilteredExpansion.isNeeded(step) ? FilteredExpansion.getFirstFetchLimit(limit) : limit;
    this.window = TimeWindow.of(step);
    this.parameters = encodeParameters(fetchLimit);
    this.conditionHash =
        FilteredExpansion.isNeeded(step) ? FilteredExpansion.hashConditions(step) : 0;
    this.neighborLookup =
        step.hasVertexFilter()
            ? new VertexLookup(step.getVertexFilter(), neighborProperties)
            : null;
  }

  private Expansion(Expansion original, long fetchLimit, TimeWindow window, byte[] parameters) {
    this.step = original.step;
    this.limit = original.limit;
    this.after = original.after;
    this.output = original.output;
    this.input = original.input;
    this.fetchLimit = fetchLimit;
    this.window = window;
    this.parameters = parameters;
    this.conditionHash = original.conditionHash;
    this.neighborLookup = original.neighborLookup;
  }

  public static Expansion of(Step step, ExpandOutput output, Input input) {
    return new Expansion(step, Steps.getLimit(step), null, output, input, List.of());
  }

  /** Returns an expansion that may leave out the selected edges to other neighbors. */
  public Expansion restrictToNeighbor(Slice neighbor) {
    return FilteredExpansion.isNeeded(step)
        ? this
        : new Expansion(
            this, fetchLimit, window, ExpandParameters.restrictToNeighbor(parameters, neighbor));
  }

  Expansion withFetchLimit(long newFetchLimit) {
    return withBounds(newFetchLimit, window);
  }

  public Expansion withWindow(TimeWindow newWindow) {
    return withBounds(fetchLimit, newWindow);
  }

  private Expansion withBounds(long newFetchLimit, TimeWindow newWindow) {
    return newFetchLimit == fetchLimit && newWindow.equals(window)
        ? this
        : new Expansion(
            this,
            newFetchLimit,
            newWindow,
            ExpandParameters.replaceBounds(parameters, newFetchLimit, newWindow));
  }

  long getFetchLimit() {
    return fetchLimit;
  }

  /** Returns a hash of the conditions that the coordinator evaluates, and of the edges' labels. */
  int getConditionHash() {
    return conditionHash;
  }

  Step getStep() {
    return step;
  }

  public ExpandOutput getOutput() {
    return output;
  }

  public long getLimit() {
    return limit;
  }

  @Nullable VertexLookup getNeighborLookup() {
    return neighborLookup;
  }

  /** Expands {@code vertices} as the next step of the request, and reports truncation. */
  public void expand(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    execution.beginStep(vertices.size());
    selectEdges(execution, vertices, new HopReporter(execution, onComplete));
  }

  /** Expands {@code vertices}, and leaves the statuses of the hop to the caller. */
  public void selectEdges(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    if (FilteredExpansion.isNeeded(step)) {
      new FilteredExpansion(execution, this, vertices, onComplete).start();
    } else {
      fetchEdges(execution, vertices, onComplete);
    }
  }

  /**
   * Expands {@code vertices} with only the conditions that the shards evaluate. With a {@code
   * min_share}, the records are those of {@link ShareFilter#extendParameters}.
   */
  void fetchEdges(QueryExecution execution, SliceTable vertices, Consumer<Hop> onComplete) {
    long vertexCost = LocalRead.ITEM_COST + Math.min(fetchLimit, MAX_EXPECTED_DEGREE);
    if (vertices.size() == 0) {
      onComplete.accept(new Hop(vertices, new Records(0), null));
    } else if (execution.getBudget().needsPermit(vertices.size() * vertexCost)) {
      execution.runAsLargeRead(() -> fetchEdges(execution, vertices, onComplete));
    } else {
      new Scatter(
              execution,
              vertices,
              input == Input.RANKED_VERTICES,
              step.hasMinShare()
                  ? ShareFilter.extendParameters(parameters, step.getMinShare())
                  : parameters,
              new HopBuilder(vertices, onComplete))
          .start(Scatter.SHARD_OF_ITEM);
    }
  }

  private byte[] encodeParameters(long shardLimit) {
    WireWriter encoded = new WireWriter();
    ExpandParameters.write(step, shardLimit, after, output, input == Input.START, encoded);
    return encoded.toByteArray();
  }
}
