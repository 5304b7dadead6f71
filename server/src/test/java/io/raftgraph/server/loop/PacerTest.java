package io.raftgraph.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PacerTest {
  private final Pacer pacer = new Pacer(Duration.ofNanos(600_000));

  @Test
  void smallClusterFavorsLatencyAtHighUtilizationWithHysteresis() {
    pacer.setPeerCount(5);
    assertThat(Stream.of(0.48, 0.55, 0.48, 0.4, 0.48).map(this::favorsLatencyAt))
        .containsExactly(false, true, true, false, false);
  }

  @Test
  void largeClusterNeverFavorsLatency() {
    pacer.setPeerCount(29);
    assertThat(favorsLatencyAt(1)).isFalse();
  }

  private boolean favorsLatencyAt(double utilization) {
    pacer.setUtilization(utilization);
    return pacer.favorsLatency();
  }
}
