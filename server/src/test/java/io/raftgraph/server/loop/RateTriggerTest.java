package io.raftgraph.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

class RateTriggerTest {
  private static final int SAMPLE_COUNT = 1200;

  private final RateTrigger trigger = new RateTrigger();

  @Test
  void constantRateStaysPacedAlthoughPacingLowersTheUtilization() {
    assertThat(measurePacedShare(_ -> 4000, isPaced -> isPaced ? 0.3 : 0.7)).isGreaterThan(0.98);
  }

  @Test
  void callersThatWaitForEachResponseAreRarelyPaced() {
    assertThat(measurePacedShare(isPaced -> isPaced ? 4000 : 20_000, _ -> 0.7)).isLessThan(0.05);
  }

  @Test
  void spareCpuOrALowRateIsNotPaced() {
    assertThat(measurePacedShare(_ -> 600, _ -> 0.9)).isZero();
    assertThat(measurePacedShare(_ -> 20_000, _ -> 0.4)).isZero();
  }

  @Test
  void pacingEndsWithTheLoad() {
    measurePacedShare(_ -> 4000, _ -> 0.7);

    assertThat(measurePacedShare(_ -> 0, _ -> 0)).isLessThan(0.01);
  }

  /** Both functions get whether the node is paced. */
  private double measurePacedShare(
      ToDoubleFunction<Boolean> requestRate, ToDoubleFunction<Boolean> utilization) {
    int pacedCount = 0;
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      trigger.addSample(
          LoadMonitor.SAMPLE_INTERVAL_NS,
          (long)
              (requestRate.applyAsDouble(trigger.isActive())
                  * LoadMonitor.SAMPLE_INTERVAL_NS
                  / 1e9),
          utilization.applyAsDouble(trigger.isActive()));
      pacedCount += trigger.isActive() ? 1 : 0;
    }
    return (double) pacedCount / SAMPLE_COUNT;
  }
}
