package io.raftgraph.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final long[] spareNs = new long[2];
  private final LoopBalancer balancer = new LoopBalancer(2, loop -> spareNs[loop]);
  private long nowNs;

  @Test
  void callsLeaveASaturatedLoopAndReturnWhenItHasSpareTime() {
    runIntervals(8, 0);
    assertThat(IntStream.range(0, 160).map(_ -> balancer.selectLoop(0)).sum()).isEqualTo(80);

    runIntervals(8, INTERVAL_NS / 2);
    assertThat(IntStream.range(0, 160).map(_ -> balancer.selectLoop(0))).containsOnly(0);
  }

  private void runIntervals(int count, long firstLoopSpareNs) {
    for (int interval = 0; interval < count; interval++) {
      spareNs[0] += firstLoopSpareNs;
      spareNs[1] += INTERVAL_NS / 2;
      nowNs += INTERVAL_NS;
      balancer.update(nowNs);
    }
  }
}
