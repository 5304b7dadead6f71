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
    double sample = (double) usedNs / elapsedNs / loops.size();
    double previous = utilization;
    utilization =
        previous + (sample - previous) * Math.min(1, (double) elapsedNs / SMOOTHING_TIME_NS);
    pacer.setUtilization(utilization);

    long newRequestCount = loops.stream().mapToLong(ServerLoop::getRequestCount).sum();
    rateTrigger.addSample(elapsedNs, newRequestCount - requestCount, utilization);
    requestCount = newRequestCount;
    pacer.setRateHigh(rateTrigger.isActive());
  }
}
