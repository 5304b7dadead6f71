package io.raftgraph.server.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fields of Linux's {@code /proc/self/task/ID/stat}. */
record ThreadStat(String name, char state, long cpuTicks, int nice, int policy) {
  static final char RUNNABLE = 'R';
  static final char UNINTERRUPTIBLE = 'D';
  static final int SCHED_OTHER = 0;
  static final int SCHED_IDLE = 5;

  // In clock ticks of 10 ms.
  private static final int STARVATION_TICKS = 2;

  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  static List<Integer> listThreadIds() {
    String[] names = THREAD_DIRECTORY.toFile().list();
    return names == null ? List.of() : Arrays.stream(names).map(Integer::valueOf).toList();
  }

  /** Returns null if the thread has ended, or the system has no such file. */
  static @Nullable ThreadStat read(int threadId) {
    try {
      return parse(Files.readString(THREAD_DIRECTORY.resolve(threadId + "/stat")));
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns 0 if the system has no proc file system. */
  static int readOwnThreadId() {
    try {
      return Integer.parseInt(
          Files.readSymbolicLink(Path.of("/proc/thread-self")).toFile().getName());
    } catch (IOException _) {
      return 0;
    }
  }

  /** Returns how long the thread has waited for a CPU, or 0 if the kernel does not say. */
  static long readRunQueueNs(int threadId) {
    try {
      return Long.parseLong(
          Files.readString(THREAD_DIRECTORY.resolve(threadId + "/schedstat")).split(" ")[1]);
    } catch (IOException _) {
      return 0;
    }
  }

  static ThreadStat parse(String line) {
    // The thread's name may contain spaces and parentheses.
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
    return new ThreadStat(
        line.substring(line.indexOf('(') + 1, line.lastIndexOf(')')),
        fields[0].charAt(0),
        Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
        Integer.parseInt(fields[16]),
        Integer.parseInt(fields[38]));
  }

  /** Returns whether the thread should run only while the event loops are idle. */
  boolean hasLowPriority(int processNice) {
    // The JVM gives its normal threads the nice value 0 even if that of the process is negative.
    // One of them runs the safepoints, which stop all loops.
    // A loop that interprets cold code leaves no idle time until the first tier has compiled it.
    return nice > Math.max(0, processNice) && !name.startsWith("C1 Compiler");
  }

  /**
   * Returns whether the thread was runnable in both samples and either hardly ran between them or
   * has starved before.
   */
  boolean isStarvingSince(ThreadStat previous) {
    return state == RUNNABLE
        && previous.state == RUNNABLE
        && (policy != SCHED_IDLE || cpuTicks - previous.cpuTicks < STARVATION_TICKS);
  }
}
