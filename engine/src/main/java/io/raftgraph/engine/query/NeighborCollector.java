package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import org.jspecify.annotations.Nullable;

/**
 * Adds the neighbors of a {@link Hop} to a table. A neighbor's value becomes the union of the
 * values of the vertices that reach it.
 */
final class NeighborCollector implements QueryExecution.SlicedWork {
  private final Hop hop;
  private final SliceTable neighbors;
  private final @Nullable SliceTable excludedVertices;
  private final EdgeListReader edge = new EdgeListReader();
  private int vertexIndex = -1;

  NeighborCollector(Hop hop, SliceTable neighbors, @Nullable SliceTable excludedVertices) {
    this.hop = hop;
    this.neighbors = neighbors;
    this.excludedVertices = excludedVertices;
  }

  @Override
  public boolean runSlice(int maxCount) {
    int remainingCount = vertexIndex < 0 ? maxCount : collectList(maxCount);
    while (remainingCount > 0) {
      if (++vertexIndex == hop.vertices().size()) {
        return false;
      }
      edge.open(hop.edgeLists().get(vertexIndex));
      remainingCount = collectList(remainingCount - 1);
    }
    return true;
  }

  /** Continues the current list, and returns what remains of {@code maxCount}. */
  private int collectList(int maxCount) {
    EdgeListReader reader = edge;
    SliceTable target = neighbors;
    SliceTable excluded = excludedVertices;
    long bits = hop.vertices().getValue(vertexIndex);
    int remainingCount = maxCount;
    for (; remainingCount > 0 && reader.next(); remainingCount--) {
      Slice neighbor = reader.getNeighbor();
      int hash = SliceTable.hashKey(neighbor);
      if (excluded == null || excluded.indexOf(neighbor, hash) < 0) {
        target.addBits(neighbor, hash, bits);
      }
    }
    return remainingCount;
  }
}
