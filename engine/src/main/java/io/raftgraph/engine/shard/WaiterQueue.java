package io.raftgraph.engine.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Waiters for a rising position, such as a log index or a read round. Equal positions keep their
 * order.
 */
final class WaiterQueue {
  /** Waiters whose deadlines are this close share a group and its deadline. */
  private static final long DEADLINE_RESOLUTION_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Group(long position, long order, long deadlineNs, List<Waiter> waiters) {}

  private final PriorityQueue<Group> groups =
      new PriorityQueue<>(
          (left, right) ->
              left.position != right.position
                  ? Long.compare(left.position, right.position)
                  : Long.compare(left.order, right.order));
  private @Nullable Group lastGroup;
  private long nextOrder;

  void add(long position, long deadlineNs, Waiter waiter) {
    Group group = lastGroup;
    if (group == null
        || group.position != position
        || Math.abs(group.deadlineNs - deadlineNs) > DEADLINE_RESOLUTION_NS) {
      group = new Group(position, nextOrder++, deadlineNs, new ArrayList<>());
      groups.add(group);
      lastGroup = group;
    }
    group.waiters.add(waiter);
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  void releaseThrough(long position) {
    while (!groups.isEmpty() && groups.element().position <= position) {
      complete(groups.remove(), true);
    }
  }

  void abortExpired(long nowNs) {
    if (groups.isEmpty()) {
      return;
    }
    List<Group> expiredGroups = groups.stream().filter(group -> group.deadlineNs <= nowNs).toList();
    groups.removeIf(group -> group.deadlineNs <= nowNs);
    expiredGroups.forEach(group -> complete(group, false));
  }

  void abortAll() {
    abortExpired(Long.MAX_VALUE);
  }

  private void complete(Group group, boolean isReady) {
    if (group.order == nextOrder - 1) {
      lastGroup = null;
    }
    for (Waiter waiter : group.waiters) {
      if (isReady) {
        waiter.onReady();
      } else {
        waiter.onAborted();
      }
    }
  }
}
