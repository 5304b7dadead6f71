package io.raftgraph.server.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures the load of a node's loop threads, and decides how many of them run. One thread samples,
 * and any reads.
 */
public final class LoadMonitor {
  public static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long SMOOTHING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<LoopRunner> threads;
  private final Pacer pacer;
  private final Runnable onThreadCountChanged;
  private final ThreadCountPolicy policy;
  private final long[] workTimesNs;
  private final long[] cpuTimesNs;
  private long sampleTimeNs = System.nanoTime();

  private volatile double utilization;
  private volatile int threadCount;

  LoadMonitor(List<LoopRunner> threads, Pacer pacer, Runnable onThreadCountChanged) {
    this.threads = threads;
    this.pacer = pacer;
    this.onThreadCountChanged = onThreadCountChanged;
    this.policy = new ThreadCountPolicy(threads.size());
    this.workTimesNs = new long[threads.size()];
    this.cpuTimesNs = new long[threads.size()];
    this.threadCount = threads.size();
  }

  /** Returns a share from 0 to 1 of as many CPUs as there are loops. */
  public double getUtilization() {
    return utilization;
  }

  /** Returns the number of threads that run loops. */
  public int getThreadCount() {
    return threadCount;
  }

  public void takeSample() {
    long elapsedNs = Math.max(1, System.nanoTime() - sampleTimeNs);
    sampleTimeNs += elapsedNs;
    double sample = 0;
    double[] workShares = new double[threads.size()];
    for (int index = 0; index < workShares.length; index++) {
      LoopRunner thread = threads.get(index);
      long cpuTimeNs = THREADS.getThreadCpuTime(thread.threadId());
      long workTimeNs = thread.getWorkTimeNs();
      double cpuShare = (double) (cpuTimeNs - cpuTimesNs[index]) / elapsedNs;
      workShares[index] =
          ThreadCountPolicy.computeWorkShare(
              cpuShare, (double) (workTimeNs - workTimesNs[index]) / elapsedNs);
      sample += cpuShare / threads.size();
      cpuTimesNs[index] = cpuTimeNs;
      workTimesNs[index] = workTimeNs;
    }

    double previous = utilization;
    utilization =
        previous + (sample - previous) * Math.min(1, (double) elapsedNs / SMOOTHING_TIME_NS);

    setThreadCount(policy.addSample(elapsedNs, pacer.isBusy(sampleTimeNs), workShares));
  }

  /** Moves the loops to {@code count} threads, until the next sample. */
  public void setThreadCount(int count) {
    if (count != threadCount) {
      threadCount = count;
      onThreadCountChanged.run();
    }
  }
}
