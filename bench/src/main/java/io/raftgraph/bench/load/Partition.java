package io.raftgraph.bench.load;

/** One of {@code count} interleaved shares of a sequence: items index, index + count, and so on. */
public record Partition(int index, int count) {
  public static final Partition WHOLE = new Partition(0, 1);

  public Partition {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "index must be from 0 to count - 1, but index is " + index + " and count is " + count);
    }
  }

  public boolean contains(int item) {
    return item % count == index;
  }

  /** Returns the item at {@code position} of this share. */
  public int getItem(int position) {
    return index + position * count;
  }

  /** Returns how many of the items below {@code itemCount} belong to this share. */
  public int getSize(int itemCount) {
    return Math.ceilDiv(itemCount - index, count);
  }
}
