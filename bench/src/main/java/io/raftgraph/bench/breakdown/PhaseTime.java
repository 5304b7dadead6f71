package io.raftgraph.bench.breakdown;

import java.util.List;
import java.util.Map;

/** Where the time of one phase of a run went. */
public record PhaseTime(
    String phase, List<NodeTime> loopPercent, Map<String, RequestTime> requestMs) {
  public static PhaseTime create(
      CounterHistory history, String phase, int fromSecond, int toSecond) {
    Map<Integer, Map<String, Double>> growth = history.getGrowth(fromSecond, toSecond);
    return new PhaseTime(
        phase,
        growth.entrySet().stream()
            .flatMap(node -> NodeTime.create(node.getKey(), node.getValue()).stream())
            .toList(),
        RequestTime.createByKind(growth.values()));
  }
}
