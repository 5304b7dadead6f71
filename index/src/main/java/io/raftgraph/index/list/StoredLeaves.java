package io.raftgraph.index.list;

import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.IntUnaryOperator;
import org.agrona.UnsafeApi;

/** Copies whole leaves and replaces their neighbors, without decoding their edges. Reusable. */
public final class StoredLeaves {
  private final ListCursor cursor = new ListCursor();
  private int nextRank;

  /** Opens {@code list} for {@link #writeNextLeaf}. */
  public void openList(long list, int columnCount) {
    cursor.open(list, columnCount);
    nextRank = 0;
  }

  public boolean hasNextLeaf() {
    return nextRank < cursor.getDegree();
  }

  /** Appends the next leaf of the open list, with each neighbor replaced by {@code mapping}. */
  public void writeNextLeaf(IntUnaryOperator mapping, WireWriter output) {
    cursor.moveTo(nextRank);
    nextRank += cursor.getLeafEdgeCount();
    writeLeaf(mapping, output);
  }

  /**
   * Replaces each neighbor of the leaf at {@code address}, which no reader can reach, by {@code
   * mapping}. Returns the number of its edges.
   */
  public int replaceNeighbors(long address, int columnCount, IntUnaryOperator mapping) {
    cursor.wrapLeaf(address, columnCount);
    int edgeCount = cursor.getLeafEdgeCount();
    int rowBytes = cursor.getRowBytes();
    long row = cursor.getRowAddress(0);
    for (int index = 0; index < edgeCount; index++, row += rowBytes) {
      UnsafeApi.putInt(row, mapping.applyAsInt(UnsafeApi.getInt(row)));
    }
    return edgeCount;
  }

  /** Returns the newest timestamp of the leaf of the last {@link #replaceNeighbors}. */
  public long getNewestTimestampMs() {
    cursor.moveToRow(0);
    return cursor.getTimestampMs();
  }

  private void writeLeaf(IntUnaryOperator mapping, WireWriter output) {
    long leaf = cursor.getLeafAddress();
    int edgeCount = cursor.getLeafEdgeCount();
    int start = output.size();
    NativeBytes.appendRange(leaf, (int) (cursor.getSuffixAddress(edgeCount) - leaf), output);
    for (int index = 0; index < edgeCount; index++) {
      long row = cursor.getRowAddress(index);
      output.setInt(start + (int) (row - leaf), mapping.applyAsInt(UnsafeApi.getInt(row)));
    }
  }
}
