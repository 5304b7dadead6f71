package io.raftgraph.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LatencySeriesTest {
  private static final long MILLISECOND_NS = 1_000_000;

  /** 1,000 warm-up operations, then 3,000 measured ones. */
  private final Schedule schedule =
      new Schedule(1000, Duration.ofSeconds(2), Duration.ofSeconds(3));

  private final LatencySeries series = new LatencySeries(schedule, Duration.ofMillis(50));

  @Test
  void chargesAStallToEveryOperationThatWasDueDuringIt() {
    long stallEndNs = 4000 * MILLISECOND_NS;
    for (int operation = 0; operation < schedule.getOperationCount(); operation++) {
      long intendedNs = schedule.getIntendedNs(operation);
      series.recordLatency(
          intendedNs,
          schedule.getSecond(intendedNs) == 1 ? stallEndNs : intendedNs + MILLISECOND_NS,
          true);
    }

    assertThat(series.summarizeAll().count()).isEqualTo(3000);
    assertThat(series.getMissCount()).isEqualTo(950);
    assertThat(series.countSuccesses(0, 3)).isEqualTo(3000);
    assertThat(series.summarizeSeconds(1, 2).p50Ms()).isBetween(499.0, 506.0);
    assertThat(series.summarizeSeconds(2, 3).maxMs()).isBetween(1.0, 1.01);
  }

  @Test
  void countsAQuickRefusalAsAMiss() {
    long intendedNs = schedule.getIntendedNs(1500);

    series.recordLatency(intendedNs, intendedNs + 1, false);

    assertThat(series.getMissCount()).isEqualTo(1);
    assertThat(series.countSuccesses(0, 3)).isZero();
  }
}
