package io.raftgraph.testing.simulation;

import java.util.SortedMap;
import java.util.TreeMap;

/** Counts the faults, outcomes and engine paths that runs reached. Thread-safe. */
final class Coverage {
  private final TreeMap<String, Long> counts = new TreeMap<>();

  void increment(String name) {
    add(name, 1);
  }

  synchronized void add(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  synchronized SortedMap<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }
}
