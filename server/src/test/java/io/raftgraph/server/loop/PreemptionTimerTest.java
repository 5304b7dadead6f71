package io.raftgraph.server.loop;

import static org.awaitility.Awaitility.await;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreemptionTimerTest {
  private static final String THREAD_NAME = "preemption-test";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void wakesOnlyWhileEnabledAndEndsOnClose() {
    Thread thread;
    try (PreemptionTimer timer = new PreemptionTimer(THREAD_NAME)) {
      timer.start();
      thread = findTimerThread();
      waitUntilParkedWithoutTimeout(thread);

      long disabledWaitCount = getWaitCount(thread);
      timer.setEnabled(true);
      await().atMost(TIMEOUT).until(() -> getWaitCount(thread) > disabledWaitCount + 20);

      timer.setEnabled(false);
      waitUntilParkedWithoutTimeout(thread);
    }
    await().atMost(TIMEOUT).until(() -> !thread.isAlive());
  }

  private static Thread findTimerThread() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals(THREAD_NAME))
        .findFirst()
        .orElseThrow();
  }

  private static void waitUntilParkedWithoutTimeout(Thread thread) {
    await().atMost(TIMEOUT).until(() -> thread.getState() == Thread.State.WAITING);
  }

  private static long getWaitCount(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId()).getWaitedCount();
  }
}
