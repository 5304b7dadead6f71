package io.raftgraph.server.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The smoothed CPU utilization of a node's loop threads. One thread samples, and any reads. */
public final class LoadMonitor {
  public static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long SMOOTHING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<? extends Thread> threads;
  private long sampleTimeNs = System.nanoTime();
  private long sampleCpuTimeNs;
  private volatile double utilization;

  LoadMonitor(List<? extends Thread> threads) {
    this.threads = threads;
  }

  /** Returns a share from 0 to 1 of as many CPUs as there are loops. */
  public double getUtilization() {
    return utilization;
  }

  public void takeSample() {
    long elapsedNs = System.nanoTime() - sampleTimeNs;
    long cpuTimeNs =
        threads.stream().mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId())).sum();
    double sample =
        (double) (cpuTimeNs - sampleCpuTimeNs) / threads.size() / Math.max(1, elapsedNs);
    double previous = utilization;
    utilization =
        previous + (sample - previous) * Math.min(1, (double) elapsedNs / SMOOTHING_TIME_NS);
    sampleTimeNs += elapsedNs;
    sampleCpuTimeNs = cpuTimeNs;
  }
}
