package io.raftgraph.server;

import java.util.concurrent.TimeUnit;

/** Tells from the JVM's compilation time whether hot code is still being compiled. Thread-safe. */
final class CompilerActivity {
  /** Of one thread. A warm node stays below a tenth, and a compiler with a backlog is near 1. */
  private static final double MAX_WARM_SHARE = 0.3;

  /** The time of a method is reported only when it is compiled, which can take a second. */
  private static final long SMOOTHING_TIME_NS = TimeUnit.SECONDS.toNanos(1);

  private long sampleTimeNs;
  private long sampledCompilationTimeMs;
  private double share = 1;

  /** Assumes a backlog, until the next samples show that there is none. */
  synchronized void assumeBacklog() {
    share = 1;
  }

  /**
   * {@code compilationTimeMs} is the total elapsed time of all compilations until {@code nowNs}.
   */
  synchronized boolean isCompiling(long nowNs, long compilationTimeMs) {
    share =
        share * Math.exp((double) (sampleTimeNs - nowNs) / SMOOTHING_TIME_NS)
            + 1e6 * (compilationTimeMs - sampledCompilationTimeMs) / SMOOTHING_TIME_NS;
    sampleTimeNs = nowNs;
    sampledCompilationTimeMs = compilationTimeMs;
    return share > MAX_WARM_SHARE;
  }
}
