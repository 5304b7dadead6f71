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

  @Test
  void cyclesGrowWithTheUtilizationUpToTheInterval() {
    assertThat(
            Stream.of(0.1, 0.675, 0.9)
                .map(
                    utilization -> {
                      pacer.setUtilization(utilization);
                      return Math.round(pacer.getSpareNs(0, 0, 1) / 1000.0);
                    }))
        .containsExactly(240L, 420L, 600L);
  }

  @Test
  void clusterWithAPacketGapKeepsLongerCycles() {
    pacer.setPeerCount(29);
    pacer.setUtilization(0.1);

    assertThat(Math.round(pacer.getCycleIntervalNs() / 1000.0)).isEqualTo(360);
  }

  @Test
  void pollsDivideACycleEvenly() {
    assertThat(Stream.of(100_000L, 450_000L, 1_000_000L).map(Pacer::getPollIntervalNs))
        .containsExactly(100_000L, 225_000L, 200_000L);
  }

  private boolean favorsLatencyAt(double utilization) {
    pacer.setUtilization(utilization);
    return pacer.favorsLatency();
  }
}
