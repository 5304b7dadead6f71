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
  void cyclesGrowWithTheCpuDemandFromZeroToTheInterval() {
    assertThat(
            Stream.of(0.1, 0.7, 0.81, 0.95)
                .map(
                    demand -> {
                      pacer.setCpuDemand(demand);
                      return Math.round(pacer.getSpareNs(0, 0, 1) / 1000.0);
                    }))
        .containsExactly(0L, 0L, 150L, 600L);
  }

  @Test
  void unpacedLoopBlocksAndStillHasTimeForDeferredTasks() {
    pacer.setCpuDemand(0.5);

    assertThat(pacer.allowsBlockingPoll()).isTrue();
    assertThat(pacer.hasTimeForDeferredTask(0, 100_000)).isTrue();
    assertThat(pacer.hasTimeForDeferredTask(0, 500_000)).isFalse();
  }

  @Test
  void clusterWithAPacketGapKeepsLongerCycles() {
    pacer.setPeerCount(29);
    pacer.setCpuDemand(0.1);

    assertThat(Math.round(pacer.getCycleIntervalNs() / 1000.0)).isEqualTo(360);
    assertThat(pacer.allowsBlockingPoll()).isFalse();
  }

  @Test
  void responsesKeepAGapAlsoWhileCyclesAreUnpaced() {
    pacer.setCpuDemand(0.5);

    assertThat(pacer.getCycleIntervalNs()).isZero();
    assertThat(pacer.getResponseGapNs()).isBetween(300_000L, 600_000L);
  }

  @Test
  void unpacedNodeLeavesItsDiskIdleBetweenSyncsUpToTheInterval() {
    pacer.setCpuDemand(0.5);

    assertThat(Stream.of(20_000L, 250_000L, 5_000_000L).map(pacer::getSyncIntervalNs))
        .containsExactly(200_000L, 500_000L, 600_000L);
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
