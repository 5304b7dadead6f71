package io.raftgraph.engine.activity;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RunningRead;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the slow reads of one loop, without their vertices. In an outage every read is slow, so the
 * lines per period are limited. Owned by that loop.
 */
final class SlowReadLog {
  static final Setting<Duration> THRESHOLD =
      Setting.ofDuration(
          "query.slow_log.threshold", "1s", "A read that takes this long is logged. 0s logs none.");

  private static final Logger LOG = LoggerFactory.getLogger(SlowReadLog.class);
  private static final int MAX_LINES_PER_PERIOD = 10;

  private final long thresholdNs;
  private final Counter slowReadCounter;
  private long countInPeriod;

  SlowReadLog(Duration threshold, MeterRegistry registry) {
    thresholdNs = threshold.isZero() ? Long.MAX_VALUE : threshold.toNanos();
    slowReadCounter = registry.counter("raftgraph.query.slow.reads");
  }

  boolean isSlow(long durationNs) {
    return durationNs >= thresholdNs;
  }

  void logRead(
      Supplier<RunningRead> description, @Nullable ErrorCode errorCode, int responseBytes) {
    slowReadCounter.increment();
    if (++countInPeriod <= MAX_LINES_PER_PERIOD) {
      RunningRead read = description.get();
      LOG.info(
          "Slow read: id={} method={} principal='{}' duration_ms={} edges_examined={} response_bytes={} outcome={}",
          read.getId(),
          read.getMethod(),
          read.getPrincipal(),
          read.getAgeMs(),
          read.getEdgesExamined(),
          responseBytes,
          errorCode == null ? "OK" : errorCode);
    }
  }

  void beginPeriod() {
    if (countInPeriod > MAX_LINES_PER_PERIOD) {
      LOG.info("{} more slow reads were not logged", countInPeriod - MAX_LINES_PER_PERIOD);
    }
    countInPeriod = 0;
  }
}
