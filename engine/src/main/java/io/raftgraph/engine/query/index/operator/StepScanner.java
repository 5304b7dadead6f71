package io.raftgraph.engine.query.index.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.WindowSummaries;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.PropertyFilter;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.index.list.SelectedEdges;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies an {@link IndexStep} to one vertex, and appends the selected edges to the read's {@link
 * EdgeColumns}. It is the index's counterpart of {@code ExpandOperator} and {@code
 * FilteredExpansion}. Reusable.
 */
final class StepScanner {
  /** The most neighbors whose rows are prefetched together. */
  private static final int MAX_CANDIDATE_COUNT = Long.SIZE;

  private final IndexSession session;
  private final EdgeColumns edges;
  private final SelectedEdges selected;
  private final WorkBudget budget;
  private final ListMerge merge;

  /** The ids of the {@code neighbors} of the step that was last passed to {@link #prepareStep}. */
  private final LongTable allowedNeighbors = new LongTable();

  /** Runs the steps of {@code neighbor_edges} and {@code min_share}. */
  private @Nullable StepScanner nestedScanner;

  private double shareThreshold;
  private long examinedCount;

  StepScanner(IndexSession session, IndexReader reader, EdgeColumns edges, WorkBudget budget) {
    this.session = session;
    this.edges = edges;
    this.selected = edges.selected;
    this.budget = budget;
    this.merge = new ListMerge(reader);
  }

  /** Precedes the calls of {@link #selectEdges} with {@code step}. */
  void prepareStep(IndexStep step) {
    if (step.neighborIds != null) {
      allowedNeighbors.clear();
      for (Slice id : step.neighborIds) {
        allowedNeighbors.intern(session.getVertices().resolveVertex(id));
      }
    }
  }

  /**
   * Returns a status of {@link EdgeListReader}. The caller adds {@link IndexStep#getOpenCost}.
   *
   * @param minRank the lowest rank of {@link TimeOrders} that matches
   */
  byte selectEdges(
      IndexStep step, int vertex, TimeWindow window, long minRank, boolean checksExistence) {
    session.getVertices().requireCoverage(vertex);
    if (step.share != null) {
      shareThreshold = computeThreshold(step.share, vertex);
    }
    long fromMs = TimeOrders.narrowFromMs(step.fallsInTime, window.fromMs(), minRank);
    long toMs = TimeOrders.narrowToMs(step.fallsInTime, window.toMs(), minRank);
    long degree = merge.open(vertex, step.lists, fromMs, toMs);
    if (degree == 0) {
      return checksExistence && !session.getRows().findRow(vertex, null)
          ? EdgeListReader.MISSING
          : EdgeListReader.COMPLETE;
    }
    if (degree > WindowSummaries.MAX_SCANNED_EDGE_COUNT && isSummarized(step, degree)) {
      if (merge.countEdges() > WindowSummaries.MAX_SCANNED_EDGE_COUNT) {
        throw new FallbackException(FallbackReason.WINDOW_AGGREGATE);
      }
      merge.open(vertex, step.lists, fromMs, toMs);
    }
    boolean countsWindow = degree > step.maxDegree;
    if (countsWindow) {
      if (exceedsMaxDegree(step, vertex, window)) {
        return EdgeListReader.SKIPPED;
      }
      merge.open(vertex, step.lists, fromMs, toMs);
    }
    examinedCount = 0;
    // The match after the limit tells whether the result is truncated.
    int maxCount = (int) Math.min(step.limit, Integer.MAX_VALUE - 1) + 1;
    int matchCount =
        step.readsNeighbors()
            ? appendMatches(step, vertex, maxCount)
            : appendCandidates(step, vertex, maxCount);
    int droppedCount = matchCount == maxCount ? 1 : 0;
    merge.requireEdgesFrom(
        droppedCount > 0 ? selected.getTimestampMs(selected.size() - 1) : fromMs);
    selected.truncate(selected.size() - droppedCount);
    budget.addExaminedEdges(countsWindow ? 0 : examinedCount - droppedCount);
    return droppedCount > 0 ? EdgeListReader.LIMITED : EdgeListReader.COMPLETE;
  }

  /** Returns whether a shard answers long windows of the step's list without scanning them. */
  private boolean isSummarized(IndexStep step, long degree) {
    return step.windowAggregator != null
        && degree <= Math.min(step.limit, step.maxDegree)
        && session.hasWindowAggregates(step.lists[0].label().getName(), step.windowAggregator);
  }

  /** A shard has to read a window's edges to count them, so they count as examined. */
  private boolean exceedsMaxDegree(IndexStep step, int vertex, TimeWindow window) {
    if (window.equals(TimeWindow.UNBOUNDED)) {
      return true;
    }
    merge.open(vertex, step.lists, window.fromMs(), window.toMs());
    merge.requireEdgesFrom(window.fromMs());
    long count = merge.countEdges();
    budget.addExaminedEdges(Math.min(count, step.maxDegree));
    return count > step.maxDegree;
  }

  /** Appends up to {@code maxCount} matches, and returns their number. */
  private int appendMatches(IndexStep step, int vertex, int maxCount) {
    int firstEdge = selected.size();
    int endEdge = firstEdge;
    boolean hasMore = true;
    while (hasMore && endEdge - firstEdge < maxCount) {
      int missingCount = maxCount - (endEdge - firstEdge);
      int candidateCount = (int) Math.min(2L * missingCount, MAX_CANDIDATE_COUNT);
      hasMore = appendCandidates(step, vertex, candidateCount) == candidateCount;
      selected.retainEdges(endEdge, selectNeighbors(step, endEdge, missingCount));
      endEdge = selected.size();
    }
    return endEdge - firstEdge;
  }

  /** Returns a bit for each of the first {@code maxCount} matches from {@code firstEdge} on. */
  private long selectNeighbors(IndexStep step, int firstEdge, int maxCount) {
    int count = selected.size() - firstEdge;
    if (step.vertexFilter != null && step.countConditions.isEmpty()) {
      return session
          .getRows()
          .selectVertices(selected.getNeighbors(), firstEdge, count, maxCount, step.vertexFilter);
    }
    edges.prefetchNeighborRows(firstEdge);
    long matches = 0;
    for (int item = 0; item < count && Long.bitCount(matches) < maxCount; item++) {
      matches |= (acceptsNeighbor(step, edges.getNeighbor(firstEdge + item)) ? 1L : 0) << item;
    }
    return matches;
  }

  /**
   * Appends up to {@code maxCount} edges that pass the conditions on the edge itself, and returns
   * their number.
   */
  private int appendCandidates(IndexStep step, int vertex, int maxCount) {
    long maxReadCount = budget.getRemainingCost() / step.edgeCost;
    int readCount = 0;
    int firstEdge = selected.size();
    while (selected.size() - firstEdge < maxCount && readCount <= maxReadCount) {
      int runCount = selectRun(step, vertex, maxCount - (selected.size() - firstEdge));
      if (runCount == 0 && !examineNextEdge(step, vertex)) {
        break;
      }
      readCount += Math.max(1, runCount);
    }
    budget.addCost((long) readCount * step.edgeCost);
    examinedCount += readCount;
    return selected.size() - firstEdge;
  }

  /** Returns the number of edges that the index has filtered by itself. */
  private int selectRun(IndexStep step, int vertex, int maxCount) {
    if (step.runFilter == null) {
      return 0;
    }
    IndexStep.EdgeList list = step.lists[0];
    long tag = EdgeColumns.createTag(vertex, list.label(), list.direction());
    return merge.getCursor(0).selectRun(step.runFilter, maxCount, tag, selected);
  }

  /** Returns false at the end of the window. */
  private boolean examineNextEdge(IndexStep step, int vertex) {
    int listIndex = merge.nextList();
    if (listIndex == ListMerge.END) {
      return false;
    }
    IndexStep.EdgeList list = step.lists[listIndex];
    IndexedEdgeCursor cursor = merge.getCursor(listIndex);
    if (passesEdgeFilter(step.edgeFilter, cursor)
        && (!step.hasOtherEdgeConditions || passesOtherConditions(step, list, vertex, cursor))) {
      selected.addEdge(
          cursor.neighbor(),
          cursor.timestampMs(),
          cursor.getPosition(),
          EdgeColumns.createTag(vertex, list.label(), list.direction()));
    }
    return true;
  }

  private boolean passesEdgeFilter(@Nullable PropertyFilter filter, IndexedEdgeCursor cursor) {
    if (filter == null) {
      return true;
    }
    budget.addCost(1 + cursor.getSearchCost());
    return filter.matches(cursor);
  }

  private boolean passesOtherConditions(
      IndexStep step, IndexStep.EdgeList list, int vertex, IndexedEdgeCursor cursor) {
    int neighbor = cursor.neighbor();
    return !(list.excludesSelfLoops() && neighbor == vertex)
        && (step.neighborIds == null || allowedNeighbors.contains(neighbor))
        && (step.share == null || exceedsShare(step.share, cursor))
        && (step.neighborLabels.isEmpty() || hasLabel(neighbor, step.neighborLabels));
  }

  private boolean exceedsShare(IndexStep.ShareCondition share, IndexedEdgeCursor cursor) {
    budget.addCost(1 + cursor.getSearchCost());
    return share.definition().acceptsEdge(cursor, shareThreshold);
  }

  private boolean hasLabel(int vertex, Set<Slice> labels) {
    budget.addCost(WorkBudget.LOOKUP_COST);
    return labels.contains(session.getVertices().getLabel(vertex));
  }

  private boolean acceptsNeighbor(IndexStep step, int neighbor) {
    if (step.vertexFilter != null
        && !session.getRows().acceptsVertex(neighbor, step.vertexFilter)) {
      return false;
    }
    for (int index = 0; index < step.countConditions.size(); index++) {
      IndexStep.CountCondition condition = step.countConditions.get(index);
      int firstEdge = selected.size();
      runNestedStep(condition.step(), neighbor);
      int count = selected.size() - firstEdge;
      selected.truncate(firstEdge);
      if (!condition.range().contains(count)) {
        return false;
      }
    }
    return true;
  }

  private double computeThreshold(IndexStep.ShareCondition share, int vertex) {
    int firstEdge = selected.size();
    if (runNestedStep(share.totalStep(), vertex) != EdgeListReader.COMPLETE) {
      session.markTruncated();
    }
    share.total().clear();
    for (int edge = firstEdge; edge < selected.size(); edge++) {
      session.aggregateEdge(edge, share.total(), 0);
    }
    selected.truncate(firstEdge);
    return share.definition().getThreshold(share.total());
  }

  @CanIgnoreReturnValue
  private byte runNestedStep(IndexStep step, int vertex) {
    if (nestedScanner == null) {
      nestedScanner = new StepScanner(session, session.getReader(), edges, budget);
    }
    budget.addCost(step.getOpenCost());
    nestedScanner.prepareStep(step);
    return nestedScanner.selectEdges(step, vertex, step.getWindow(), TimeOrders.UNBOUNDED, false);
  }
}
