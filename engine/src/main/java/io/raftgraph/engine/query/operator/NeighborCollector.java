package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.graph.store.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Adds the neighbors of a {@link Hop} to a table. A neighbor's value becomes the union of the
 * values of the vertices that reach it.
 */
public final class NeighborCollector implements QueryExecution.SlicedWork {
  private final Hop hop;
  private final SliceTable neighbors;
  private final @Nullable SliceTable excludedVertices;
  private int vertexIndex;

  /** The bytes of the current record that were read, its status included. */
  private int readBytes = 1;

  public NeighborCollector(Hop hop, SliceTable neighbors, @Nullable SliceTable excludedVertices) {
    this.hop = hop;
    this.neighbors = neighbors;
    this.excludedVertices = excludedVertices;
  }

  @Override
  public boolean runSlice(int maxCount) {
    SliceTable vertices = hop.vertices();
    long remainingBytes = (long) maxCount * SliceTable.TYPICAL_KEY_BYTES;
    while (vertexIndex < vertices.size() && remainingBytes > 0) {
      Slice record = hop.edgeLists().get(vertexIndex);
      int start = record.offset() + readBytes;
      int end =
          neighbors.addNeighbors(
              record.array(),
              start,
              (int) Math.min(record.end(), start + remainingBytes),
              vertices.getValue(vertexIndex),
              excludedVertices);
      remainingBytes -= end - start + SliceTable.TYPICAL_KEY_BYTES;
      if (end == record.end()) {
        vertexIndex++;
        readBytes = 1;
      } else {
        readBytes = end - record.offset();
      }
    }
    return vertexIndex < vertices.size();
  }
}
