package io.raftgraph.engine.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Work that no request waits for. A busy loop does it in the spare time of its short cycles, so
 * that bursts of requests have the whole CPU. Owned by one loop. See journal/spare-time.md.
 */
public final class DeferredTasks {
  /** A saturated loop has no spare time, and runs each task after this delay. */
  static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(150);

  private record DelayedTask(Runnable task, long deadlineNs) {}

  private final EngineLoop loop;
  private final ArrayDeque<DelayedTask> tasks = new ArrayDeque<>();

  DeferredTasks(EngineLoop loop) {
    this.loop = loop;
  }

  public void addTask(Runnable task) {
    tasks.add(new DelayedTask(task, loop.getNowNs() + MAX_DELAY_NS));
  }

  /**
   * Runs the oldest task, and returns false if there is none. The platform calls this between
   * cycles, and another cycle must follow.
   */
  public boolean runNextTask() {
    if (tasks.isEmpty()) {
      return false;
    }
    try {
      tasks.remove().task.run();
    } catch (RuntimeException | Error e) {
      loop.getNode().getPlatform().halt(e);
    }
    return true;
  }

  long getNextDeadlineNs() {
    return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().deadlineNs;
  }

  void runOverdueTasks() {
    while (getNextDeadlineNs() <= loop.getNowNs()) {
      tasks.remove().task.run();
    }
  }
}
