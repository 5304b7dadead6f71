package io.raftgraph.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeadershipRampTest {
  private static final long LATENCY_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final int SETTLING_INTERVAL_COUNT = 8;

  private final LeadershipRamp ramp = new LeadershipRamp(2);

  @Test
  void oneSlowIntervalOfTheLeaderAdmitsNoRequesterWithTwiceItsLatency() {
    addSteadyLatency(0, LATENCY_NS);

    ramp.addLatency(0, 2 * LATENCY_NS);

    assertThat(ramp.acceptsLatency(LATENCY_NS)).isTrue();
    assertThat(ramp.acceptsLatency(2 * LATENCY_NS)).isFalse();
  }

  @Test
  void leaderWhoseSlowestLoopStaysSlowAdmitsAnEquallySlowRequester() {
    addSteadyLatency(0, LATENCY_NS);
    addSteadyLatency(1, LATENCY_NS);

    addSteadyLatency(1, 10 * LATENCY_NS);

    assertThat(ramp.acceptsLatency(10 * LATENCY_NS)).isTrue();
  }

  @Test
  void reportedLatencyRisesAtOnceAndFallsGradually() {
    addSteadyLatency(0, LATENCY_NS);

    ramp.addLatency(0, 3 * LATENCY_NS);
    assertThat(ramp.getLatencyNs()).isEqualTo(3 * LATENCY_NS);

    ramp.addLatency(0, LATENCY_NS);
    assertThat(ramp.getLatencyNs()).isEqualTo(2 * LATENCY_NS);
  }

  private void addSteadyLatency(int loopIndex, long meanNs) {
    for (int count = 0; count < SETTLING_INTERVAL_COUNT; count++) {
      ramp.addLatency(loopIndex, meanNs);
    }
  }
}
