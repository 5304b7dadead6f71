package io.raftgraph.server.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures the CPU utilization and the request rate of a node's loops. One thread samples, and any
 * reads.
 */
public final class LoadMonitor {
  public static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long SMOOTHING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<ServerLoop> loops;
  private final Pacer pacer;
  private final RateTrigger rateTrigger = new RateTrigger();
  private long requestCount;
  private long cpuTimeNs;
  private long runQueueNs;
  private double runQueueShare;
  private long sampleTimeNs = System.nanoTime();
  private volatile double utilization;

  LoadMonitor(List<ServerLoop> loops, Pacer pacer) {
    this.pacer = pacer;
    this.loops = loops;
  }

  /** Returns a share from 0 to 1 of as many CPUs as there are loops. */
  public double getUtilization() {
    return utilization;
  }

  public void takeSample() {
    long elapsedNs = Math.max(1, System.nanoTime() - sampleTimeNs);
    long usedNs =
        loops.stream().mapToLong(loop -> THREADS.getThreadCpuTime(loop.threadId())).sum()
            - cpuTimeNs;
    sampleTimeNs += elapsedNs;
    cpuTimeNs += usedNs;
    utilization = smoothShare(utilization, usedNs, elapsedNs);
    runQueueShare = smoothShare(runQueueShare, takeRunQueueNs(), elapsedNs);
    pacer.setUtilization(utilization);
    pacer.setCpuDemand(utilization + runQueueShare);

    long newRequestCount = loops.stream().mapToLong(ServerLoop::getRequestCount).sum();
    rateTrigger.addSample(elapsedNs, newRequestCount - requestCount, utilization);
    requestCount = newRequestCount;
    pacer.setRateHigh(rateTrigger.isActive());
  }

  /** Returns how long the loops have waited for a CPU since the last call. */
  private long takeRunQueueNs() {
    long previousNs = runQueueNs;
    runQueueNs =
        loops.stream().mapToLong(loop -> ThreadStat.readRunQueueNs(loop.getKernelThreadId())).sum();
    return Math.max(0, runQueueNs - previousNs);
  }

  /** Moves {@code share} towards the share of {@code elapsedNs} that {@code sumNs} is per loop. */
  private double smoothShare(double share, long sumNs, long elapsedNs) {
    double sample = (double) sumNs / elapsedNs / loops.size();
    return share + (sample - share) * Math.min(1, (double) elapsedNs / SMOOTHING_TIME_NS);
  }
}
