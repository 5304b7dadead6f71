package io.raftgraph.engine.query.scatter;

import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.graph.store.Slice;

/** The result record of each item of a {@link Scatter}, viewed in place in the shards' replies. */
public final class Records {
  private final byte[][] arrays;

  /** The offset and the length of each record. */
  private final int[] ranges;

  private final Slice view = new Slice();
  private long byteCount;
  private int recordCount;
  private boolean isReleased;

  public Records(int itemCount) {
    this.arrays = new byte[itemCount][];
    this.ranges = new int[2 * itemCount];
  }

  /** Sets a record, and charges its size to {@code budget} until {@link #release}. */
  public void set(int itemIndex, byte[] array, int offset, int length, QueryBudget budget) {
    recordCount++;
    arrays[itemIndex] = array;
    ranges[2 * itemIndex] = offset;
    ranges[2 * itemIndex + 1] = length;
    byteCount += length;
    budget.addMemory(length);
  }

  /** Returns a view of a record that is valid until the next call of this method. */
  public Slice get(int itemIndex) {
    return view.wrap(arrays[itemIndex], ranges[2 * itemIndex], ranges[2 * itemIndex + 1]);
  }

  /** Shortens a record. Its original size stays charged. */
  public void truncate(int itemIndex, int length) {
    ranges[2 * itemIndex + 1] = length;
  }

  boolean contains(int itemIndex) {
    return arrays[itemIndex] != null;
  }

  boolean isComplete() {
    return recordCount == arrays.length;
  }

  public long getByteCount() {
    return byteCount;
  }

  boolean isReleased() {
    return isReleased;
  }

  /** Ends the use of the records, whose bytes may change afterwards. */
  public void release(QueryBudget budget) {
    budget.addMemory(-byteCount);
    isReleased = true;
  }
}
