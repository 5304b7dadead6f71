package io.raftgraph.server.loop;

import io.raftgraph.engine.runtime.EngineLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets Linux delay the timer of ZGC's director thread while the node is idle. That thread wakes 100
 * times per second, and no JVM option changes this. Allocation still wakes it at once.
 *
 * <p>Setting another thread's timer slack needs {@code CAP_SYS_NICE}; without it nothing changes.
 * See journal/idle-cpu.md.
 */
public final class CollectorTimerSlack {
  private static final Logger LOG = LoggerFactory.getLogger(CollectorTimerSlack.class);
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_SLACK_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Selects the slack that the thread had at its start. */
  private static final long DEFAULT_SLACK_NS = 0;

  private final EngineLoop loop;
  private final Path slackFile;
  private long slackNs = DEFAULT_SLACK_NS;
  private boolean isPermitted = true;

  private CollectorTimerSlack(EngineLoop loop, int threadId) {
    this.loop = loop;
    this.slackFile = Path.of("/proc/" + threadId + "/timerslack_ns");
  }

  /** Does nothing with another collector or operating system. Called before {@code loop} runs. */
  public static void install(EngineLoop loop) {
    for (int threadId : ThreadStat.listThreadIds()) {
      ThreadStat stat = ThreadStat.read(threadId);
      if (stat != null && stat.name().equals("ZDirector")) {
        loop.scheduleRepeating(
            CHECK_INTERVAL_NS, new CollectorTimerSlack(loop, threadId)::updateSlack);
        return;
      }
    }
  }

  private void updateSlack() {
    long requiredSlackNs = loop.isNodeIdle() ? IDLE_SLACK_NS : DEFAULT_SLACK_NS;
    if (isPermitted && slackNs != requiredSlackNs) {
      slackNs = requiredSlackNs;
      try {
        Files.writeString(slackFile, Long.toString(slackNs));
      } catch (IOException e) {
        isPermitted = false;
        LOG.debug("cannot write {}: {}", slackFile, e.getMessage());
      }
    }
  }
}
