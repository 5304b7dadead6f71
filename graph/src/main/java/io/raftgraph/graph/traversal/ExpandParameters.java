package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@link ExpandOperator}. They are encoded once per step, and decoded in place by
 * each shard, without allocation.
 */
public final class ExpandParameters {
  private static final int FOLLOWS_OUT = 1;
  private static final int FOLLOWS_IN = 1 << 1;
  private static final int RETURNS_EDGES = 1 << 2;
  private static final int AGGREGATES_EDGES = 1 << 3;
  private static final int HAS_EDGE_FILTER = 1 << 4;
  private static final int RETURNS_TIMESTAMPS = 1 << 5;
  private static final int HAS_MAX_DEGREE = 1 << 6;
  private static final int HAS_AFTER = 1 << 7;

  /** The result needs at most neighbors and timestamps, of one list's newest edges. A hint. */
  private static final int READS_LIST_HEAD = 1 << 8;

  private static final int FALLS_IN_TIME = 1 << 9;
  private static final int CHECKS_EXISTENCE = 1 << 10;
  private static final int HAS_NEIGHBORS = 1 << 11;
  private static final int LISTS_NEIGHBORS = 1 << 12;
  private static final int AGGREGATES_PER_NEIGHBOR = 1 << 13;

  /** If {@link #hasNeighbors}: the only neighbors that match. */
  final SliceList neighbors = new SliceList();

  final SliceList labels = new SliceList();
  final SliceList neighborLabels = new SliceList();
  final PropertyFilter edgeFilter = new PropertyFilter();
  final Projection projection = new Projection();
  final Aggregator aggregator = new Aggregator();

  /** Empty if edges to all neighbors are returned. */
  final Slice onlyNeighbor = new Slice();

  boolean followsOut;
  boolean followsIn;
  boolean readsListHead;
  boolean returnsEdges;
  boolean returnsTimestamps;
  boolean aggregatesEdges;
  boolean listsNeighbors;
  boolean aggregatesPerNeighbor;
  boolean fallsInTime;
  boolean checksExistence;
  boolean hasNeighbors;
  long fromMs;
  long toMs;
  long limit;
  long maxDegree;

  /** The number of edges that a list is likely to be read for. Only performance depends on it. */
  long expectedEdgeCount;

  int edgeCost;
  @Nullable EdgePosition after;

  private final Slice neighborLabel = new Slice();
  private long selectionHash;

  ExpandParameters() {}

  /** Encodes the validated {@code step}, without a check of existence. */
  public static void write(
      Step step, long limit, @Nullable EdgePosition after, ExpandOutput result, WireWriter output) {
    write(step, limit, after, result, false, output);
  }

  /**
   * Encodes the validated {@code step}.
   *
   * @param limit replaces the step's limit
   * @param after if present, only edges after this position match
   * @param checksExistence whether a record may have the status {@link EdgeListReader#MISSING}
   */
  public static void write(
      Step step,
      long limit,
      @Nullable EdgePosition after,
      ExpandOutput result,
      boolean checksExistence,
      WireWriter output) {
    int flags =
        (step.getDirection() != Direction.IN ? FOLLOWS_OUT : 0)
            | (step.getDirection() != Direction.OUT ? FOLLOWS_IN : 0)
            | (result instanceof ExpandOutput.Edges ? RETURNS_EDGES : 0)
            | (result instanceof ExpandOutput.Timestamps ? RETURNS_TIMESTAMPS : 0)
            | (after == null && selectsListPrefix(step, result) ? READS_LIST_HEAD : 0)
            | (TimeOrders.isFalling(step.getTimeOrder()) ? FALLS_IN_TIME : 0)
            | (checksExistence ? CHECKS_EXISTENCE : 0)
            | (step.hasNeighbors() ? HAS_NEIGHBORS : 0)
            | (step.hasEdgeFilter() ? HAS_EDGE_FILTER : 0)
            | (step.hasMaxDegree() ? HAS_MAX_DEGREE : 0)
            | (after != null ? HAS_AFTER : 0);
    if (result instanceof ExpandOutput.PartialAggregates aggregates) {
      flags |=
          AGGREGATES_EDGES
              | (aggregates.listsNeighbors() ? LISTS_NEIGHBORS : 0)
              | (aggregates.isPerNeighbor() ? AGGREGATES_PER_NEIGHBOR : 0);
    }
    writeBounds(limit, TimeWindow.of(step), output).writeVarint(flags);
    SliceList.write(step.getLabelsList(), output);
    if (step.hasMaxDegree()) {
      output.writeLong(step.getMaxDegree());
    }
    if (after != null) {
      after.writeTo(output);
    }

    if (step.hasNeighbors()) {
      SliceList.writeSorted(
          step.getNeighbors().getIdsList().stream().map(id -> Slice.of(id.toByteArray())), output);
    }
    SliceList.write(step.getVertexLabelsList(), output);
    FilterCompiler.writeProgram(step.hasEdgeFilter() ? step.getEdgeFilter() : null, output);

    if (result instanceof ExpandOutput.Edges edges) {
      Projection.write(edges.propertyNames(), output);

    } else if (result instanceof ExpandOutput.PartialAggregates aggregates) {
      Aggregator.writeParameters(aggregates.request(), output);
    }
    new Slice().writeDelimited(output);
  }

  /** Returns {@code encoded} with another limit and window. */
  public static byte[] replaceBounds(byte[] encoded, long limit, TimeWindow window) {
    int offset = Varints.skip(encoded, Varints.skip(encoded, Varints.skip(encoded, 1)));
    return writeBounds(limit, window, new WireWriter())
        .writeRaw(encoded, offset, encoded.length - offset)
        .toByteArray();
  }

  /** An open end of the window takes one byte. */
  private static WireWriter writeBounds(long limit, TimeWindow window, WireWriter output) {
    return output
        .writeByte(LocalOperator.EXPAND)
        .writeVarint(limit)
        .writeVarint(window.fromMs() ^ Long.MIN_VALUE)
        .writeVarint(window.toMs() ^ Long.MAX_VALUE);
  }

  /** Returns {@code encoded}, changed so that selected edges to other neighbors are left out. */
  public static byte[] restrictToNeighbor(byte[] encoded, Slice neighbor) {
    WireWriter output = new WireWriter(encoded.length + neighbor.length());
    neighbor.writeDelimited(output.writeRaw(encoded, 0, encoded.length - 1));
    return output.toByteArray();
  }

  /** Returns whether {@link ListHeadReader} can run {@code step}. */
  public static boolean canReadListHead(Step step, long limit, ExpandOutput result) {
    return limit <= ListHeadReader.MAX_LIMIT && selectsListPrefix(step, result);
  }

  private static boolean selectsListPrefix(Step step, ExpandOutput result) {
    return (result instanceof ExpandOutput.Neighbors || result instanceof ExpandOutput.Timestamps)
        && step.getLabelsCount() == 1
        && step.getDirection() != Direction.BOTH
        && !TimeOrders.isFalling(step.getTimeOrder())
        && !step.hasNeighbors()
        && !step.hasEdgeFilter()
        && step.getVertexLabelsCount() == 0;
  }

  /** Returns the beginning of an item's window; see {@link TimeOrders} for {@code minRank}. */
  long getFromMs(long minRank) {
    return TimeOrders.narrowFromMs(fallsInTime, fromMs, minRank);
  }

  /** Returns the exclusive end of an item's window. */
  long getToMs(long minRank) {
    return TimeOrders.narrowToMs(fallsInTime, toMs, minRank);
  }

  /** Returns whether only a count of the window's edges tells if {@code max_degree} applies. */
  boolean needsWindowCount(long degree) {
    return degree > maxDegree && (fromMs != Long.MIN_VALUE || toMs != Long.MAX_VALUE);
  }

  /** Returns whether only the window selects the edges, and only their total is needed. */
  boolean aggregatesWholeWindow() {
    return aggregatesEdges
        && !listsNeighbors
        && after == null
        && edgeFilter.isEmpty()
        && !testsNeighbors(followsIn ? EdgeDirection.IN : EdgeDirection.OUT);
  }

  /** Returns whether {@link #matchesNeighbor} can be false in a list with {@code direction}. */
  boolean testsNeighbors(EdgeDirection direction) {
    return hasNeighbors || !neighborLabels.isEmpty() || excludesSelfLoops(direction);
  }

  boolean matchesNeighbor(Slice vertex, EdgeDirection direction, Slice neighbor) {
    return !(excludesSelfLoops(direction) && neighbor.equals(vertex))
        && (!hasNeighbors || neighbors.contains(neighbor))
        && (neighborLabels.isEmpty()
            || neighborLabels.contains(VertexIds.getLabel(neighbor, neighborLabel)));
  }

  /** With both directions, a self-loop is represented by its out half. */
  private boolean excludesSelfLoops(EdgeDirection direction) {
    return followsOut && direction == EdgeDirection.IN;
  }

  EdgeDirection getFirstDirection() {
    return followsOut ? EdgeDirection.OUT : EdgeDirection.IN;
  }

  /** Returns the hash of a vertex's list head. Requires {@link #readsListHead}. */
  long hashList(long vertexHash) {
    return StoreCache.hashList(vertexHash, selectionHash);
  }

  /**
   * Reads only the limit, window, directions and labels, with which the parameters begin, and
   * returns the flags.
   */
  int readListSelection(WireReader input) {
    limit = input.readVarint();
    fromMs = input.readVarint() ^ Long.MIN_VALUE;
    toMs = input.readVarint() ^ Long.MAX_VALUE;
    int flags = input.readVarint32();
    followsOut = (flags & FOLLOWS_OUT) != 0;
    followsIn = (flags & FOLLOWS_IN) != 0;
    readsListHead = (flags & READS_LIST_HEAD) != 0 && limit <= ListHeadReader.MAX_LIMIT;
    fallsInTime = (flags & FALLS_IN_TIME) != 0;
    labels.read(input);
    selectionHash =
        readsListHead ? StoreCache.hashSelection(getFirstDirection(), labels.get(0)) : 0;
    expectedEdgeCount = (flags & HAS_EDGE_FILTER) != 0 ? Math.max(limit, 2 * limit) : limit;

    return flags;
  }

  void read(WireReader input) {
    int flags = readListSelection(input);
    returnsEdges = (flags & RETURNS_EDGES) != 0;
    returnsTimestamps = (flags & RETURNS_TIMESTAMPS) != 0;
    aggregatesEdges = (flags & AGGREGATES_EDGES) != 0;

    maxDegree = (flags & HAS_MAX_DEGREE) != 0 ? input.readLong() : Long.MAX_VALUE;
    after = (flags & HAS_AFTER) != 0 ? EdgePosition.readFrom(input) : null;
    listsNeighbors = (flags & LISTS_NEIGHBORS) != 0;
    aggregatesPerNeighbor = (flags & AGGREGATES_PER_NEIGHBOR) != 0;
    checksExistence = (flags & CHECKS_EXISTENCE) != 0;
    hasNeighbors = (flags & HAS_NEIGHBORS) != 0;
    if (hasNeighbors) {
      neighbors.read(input);
    }
    neighborLabels.read(input);
    edgeFilter.readProgram(input);
    edgeCost = 1 + edgeFilter.getCost();
    if (returnsEdges) {
      projection.read(input);
    } else if (aggregatesEdges) {
      aggregator.configure(input);
    }
    onlyNeighbor.readDelimited(input);
  }
}
