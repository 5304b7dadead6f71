package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientThreadsTest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int TIMER_COUNT = 20;

  @Test
  void timersWaitForTheNextPoll() throws Exception {
    try (ClientThreads threads = new ClientThreads(1, POLL_INTERVAL)) {
      CompletableFuture<Long> endTimeNs = new CompletableFuture<>();
      long startNs = System.nanoTime();

      scheduleTimers(threads.getNextLoop(), TIMER_COUNT, endTimeNs);

      // A timer that is due before the thread pauses runs at once, so the bound is far lower.
      assertThat(endTimeNs.get(1, TimeUnit.MINUTES) - startNs)
          .isGreaterThan(4 * POLL_INTERVAL.toNanos());
    }
  }

  @Test
  void negativeIntervalIsRefused() {
    assertThatThrownBy(() -> new ClientThreads(1, Duration.ofMillis(-1)))
        .hasMessageContaining("pollInterval");
  }

  private static void scheduleTimers(EventLoop loop, int count, CompletableFuture<Long> endTimeNs) {
    if (count == 0) {
      endTimeNs.complete(System.nanoTime());
    } else {
      loop.schedule(() -> scheduleTimers(loop, count - 1, endTimeNs), 1, TimeUnit.MILLISECONDS);
    }
  }
}
