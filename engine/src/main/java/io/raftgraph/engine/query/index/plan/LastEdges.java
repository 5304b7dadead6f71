package io.raftgraph.engine.query.index.plan;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.LongTable;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a traversal's last step, from which all results except paths are computed. An edge
 * occurs once for each start vertex and length of the paths that it ends.
 */
final class LastEdges {
  private static final int HOP_COUNT_BITS = 8;

  /** Null if the edges are those from {@link #firstEdge} on, each once. */
  private final @Nullable LongArrayList entries;

  private final int firstEdge;
  private final int rangeSize;
  private final int rangeHopCount;

  /** Creates an empty list. */
  LastEdges() {
    this.entries = new LongArrayList();
    this.firstEdge = 0;
    this.rangeSize = 0;
    this.rangeHopCount = 0;
  }

  /** Views all edges of {@code hop}. */
  LastEdges(IndexHop hop, int hopCount) {
    this.entries = null;
    this.firstEdge = hop.getFirstEdge();
    this.rangeSize = hop.getEndEdge() - firstEdge;
    this.rangeHopCount = hopCount;
  }

  /** Combines an edge or a vertex with the start vertex and the length of a path. */
  static long packEntry(int element, int startIndex, int hopCount) {
    return ((long) element << Integer.SIZE) | ((long) startIndex << HOP_COUNT_BITS) | hopCount;
  }

  static int unpackElement(long entry) {
    return (int) (entry >> Integer.SIZE);
  }

  static int unpackStartIndex(long entry) {
    return (int) entry >>> HOP_COUNT_BITS;
  }

  static int unpackHopCount(long entry) {
    return (int) entry & ((1 << HOP_COUNT_BITS) - 1);
  }

  void addEdge(int edge, int startIndex, int hopCount) {
    requireNonNull(entries).addLong(packEntry(edge, startIndex, hopCount));
  }

  /** Returns the edges whose neighbor is not one of {@code vertices}. */
  LastEdges excludeNeighbors(LongTable vertices, EdgeColumns edges) {
    LastEdges remaining = new LastEdges();
    for (int index = 0; index < size(); index++) {
      if (!vertices.contains(edges.getNeighbor(getEdge(index)))) {
        remaining.addEdge(getEdge(index), getStartIndex(index), getHopCount(index));
      }
    }
    return remaining;
  }

  int size() {
    return entries == null ? rangeSize : entries.size();
  }

  int getEdge(int index) {
    return entries == null ? firstEdge + index : unpackElement(entries.getLong(index));
  }

  int getStartIndex(int index) {
    return entries == null ? 0 : unpackStartIndex(entries.getLong(index));
  }

  int getHopCount(int index) {
    return entries == null ? rangeHopCount : unpackHopCount(entries.getLong(index));
  }
}
