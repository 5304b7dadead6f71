package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveLimiterTest {
  private final MoveLimiter limiter = new MoveLimiter();

  @Test
  void recurringMovesBecomeRareUntilALongPause() {
    assertThat(listAllowedSeconds(0, 100)).containsExactly(0, 1, 3, 7, 15, 31, 63, 95);
    assertThat(listAllowedSeconds(300, 304)).containsExactly(300, 301, 303);
  }

  @Test
  void earlierMovesDoNotKeepASubscriptionOnAnIsolatedNode() {
    assertThat(listAllowedSeconds(0, 96)).endsWith(95);

    for (int second = 95; second < 100; second++) {
      assertThat(limiter.tryMove(TimeUnit.SECONDS.toNanos(second), true)).isTrue();
      assertThat(limiter.tryMove(TimeUnit.SECONDS.toNanos(second + 1) - 1, true)).isFalse();
    }
  }

  private int[] listAllowedSeconds(int firstSecond, int endSecond) {
    return IntStream.range(firstSecond, endSecond)
        .filter(second -> limiter.tryMove(TimeUnit.SECONDS.toNanos(second), false))
        .toArray();
  }
}
