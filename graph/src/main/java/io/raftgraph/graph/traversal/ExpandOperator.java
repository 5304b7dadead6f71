package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.graph.store.WindowSummaries;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Step}, except its vertex filter, to one vertex. The item's argument is the
 * lowest rank of {@link TimeOrders} that matches. {@link EdgeListReader} reads the record.
 */
final class ExpandOperator implements LocalOperator {
  /** Bounds the output by which a run can exceed the limit of a read. */
  private static final int MAX_RUN_EDGES = 64;

  private final ExpandParameters parameters = new ExpandParameters();
  private final EdgeMerge merge = new EdgeMerge();
  private final VertexCursor vertexCursor = new VertexCursor();

  private final DistinctNeighbors distinctNeighbors = new DistinctNeighbors();
  private final Slice vertex = new Slice();
  private final RunSelector runs = new RunSelector(parameters, vertex, distinctNeighbors);

  private final WindowAggregator windows = new WindowAggregator();

  /** Whether summaries have answered the current record, or could. */
  private WindowAggregator.Status windowStatus = WindowAggregator.Status.NEEDS_SCAN;

  private long fromMs;
  private long toMs;

  /**
   * Whether the scan covers the step's whole window, to compare its edge count with {@code
   * max_degree}.
   */
  private boolean countsWindow;

  private long windowEdgeCount;
  private int statusOffset;
  private long matchCount;

  /** The degree if every edge matches, which saves reading one edge beyond the result; else -1. */
  private long knownMatchCount;

  /** The last examined edge; null unless the record is incomplete and was not suspended since. */
  private @Nullable EdgeRow lastRow;

  /** Present once the current record has been suspended. */
  private @Nullable ScanIsolation isolation;

  @Override
  public void configure(WireReader input) {
    parameters.read(input);
  }

  @Override
  public void beginRecord(GraphStore store, Slice item, long argument, WireWriter output) {
    vertex.wrap(item);
    fromMs = parameters.getFromMs(argument);
    toMs = parameters.getToMs(argument);
    countsWindow = false;
    matchCount = 0;
    statusOffset = output.size();
    output.writeByte(EdgeListReader.COMPLETE);
    selectLists(store);
    merge.open(store, vertex, fromMs, toMs, parameters.after);
    if (parameters.maxDegree != Long.MAX_VALUE && merge.getDegree() > parameters.maxDegree) {
      beginHighDegreeRecord(store, output);
    } else if (parameters.checksExistence
        && merge.getDegree() == 0
        && !vertexCursor.find(store, vertex)) {
      output.array()[statusOffset] = EdgeListReader.MISSING;
    }
    boolean matchesAll =
        parameters.edgeFilter.isEmpty()
            && !parameters.testsNeighbors(
                parameters.followsIn ? EdgeDirection.IN : EdgeDirection.OUT)
            && fromMs == Long.MIN_VALUE
            && toMs == Long.MAX_VALUE
            && parameters.after == null;
    knownMatchCount = matchesAll ? merge.getDegree() : -1;
    if (parameters.aggregatesEdges) {
      parameters.aggregator.clear();
    }
    windowStatus = WindowAggregator.Status.NEEDS_SCAN;
    if (aggregatesLongList()) {
      ListCursor list = merge.getList(0);
      windowStatus =
          windows.aggregateWindow(
              store,
              vertex,
              list.direction(),
              list.label(),
              new TimeWindow(fromMs, toMs),
              parameters.aggregator);
    }
  }

  /** Returns whether the record is the aggregate of every edge in a window of one long list. */
  private boolean aggregatesLongList() {
    return parameters.aggregatesWholeWindow()
        && merge.getListCount() == 1
        && merge.getDegree() > WindowSummaries.MAX_SCANNED_EDGE_COUNT
        && merge.getDegree() <= Math.min(parameters.limit, parameters.maxDegree);
  }

  @Override
  public boolean needsSummaries() {
    return windowStatus == WindowAggregator.Status.NEEDS_SUMMARIES;
  }

  @Override
  public void extendSummaries(GraphStore store) {
    if (needsSummaries()) {
      ListCursor list = merge.getList(0);
      store.getWindowSummaries().extendSummaries(vertex, list.direction(), list.label());
    }
  }

  private void beginHighDegreeRecord(GraphStore store, WireWriter output) {
    countsWindow = parameters.needsWindowCount(merge.getDegree());
    windowEdgeCount = 0;
    if (!countsWindow) {
      output.array()[statusOffset] = EdgeListReader.SKIPPED;
      merge.clearLists();
    }
    merge.open(store, vertex, parameters.fromMs, parameters.toMs, null);
  }

  @Override
  public int getBeginCost() {
    return windowStatus == WindowAggregator.Status.AGGREGATED
        ? WindowAggregator.COST
        : Math.max(0, merge.getListCount() - 1);
  }

  @Override
  public int examineEdge(WireWriter output) {
    if (windowStatus == WindowAggregator.Status.AGGREGATED) {
      return finishRecord(output);
    }
    if ((isolation == null && matchCount == Math.min(knownMatchCount, parameters.limit))
        || (matchCount > parameters.limit && !countsWindow)) {
      if (Math.max(knownMatchCount, matchCount) > parameters.limit) {
        output.array()[statusOffset] = EdgeListReader.LIMITED;
      }
      return finishRecord(output);
    }
    EdgeRow row = isolation == null ? merge.next() : isolation.next();
    if (row == null) {
      return finishRecord(output);
    }
    lastRow = row;
    int cost = parameters.edgeCost + row.getSearchCost();
    if (countsWindow && ++windowEdgeCount > parameters.maxDegree) {
      output.truncate(statusOffset);
      parameters.aggregator.clear();
      distinctNeighbors.clear();
      return finishRecord(output.writeByte(EdgeListReader.SKIPPED));
    }
    if (!matches(row)) {
      return cost;
    }
    if (matchCount++ >= parameters.limit) {
      output.array()[statusOffset] = EdgeListReader.LIMITED;
      return countsWindow ? cost : finishRecord(output);
    }
    selectEdge(row, output);
    return cost;
  }

  @Override
  public int examineRun(long maxCount, WireWriter output) {
    int count = (int) Math.min(maxCount, MAX_RUN_EDGES);
    int limit = (int) Math.min(count, parameters.limit - matchCount);
    count = knownMatchCount < 0 ? count : limit;
    if (countsWindow || count <= 0 || isolation != null || !(lastRow instanceof ListCursor list)) {
      return 0;
    }
    matchCount += runs.selectEdges(list, merge.getNextTimestampMs(), count, limit, output);
    // As in examineEdge, the match that ends the record is not counted.
    return runs.examinedCount - (matchCount > parameters.limit ? 1 : 0);
  }

  ExpandParameters getParameters() {
    return parameters;
  }

  @Override
  public void suspend(GraphStore store) {
    if (lastRow == null) {
      return;
    }
    if (isolation == null) {
      isolation =
          new ScanIsolation(
              store, vertex, merge, countsWindow ? parameters.fromMs : fromMs, lastRow);
    } else {
      isolation.suspendAfter(lastRow);
    }
    lastRow = null;
  }

  @Override
  public void resume() {
    if (isolation != null) {
      isolation.resume();
    }
  }

  @Override
  public long getMemoryBytes() {
    return (isolation == null ? 0 : isolation.getMemoryBytes())
        + distinctNeighbors.getMemoryBytes()
        + parameters.aggregator.getMemoryBytes();
  }

  @Override
  public void closeRecord() {
    lastRow = null;
    if (distinctNeighbors.size() > 0) {
      distinctNeighbors.clear();
      parameters.aggregator.clear();
    }
    if (isolation != null) {
      isolation.close();
      isolation = null;
    }
  }

  private void selectLists(GraphStore store) {
    merge.clearLists();
    SliceList labels = parameters.labels;
    for (int index = 0; index < labels.size(); index++) {
      selectList(EdgeDirection.OUT, labels.get(index));
      selectList(EdgeDirection.IN, labels.get(index));
    }
    if (labels.isEmpty()) {
      vertexCursor.find(store, vertex);
      vertexCursor.edgeLists().forEach(list -> selectList(list.direction(), list.label()));
    }
  }

  private void selectList(EdgeDirection direction, Slice label) {
    if (direction == EdgeDirection.OUT ? parameters.followsOut : parameters.followsIn) {
      merge.addList(direction, label, parameters.expectedEdgeCount);
    }
  }

  private boolean matches(EdgeRow row) {
    return (!countsWindow || isWithinBounds(row))
        && (!parameters.testsNeighbors(row.direction())
            || parameters.matchesNeighbor(vertex, row.direction(), row.neighbor()))
        && parameters.edgeFilter.matches(row);
  }

  private boolean isWithinBounds(EdgeRow row) {
    return row.timestampMs() >= fromMs
        && row.timestampMs() < toMs
        && (parameters.after == null || row.getPosition().compareTo(parameters.after) > 0);
  }

  private void selectEdge(EdgeRow row, WireWriter output) {
    if (parameters.aggregatesEdges) {
      int neighborIndex =
          parameters.listsNeighbors ? distinctNeighbors.intern(row.neighbor(), output) : 0;
      parameters.aggregator.addPartialEdge(
          parameters.aggregatesPerNeighbor ? neighborIndex : 0, row);
    } else if (parameters.onlyNeighbor.isEmpty()
        || parameters.onlyNeighbor.equals(row.neighbor())) {
      if (parameters.returnsEdges) {
        EdgeListReader.writeEdge(row, parameters.projection, output);
      } else {
        EdgeListReader.writeNeighbor(row, parameters.returnsTimestamps, output);
      }
    }
  }

  private int finishRecord(WireWriter output) {
    if (parameters.aggregatesEdges) {
      int neighborCount = distinctNeighbors.size();
      AggregateRecords.writePartials(
          parameters.aggregator,
          parameters.aggregatesPerNeighbor ? neighborCount : 1,
          neighborCount,
          statusOffset,
          output);
    }
    closeRecord();
    return 0;
  }
}
