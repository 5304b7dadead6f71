package io.raftgraph.engine.runtime;

import java.util.PriorityQueue;

/**
 * The delayed tasks of one loop. Tasks with equal deadlines run in the order of their scheduling.
 */
final class Timers {
  private record Timer(long deadlineNs, long order, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return deadlineNs != other.deadlineNs
          ? Long.compare(deadlineNs, other.deadlineNs)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Timer> queue = new PriorityQueue<>();
  private long nextOrder;

  void add(long deadlineNs, Runnable task) {
    queue.add(new Timer(deadlineNs, nextOrder++, task));
  }

  void runExpired(long nowNs) {
    while (getNextDeadlineNs() <= nowNs) {
      queue.remove().task().run();
    }
  }

  long getNextDeadlineNs() {
    Timer next = queue.peek();
    return next == null ? Long.MAX_VALUE : next.deadlineNs();
  }
}
