package io.raftgraph.engine.query.index.operator;

import io.raftgraph.engine.query.request.EdgeCountRange;
import io.raftgraph.engine.query.request.MinShare;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.IntegerRange;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.graph.traversal.PropertyFilter;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.index.list.RunFilter;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.EdgeCount;
import io.raftgraph.protocol.v1.Share;
import io.raftgraph.protocol.v1.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A validated {@link Step}, compiled for one {@link IndexLayout}. {@link StepScanner} runs it.
 * Owned by one loop.
 */
public final class IndexStep {
  /**
   * One list that the step selects at each vertex.
   *
   * @param excludesSelfLoops with both directions, a self-loop is represented by its out half
   */
  record EdgeList(IndexedLabel label, EdgeDirection direction, boolean excludesSelfLoops) {}

  /** An element of {@code neighbor_edges}. */
  record CountCondition(IndexStep step, EdgeCountRange range) {}

  /** The {@code min_share}. */
  record ShareCondition(MinShare definition, IndexStep totalStep, Aggregator total) {}

  /** In the edge order of equal timestamps. */
  final EdgeList[] lists;

  final long limit;
  final long maxDegree;
  final boolean fallsInTime;
  final @Nullable PropertyFilter edgeFilter;
  final @Nullable List<Slice> neighborIds;
  final Set<Slice> neighborLabels;
  final @Nullable RowSelection vertexFilter;
  final List<CountCondition> countConditions;
  final @Nullable ShareCondition share;

  /** The cost of examining one edge. */
  final int edgeCost;

  /** Whether a condition other than {@link #edgeFilter} needs no row or list of the neighbor. */
  final boolean hasOtherEdgeConditions;

  /** Present if the step has one list, and this is its only condition on the edge itself. */
  final @Nullable RunFilter runFilter;

  /** Present if a shard could answer the step from the summaries of {@code window_aggregates}. */
  @Nullable Aggregator windowAggregator;

  private final Step step;
  private final TimeWindow window;
  private final IndexLayout layout;

  /** Throws a {@link FallbackException} unless the index stores all that the conditions read. */
  public IndexStep(Step step, IndexLayout layout) {
    this(step, Steps.getLimit(step), layout);
  }

  private IndexStep(Step step, long limit, IndexLayout layout) {
    this.step = step;
    this.layout = layout;
    this.limit = limit;
    this.window = TimeWindow.of(step);
    this.maxDegree = step.hasMaxDegree() ? step.getMaxDegree() : Long.MAX_VALUE;
    this.fallsInTime = TimeOrders.isFalling(step.getTimeOrder());
    this.edgeFilter = step.hasEdgeFilter() ? new PropertyFilter(step.getEdgeFilter()) : null;
    this.lists = selectLists(step, layout);
    this.neighborIds =
        step.hasNeighbors()
            ? step.getNeighbors().getIdsList().stream()
                .map(id -> Slice.of(id.toByteArray()))
                .toList()
            : null;
    this.neighborLabels = Set.copyOf(step.getVertexLabelsList().stream().map(Slice::of).toList());
    this.vertexFilter =
        step.hasVertexFilter() ? RowSelection.forFilter(step.getVertexFilter(), layout) : null;
    this.countConditions =
        step.getNeighborEdgesList().stream()
            .map(condition -> compileCount(condition, layout))
            .toList();
    this.share = step.hasMinShare() ? compileShare(step.getMinShare(), layout) : null;
    this.edgeCost = lists.length + (edgeFilter == null ? 0 : edgeFilter.getCost());
    this.hasOtherEdgeConditions =
        neighborIds != null
            || !neighborLabels.isEmpty()
            || share != null
            || step.getDirection() == Direction.BOTH;
    this.runFilter =
        lists.length > 1 || hasOtherEdgeConditions
            ? null
            : createRunFilter(edgeFilter, lists[0].label());
    requireProperties(RequiredProperties.of(step.getEdgeFilter()));
    if (step.hasMinShare()) {
      requireProperties(new RequiredProperties(List.of(step.getMinShare().getProperty())));
    }
  }

  public Step getStep() {
    return step;
  }

  /** Returns {@code windows}' element at {@code index}, or the step's own window if it is empty. */
  public TimeWindow selectWindow(List<TimeWindow> windows, int index) {
    return windows.isEmpty() ? window : windows.get(index);
  }

  /** Declares that the read needs only the total of {@code aggregator} over the selected edges. */
  public void setTotalAggregator(Aggregator aggregator) {
    if (lists.length == 1 && edgeFilter == null && !hasOtherEdgeConditions && !readsNeighbors()) {
      windowAggregator = aggregator;
    }
  }

  /** Returns whether the selected edges can be returned. */
  public boolean hasWholeEdges() {
    return Arrays.stream(lists).allMatch(list -> list.label().isWhole());
  }

  /** Throws a {@link FallbackException} unless the selected edges have {@code names} stored. */
  public void requireProperties(RequiredProperties names) {
    FallbackException.requireCovered(
        Arrays.stream(lists).allMatch(list -> names.areStored(list.label())));
  }

  /** Returns the projection of this step's edges for a request's {@code edge_properties}. */
  public IndexProjection createProjection(List<String> requestedNames) {
    List<String> names = Projection.selectNamedOrAll(requestedNames);
    return new IndexProjection(
        step.hasMinShare() ? MinShare.extendProjection(names, step.getMinShare()) : names,
        layout.getEdgeLabels());
  }

  public TimeWindow getWindow() {
    return window;
  }

  /** Returns the cost of finding the lists of one vertex. */
  long getOpenCost() {
    return (long) WorkBudget.LOOKUP_COST * lists.length;
  }

  boolean readsNeighbors() {
    return vertexFilter != null || !countConditions.isEmpty();
  }

  private static EdgeList[] selectLists(Step step, IndexLayout layout) {
    // A step without labels also selects those that the index does not store.
    FallbackException.requireCovered(step.getLabelsCount() > 0);
    List<Slice> names = step.getLabelsList().stream().map(Slice::of).distinct().sorted().toList();
    List<EdgeList> lists = new ArrayList<>();
    for (EdgeDirection direction : List.of(EdgeDirection.OUT, EdgeDirection.IN)) {
      boolean isIncoming = direction == EdgeDirection.IN;
      if (step.getDirection() == (isIncoming ? Direction.OUT : Direction.IN)) {
        continue;
      }
      for (Slice name : names) {
        IndexedLabel label = layout.findEdgeLabel(name);
        if (label == null || !label.hasDirection(direction)) {
          throw new FallbackException(FallbackReason.UNCOVERED);
        }
        lists.add(
            new EdgeList(label, direction, isIncoming && step.getDirection() == Direction.BOTH));
      }
    }
    return lists.toArray(EdgeList[]::new);
  }

  private static @Nullable RunFilter createRunFilter(
      @Nullable PropertyFilter filter, IndexedLabel label) {
    if (filter == null) {
      return RunFilter.ALL_EDGES;
    }
    IntegerRange range = filter.findIntegerRange();
    int index = range == null ? -1 : label.findProperty(range.property());
    return range != null && index >= 0 && label.getPropertyType(index) == PropertyType.INTEGER
        ? new RunFilter(index, range.min(), range.max())
        : null;
  }

  private static CountCondition compileCount(EdgeCount condition, IndexLayout layout) {
    EdgeCountRange range = EdgeCountRange.of(condition);
    return new CountCondition(
        new IndexStep(condition.getStep(), range.getDecidingCount(), layout), range);
  }

  private static ShareCondition compileShare(Share share, IndexLayout layout) {
    IndexStep totalStep = new IndexStep(share.getOf(), layout);
    totalStep.requireProperties(new RequiredProperties(List.of(share.getProperty())));
    Aggregator total = Aggregator.create(MinShare.createTotalRequest(share), "edge");
    totalStep.setTotalAggregator(total);
    return new ShareCondition(new MinShare(share), totalStep, total);
  }
}
