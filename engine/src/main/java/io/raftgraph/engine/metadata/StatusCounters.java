package io.raftgraph.engine.metadata;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The metrics that a node's status carries: its counters, and the total seconds of its timers. */
public final class StatusCounters {
  /** A meter with this tag keeps its tags. Other meters of one name are summed. */
  public static final String LATENCY_CLASS_TAG = "max_us";

  private StatusCounters() {}

  static Map<String, Double> readCounters(MeterRegistry registry) {
    Map<String, Double> counters = new TreeMap<>();
    registry.forEachMeter(
        meter -> {
          switch (meter) {
            case Counter counter -> counters.merge(formatName(meter), counter.count(), Double::sum);
            case FunctionCounter counter ->
                counters.merge(formatName(meter), counter.count(), Double::sum);
            case Timer timer ->
                counters.merge(formatName(meter), timer.totalTime(TimeUnit.SECONDS), Double::sum);
            default -> {}
          }
        });
    return counters;
  }

  private static String formatName(Meter meter) {
    Meter.Id id = meter.getId();
    return id.getTag(LATENCY_CLASS_TAG) == null
        ? id.getName()
        : id.getTags().stream()
            .map(tag -> tag.getKey() + "=" + tag.getValue())
            .collect(Collectors.joining(",", id.getName() + "{", "}"));
  }
}
