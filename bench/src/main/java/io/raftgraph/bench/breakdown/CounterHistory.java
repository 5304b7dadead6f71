package io.raftgraph.bench.breakdown;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The counters of each node over the measured period of a run. */
public final class CounterHistory {
  private final NavigableMap<Duration, Map<Integer, Map<String, Double>>> samples = new TreeMap<>();

  /**
   * Records each node's growth from the start until {@code time}. Keeps the first and the last
   * sample of a second.
   */
  public void addSample(Duration time, Map<Integer, Map<String, Double>> totalsByNode) {
    samples.tailMap(Duration.ofSeconds(time.toSeconds()), true).keySet().stream()
        .skip(1)
        .toList()
        .forEach(samples::remove);
    samples.put(time, totalsByNode);
  }

  /** Returns each node's growth between the samples that are nearest to the two seconds. */
  Map<Integer, Map<String, Double>> getGrowth(int fromSecond, int toSecond) {
    Map<Integer, Map<String, Double>> start = findNearestSample(fromSecond);
    Map<Integer, Map<String, Double>> growthByNode = new TreeMap<>();
    findNearestSample(toSecond)
        .forEach(
            (node, totals) -> {
              Map<String, Double> growth = new HashMap<>(totals);
              start
                  .getOrDefault(node, Map.of())
                  .forEach((name, value) -> growth.merge(name, -value, Double::sum));
              growthByNode.put(node, growth);
            });
    return growthByNode;
  }

  private Map<Integer, Map<String, Double>> findNearestSample(int second) {
    return samples.entrySet().stream()
        .min(Comparator.comparing(sample -> sample.getKey().minusSeconds(second).abs()))
        .map(Map.Entry::getValue)
        .orElse(Map.of());
  }
}
