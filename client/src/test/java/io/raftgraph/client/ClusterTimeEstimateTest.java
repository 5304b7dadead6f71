package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterTimeEstimateTest {
  private long monotonicTimeMs;
  private long wallTimeMs;
  private final ClusterClock clock = new ClusterClock(() -> monotonicTimeMs, () -> wallTimeMs);

  @Test
  void estimateAdvancesWithTheMonotonicClock() {
    assertThat(clock.getClusterTimeMs()).isZero();
    clock.observeTime(5_000);
    monotonicTimeMs += 300;
    wallTimeMs -= 3_600_000;
    assertThat(clock.getClusterTimeMs()).isEqualTo(5_300);
  }

  @Test
  void estimateIsUnknownFromASuspensionUntilTheNextReport() {
    clock.observeTime(5_000);
    wallTimeMs += 3_600_000;
    assertThat(clock.getClusterTimeMs()).isZero();
    clock.observeTime(3_605_000);
    assertThat(clock.getClusterTimeMs()).isEqualTo(3_605_000);
  }
}
