package io.raftgraph.engine.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SourceWindowTest {
  private static final long LATENCY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SourceWindow window = new SourceWindow();
  private long nowNs;

  @Test
  void slowSourceIsAvoidedBrieflyAfterOnePauseAndLongerAfterEachSlowRetry() {
    assertThat(LongStream.range(0, 6).map(_ -> receiveSlowRepliesAndAwaitExpiryMs()))
        .containsExactly(2_500L, 5_000L, 10_000L, 20_000L, 30_000L, 30_000L);
  }

  @Test
  void fastReplyEndsTheDoubling() {
    receiveSlowRepliesAndAwaitExpiryMs();
    receiveSlowRepliesAndAwaitExpiryMs();
    window.recordRate(1e9, false, 1, nowNs);

    assertThat(receiveSlowRepliesAndAwaitExpiryMs()).isEqualTo(2_500);
  }

  /** Sends a window of requests at once. Returns the time for which their rate is current. */
  private long receiveSlowRepliesAndAwaitExpiryMs() {
    nowNs += LATENCY_NS;
    long replyTimeNs = nowNs;
    for (int count = 0; count < SourceSet.WINDOW_SIZE; count++) {
      window.recordRate(1, true, LATENCY_NS, nowNs);
    }
    while (window.hasCurrentRate(nowNs)) {
      nowNs += LATENCY_NS;
    }
    return TimeUnit.NANOSECONDS.toMillis(nowNs - replyTimeNs);
  }
}
