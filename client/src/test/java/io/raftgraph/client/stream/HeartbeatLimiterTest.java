package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatLimiterTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "20, 10", "400, 256"})
  void backlogLimitsTheHeartbeatsOfManyShards(int idleSeconds, int expectedCount) {
    long lastBatchNs = System.nanoTime() - TimeUnit.SECONDS.toNanos(idleSeconds);
    HeartbeatLimiter limiter = new HeartbeatLimiter();
    IntStream passedShards =
        IntStream.range(0, 256).filter(shard -> limiter.tryPassHeartbeat(lastBatchNs));
    for (int count = 0; count < 40; count++) {
      limiter.recordQueueLength(10);
    }

    assertThat(passedShards.count()).isEqualTo(expectedCount);
  }
}
