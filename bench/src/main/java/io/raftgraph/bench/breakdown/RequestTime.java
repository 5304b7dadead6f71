package io.raftgraph.bench.breakdown;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The mean milliseconds that requests of one kind spent in each stage, on the node that received
 * them. The nodes sum the stages by a request's latency class, so the stages are of the same
 * requests.
 *
 * @param typical of the requests between the 25th and the 75th percentile
 * @param slowest of the slowest 1%
 */
public record RequestTime(Map<String, Double> typical, Map<String, Double> slowest) {
  private static final Pattern COUNTER =
      Pattern.compile(
          "raftgraph\\.request\\.(?:stage\\.seconds|samples)\\{kind=(\\w+),max_us=(\\d+)(?:,stage=(\\w+))?}");

  /** The sums of the requests of one latency class. */
  private static final class LatencyClass {
    double requestCount;
    final Map<String, Double> secondsByStage = new HashMap<>();
  }

  /** Returns the times by kind of request, from the growth of the counters of all nodes. */
  static Map<String, RequestTime> createByKind(Collection<Map<String, Double>> growthOfNodes) {
    Map<String, SortedMap<Long, LatencyClass>> classesByKind = new TreeMap<>();
    for (Map<String, Double> growth : growthOfNodes) {
      growth.forEach(
          (name, value) -> {
            Matcher counter = COUNTER.matcher(name);
            if (value > 0 && counter.matches()) {
              LatencyClass sums =
                  classesByKind
                      .computeIfAbsent(counter.group(1), _ -> new TreeMap<>())
                      .computeIfAbsent(Long.valueOf(counter.group(2)), _ -> new LatencyClass());
              if (counter.group(3) == null) {
                sums.requestCount += value;
              } else {
                sums.secondsByStage.merge(counter.group(3), value, Double::sum);
              }
            }
          });
    }
    Map<String, RequestTime> times = new TreeMap<>();
    classesByKind.forEach(
        (kind, classes) ->
            times.put(
                kind,
                new RequestTime(
                    averageStages(classes.values(), 0.25, 0.75),
                    averageStages(classes.values(), 0.99, 1))));
    return times;
  }

  /** A class that is partly within the two quantiles contributes its mean in proportion. */
  private static Map<String, Double> averageStages(
      Collection<LatencyClass> classes, double fromQuantile, double toQuantile) {
    double totalCount = classes.stream().mapToDouble(sums -> sums.requestCount).sum();
    Map<String, Double> msByStage = new TreeMap<>();
    double earlierCount = 0;
    for (LatencyClass sums : classes) {
      double includedCount =
          Math.min(earlierCount + sums.requestCount, toQuantile * totalCount)
              - Math.max(earlierCount, fromQuantile * totalCount);
      earlierCount += sums.requestCount;
      if (includedCount > 0) {
        double weight =
            includedCount / sums.requestCount / ((toQuantile - fromQuantile) * totalCount);
        sums.secondsByStage.forEach(
            (stage, seconds) -> msByStage.merge(stage, 1e3 * seconds * weight, Double::sum));
      }
    }
    msByStage.replaceAll((_, ms) -> Math.round(100 * ms) / 100.0);
    return msByStage;
  }
}
