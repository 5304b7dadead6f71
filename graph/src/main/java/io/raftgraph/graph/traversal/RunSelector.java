package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgeRun;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Filters the {@link EdgeRun} after an edge on its stored bytes, and selects the matches with one
 * tight loop for each kind of output. Reusable.
 */
final class RunSelector {
  /** The number of edges that the last {@link #selectEdges} read. */
  int examinedCount;

  private final EdgeRun run = new EdgeRun();
  private final ExpandParameters parameters;
  private final DistinctNeighbors distinctNeighbors;
  private final Slice vertex;
  private int maxExaminedCount;
  private EdgeDirection direction = EdgeDirection.OUT;
  private boolean testsNeighbors;
  private boolean hasConditions;

  /** {@code vertex} always views the vertex that is being expanded. */
  RunSelector(ExpandParameters parameters, Slice vertex, DistinctNeighbors distinctNeighbors) {
    this.parameters = parameters;
    this.vertex = vertex;
    this.distinctNeighbors = distinctNeighbors;
  }

  /**
   * Moves {@code list} over up to {@code maxCount} edges that are newer than {@code excludedMs},
   * and selects up to {@code limit} matches. Returns the number of matches, which is {@code limit}
   * + 1 if the last examined edge is one that the limit drops.
   */
  int selectEdges(ListCursor list, long excludedMs, int maxCount, int limit, WireWriter output) {
    examinedCount = 0;
    maxExaminedCount = maxCount;
    direction = list.direction();
    testsNeighbors = parameters.testsNeighbors(direction);
    hasConditions = testsNeighbors || !parameters.edgeFilter.isEmpty();
    list.getCursor().beginRun(run, excludedMs);
    int matchCount;
    if (parameters.aggregatesEdges) {
      matchCount = aggregateEdges(limit, output);
    } else if (parameters.returnsEdges) {
      matchCount = writeEdges(list.label(), limit, output);
    } else {
      matchCount = writeNeighbors(limit, output);
    }
    if (matchCount == limit && findMatch()) {
      matchCount++;
    }
    list.getCursor().endRun(run);
    return matchCount;
  }

  private boolean findMatch() {
    while (examinedCount < maxExaminedCount && run.next()) {
      examinedCount++;
      if (!hasConditions || testConditions()) {
        return true;
      }
    }
    return false;
  }

  private boolean testConditions() {
    return parameters.edgeFilter.matches(run)
        && (!testsNeighbors || parameters.matchesNeighbor(vertex, direction, run.getNeighbor()));
  }

  private int aggregateEdges(int limit, WireWriter output) {
    int count = 0;
    if (!hasConditions && !parameters.listsNeighbors) {
      count = parameters.aggregator.addIntegerRun(run, Math.min(limit, maxExaminedCount));
      examinedCount = count;
    }
    for (; count < limit && findMatch(); count++) {
      int neighborIndex =
          parameters.listsNeighbors ? distinctNeighbors.intern(run.getNeighbor(), output) : 0;
      parameters.aggregator.addPartialEdge(
          parameters.aggregatesPerNeighbor ? neighborIndex : 0, run);
    }
    return count;
  }

  /** Writes what {@link EdgeListReader#writeNeighbor} does. */
  private int writeNeighbors(int limit, WireWriter output) {
    int detailsBytes = parameters.returnsTimestamps ? Long.BYTES : 0;
    int offset = output.reserve((limit + 1) * EdgeRun.MAX_FIELD_BYTES);
    byte[] target = output.array();
    int count = 0;
    for (; count < limit && findMatch(); count++) {
      int end = run.writeNeighbor(target, offset);
      if (isReturned(target, offset, end)) {
        target[end] = (byte) detailsBytes;
        offset = detailsBytes == 0 ? end + 1 : run.writeTimestamp(target, end + 1);
      }
    }
    output.truncate(offset);
    return count;
  }

  /** Writes what {@link EdgeListReader#writeEdge} does. */
  private int writeEdges(Slice label, int limit, WireWriter output) {
    int count = 0;
    for (; count < limit && findMatch(); count++) {
      int start = output.reserve(2 * EdgeRun.MAX_FIELD_BYTES);
      byte[] target = output.array();
      int detailsOffset = run.writeNeighbor(target, start) + 1;
      if (!isReturned(target, start, detailsOffset - 1)) {
        output.truncate(start);
        continue;
      }
      int offset = run.writeTimestamp(target, detailsOffset);
      target[offset] = (byte) (direction == EdgeDirection.IN ? 1 : 0);
      output.truncate(run.writeVersion(target, offset + 1));
      label.writeDelimited(output);
      offset = output.reserve(EdgeRun.MAX_FIELD_BYTES);
      output.truncate(run.writeKey(output.array(), offset));
      if (!parameters.projection.selectsNone()) {
        run.writeProperties(parameters.projection.getNameFilter(), output);
      }
      output.endDelimited(detailsOffset);
    }
    return count;
  }

  /** The range holds a neighbor's id after its one-byte length. */
  private boolean isReturned(byte[] array, int start, int end) {
    Slice only = parameters.onlyNeighbor;
    return only.isEmpty()
        || Arrays.equals(array, start + 1, end, only.array(), only.offset(), only.end());
  }
}
