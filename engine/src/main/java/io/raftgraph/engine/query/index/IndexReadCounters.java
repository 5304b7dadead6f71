package io.raftgraph.engine.query.index;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.query.index.operator.FallbackReason;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Counts the reads that an index node answers from its index, and those that it does not. */
final class IndexReadCounters {
  private final Counter answerCounter;
  private final Counter partialAnswerCounter;
  private final Counter retryCounter;
  private final Map<FallbackReason, Counter> fallbackCounters = new EnumMap<>(FallbackReason.class);

  IndexReadCounters(MeterRegistry registry) {
    answerCounter = registry.counter("raftgraph.query.index.answers");
    partialAnswerCounter = registry.counter("raftgraph.query.index.partial.answers");
    retryCounter = registry.counter("raftgraph.query.index.retries");
    for (FallbackReason reason : FallbackReason.values()) {
      fallbackCounters.put(
          reason,
          registry.counter(
              "raftgraph.query.index.fallbacks", "reason", reason.name().toLowerCase(Locale.ROOT)));
    }
  }

  void countAnswer() {
    answerCounter.increment();
  }

  void countPartialAnswer() {
    partialAnswerCounter.increment();
  }

  void countRetry() {
    retryCounter.increment();
  }

  void countFallback(FallbackReason reason) {
    requireNonNull(fallbackCounters.get(reason)).increment();
  }
}
