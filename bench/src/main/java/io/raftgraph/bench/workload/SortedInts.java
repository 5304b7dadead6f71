package io.raftgraph.bench.workload;

/** Binary search in ascending arrays that may contain duplicates. */
public final class SortedInts {
  private SortedInts() {}

  /** Returns the first index in [from, to) whose value exceeds {@code bound}, or {@code to}. */
  public static int findFirstAbove(int[] values, int from, int to, int bound) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values[middle] > bound) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
