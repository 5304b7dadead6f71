package io.raftgraph.bench.check;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The result of a stable counting sort: group g is {@code items[starts[g]]} up to {@code starts[g +
 * 1]}.
 */
record Grouping(int[] starts, int[] items) {
  /**
   * Groups the items 0 to {@code itemCount - 1} by the thread-safe function {@code groupOfItem}.
   */
  static Grouping groupItems(int itemCount, int groupCount, IntUnaryOperator groupOfItem) {
    int[] groups = IntStream.range(0, itemCount).parallel().map(groupOfItem).toArray();
    int[] starts = new int[groupCount + 1];
    for (int group : groups) {
      starts[group]++;
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    int[] items = new int[itemCount];
    for (int item = itemCount - 1; item >= 0; item--) {
      items[--starts[groups[item]]] = item;
    }
    return new Grouping(starts, items);
  }
}
