package io.raftgraph.server.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.raftgraph.engine.metadata.StatusCounters;
import io.raftgraph.engine.runtime.RequestStage;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Sums the stages of a sample of the successful requests, by kind and by latency class. The classes
 * show where slow requests wait, which a histogram per stage cannot. Confined to one loop.
 */
final class StageMetrics {
  /** A prime, so that the sample does not follow a client's pattern of requests. */
  private static final int SAMPLE_INTERVAL = 31;

  private static final long FIRST_CLASS_US = 250;

  /** Each is twice as wide as the previous one. The last also has all slower requests. */
  private static final int CLASS_COUNT = 14;

  private static final List<RequestStage> STAGES = List.of(RequestStage.values());

  private enum Kind {
    WRITE,
    INDEX_READ,
    SHARD_READ
  }

  private final MeterRegistry registry;

  /** By kind, class and stage, with the request count last. Each is registered at its first use. */
  private final @Nullable Counter[][][] counters =
      new Counter[Kind.values().length][CLASS_COUNT][STAGES.size() + 1];

  private int requestCount;

  StageMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Returns null unless the next request is in the sample. */
  @Nullable StageTimer sampleRequest(long arrivalNs) {
    requestCount = (requestCount + 1) % SAMPLE_INTERVAL;
    return requestCount == 0 ? new StageTimer(arrivalNs) : null;
  }

  void recordStages(boolean isWrite, long[] nsByStage) {
    Kind kind =
        isWrite
            ? Kind.WRITE
            : nsByStage[RequestStage.SHARDS.ordinal()] > 0 ? Kind.SHARD_READ : Kind.INDEX_READ;
    long totalNs = 0;
    for (long stageNs : nsByStage) {
      totalNs += stageNs;
    }
    int latencyClass =
        Math.min(
            CLASS_COUNT - 1,
            Long.SIZE - Long.numberOfLeadingZeros(totalNs / 1000 / FIRST_CLASS_US));
    for (int stage = 0; stage < STAGES.size(); stage++) {
      if (nsByStage[stage] > 0) {
        getCounter(kind, latencyClass, stage).increment(nsByStage[stage] / 1e9);
      }
    }
    getCounter(kind, latencyClass, STAGES.size()).increment();
  }

  private Counter getCounter(Kind kind, int latencyClass, int stage) {
    Counter counter = counters[kind.ordinal()][latencyClass][stage];
    if (counter == null) {
      Tags tags =
          Tags.of(
              "kind",
              formatName(kind),
              StatusCounters.LATENCY_CLASS_TAG,
              Long.toString(FIRST_CLASS_US << latencyClass));
      counter =
          stage == STAGES.size()
              ? registry.counter("raftgraph.request.samples", tags)
              : registry.counter(
                  "raftgraph.request.stage.seconds",
                  tags.and("stage", formatName(STAGES.get(stage))));
      counters[kind.ordinal()][latencyClass][stage] = counter;
    }
    return counter;
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
