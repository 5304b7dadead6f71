package io.raftgraph.bench.payments;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.bench.load.LatencySummary;
import org.junit.jupiter.api.Test;

class PeriodTest {
  @Test
  void ratioIsLimitedForWritesAndForChecks() {
    Period normal = createPeriod(10, 10, 0);

    assertThat(createPeriod(15, 15, 0).listFailedRatioLimits(normal)).isEmpty();
    assertThat(createPeriod(16, 10, 0).listFailedRatioLimits(normal))
        .containsExactly("live p99 at most 1.5x");
    assertThat(createPeriod(10, 16, 0).listFailedRatioLimits(normal))
        .containsExactly("live p99 at most 1.5x");
  }

  @Test
  void overloadedBaselineFailsAtAnyRatio() {
    Period disturbed = createPeriod(10, 10, 0);

    assertThat(disturbed.listFailedRatioLimits(createPeriod(90, 45, 10))).isEmpty();
    assertThat(disturbed.listFailedRatioLimits(createPeriod(90, 55, 11)))
        .containsExactly("99% of risk checks within 50 ms before the disturbance");
  }

  /** Returns a period with 1,000 payments. */
  private static Period createPeriod(double writeP99Ms, double checkP99Ms, long lateCheckCount) {
    LatencySummary write = new LatencySummary(1000, 1, writeP99Ms, writeP99Ms, writeP99Ms, 0);
    LatencySummary check =
        new LatencySummary(1000, 1, checkP99Ms, checkP99Ms, checkP99Ms, lateCheckCount);
    return new Period(0, write, check, write);
  }
}
