package io.raftgraph.server.loop;

import io.raftgraph.graph.memory.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * While the node is busy, gives its low-priority threads Linux's {@code SCHED_IDLE} policy. With
 * only a high nice value, such a thread holds a loop's CPU for a whole scheduler tick; see
 * journal/batching.md.
 *
 * <p>A thread has its normal policy back while it starves. That needs {@code RLIMIT_NICE} of 20 or
 * {@code CAP_SYS_NICE}, so without either nothing changes.
 */
final class IdlePolicyMonitor {
  private static final int CALLING_THREAD = 0;
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int POLLS_PER_LISTING = 8;

  private final Pacer pacer;

  /** By thread id: the last sample of each thread with a low priority. */
  private final Map<Integer, ThreadStat> watchedThreads = new HashMap<>();

  private IdlePolicyMonitor(Pacer pacer) {
    this.pacer = pacer;
  }

  /** Starts the monitor's thread, which an interrupt ends. */
  static Thread start(Pacer pacer) {
    return Thread.ofPlatform()
        .name("idle-policy")
        .daemon()
        .start(new IdlePolicyMonitor(pacer)::monitorThreads);
  }

  private void monitorThreads() {
    ThreadStat process = ThreadStat.read((int) ProcessHandle.current().pid());
    if (process == null
        || process.policy() != ThreadStat.SCHED_OTHER
        || !setPolicy(CALLING_THREAD, true)
        || !setPolicy(CALLING_THREAD, false)) {
      return;
    }
    for (int pollCount = 0; !Thread.interrupted(); pollCount++) {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
      boolean isBusy = pacer.isBusy(System.nanoTime() - POLLS_PER_LISTING * POLL_INTERVAL_NS);
      for (int threadId :
          isBusy && pollCount % POLLS_PER_LISTING == 0
              ? ThreadStat.listThreadIds()
              : List.copyOf(watchedThreads.keySet())) {
        updatePolicy(threadId, isBusy, process.nice());
      }
    }
    watchedThreads.keySet().forEach(threadId -> setPolicy(threadId, false));
  }

  /** Also resets a thread of normal priority that has inherited the idle policy. */
  private void updatePolicy(int threadId, boolean isBusy, int processNice) {
    ThreadStat previous = watchedThreads.remove(threadId);
    ThreadStat stat = ThreadStat.read(threadId);
    if (stat == null) {
      return;
    }
    boolean isWatched = isBusy && stat.hasLowPriority(processNice);
    boolean isIdle = isWatched && (previous == null || !stat.isStarvingSince(previous));
    if (isIdle != (stat.policy() == ThreadStat.SCHED_IDLE)) {
      setPolicy(threadId, isIdle);
    }
    if (isWatched) {
      watchedThreads.put(threadId, stat);
    }
  }

  private static boolean setPolicy(int threadId, boolean isIdle) {
    try (Arena arena = Arena.ofConfined()) {
      return (int)
              CLibrary.callFunction(
                  "sched_setscheduler",
                  threadId,
                  isIdle ? ThreadStat.SCHED_IDLE : ThreadStat.SCHED_OTHER,
                  arena.allocate(ValueLayout.JAVA_INT).address())
          == 0;
    }
  }
}
