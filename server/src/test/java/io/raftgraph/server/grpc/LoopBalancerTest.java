package io.raftgraph.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private final long[] spareNs = new long[3];
  private final LoopBalancer balancer = new LoopBalancer(3, 1, loop -> spareNs[loop]);
  private long nowNs;

  @Test
  void keepsReadsOnTheConnectionsLoopWhileSpareTimesAreSimilar() {
    runIntervals(100, 22, 20, 22);

    assertThat(countSelections()).containsExactly(0, 32, 0);
  }

  @Test
  void movesOneSlotPerIntervalToTheIdlestLoop() {
    runIntervals(5, 30, 0, 60);
    runIntervals(3, 60, 0, 30);

    assertThat(countSelections()).containsExactly(3, 24, 5);
  }

  @Test
  void returnsReadsWhenTheImbalanceEnds() {
    runIntervals(10, 30, 0, 60);
    runIntervals(10, 20, 20, 20);

    assertThat(countSelections()).containsExactly(0, 32, 0);
  }

  @Test
  void keepsReadsOnALoopWithEnoughSpareTime() {
    runIntervals(10, 30, 0, 60);
    runIntervals(10, 90, 40, 90);

    assertThat(countSelections()).containsExactly(0, 32, 0);
  }

  private void runIntervals(int count, int... sparePercents) {
    for (int interval = 0; interval < count; interval++) {
      nowNs += LoopBalancer.UPDATE_INTERVAL_NS;
      for (int loop = 0; loop < spareNs.length; loop++) {
        spareNs[loop] += LoopBalancer.UPDATE_INTERVAL_NS * sparePercents[loop] / 100;
      }
      balancer.update(nowNs);
    }
  }

  private int[] countSelections() {
    int[] counts = new int[spareNs.length];
    for (int slot = 0; slot < LoopBalancer.SLOT_COUNT; slot++) {
      counts[balancer.selectLoop()]++;
    }
    return counts;
  }
}
