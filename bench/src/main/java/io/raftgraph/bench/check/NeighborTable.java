package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;

/**
 * The neighbors that one hop selects, for every version of every list. Popular lists are read
 * hundreds of times per version, so each version is computed once. Immutable.
 */
final class NeighborTable {
  final VersionedEdgeLists lists;
  private final Keys keys;
  private final VertexLabel neighborLabel;
  private final int rowLength;

  /** One row per version: twice the neighbor count plus the truncation flag, then the neighbors. */
  private final int[] cells;

  NeighborTable(VersionedEdgeLists lists, Keys keys, VertexLabel neighborLabel, int limit) {
    this.lists = lists;
    this.keys = keys;
    this.neighborLabel = neighborLabel;
    rowLength = 1 + limit;
    cells = new int[Math.multiplyExact(lists.getRowCount(), rowLength)];
    ParallelRanges.runWorkers(
        lists.getVertexCount(),
        16,
        () -> {
          EdgeSelection selection = new EdgeSelection(keys, neighborLabel, limit);
          return vertex -> fillRows(vertex, selection);
        });
  }

  int getNeighborCount(int row) {
    return cells[row * rowLength] >> 1;
  }

  boolean isTruncated(int row) {
    return (cells[row * rowLength] & 1) != 0;
  }

  int getNeighbor(int row, int index) {
    return cells[row * rowLength + 1 + index];
  }

  long hashNeighbor(int neighbor) {
    return Digests.hashVertex(neighborLabel, keys.getVertexKey(neighborLabel, neighbor));
  }

  private void fillRows(int vertex, EdgeSelection selection) {
    int lastVersion = lists.getFirstVersion(vertex + 1);
    for (int version = lists.getFirstVersion(vertex); version <= lastVersion; version++) {
      lists.selectEdges(vertex, version, Long.MIN_VALUE, selection);
      int offset = VersionedEdgeLists.getRow(vertex, version) * rowLength;
      cells[offset] = 2 * selection.getCount() + (selection.isTruncated() ? 1 : 0);
      System.arraycopy(selection.neighbors, 0, cells, offset + 1, selection.getCount());
    }
  }
}
