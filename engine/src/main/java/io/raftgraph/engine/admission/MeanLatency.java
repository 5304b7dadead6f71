package io.raftgraph.engine.admission;

/** The mean latency of one kind of request in one period. Not thread-safe. */
final class MeanLatency {
  /** Caps each sample, so that a few large or stalled requests change little. */
  private static final int MAX_SAMPLE_RATIO = 3;

  private final long targetNs;
  private long sumNs;
  private int sampleCount;

  MeanLatency(long targetNs) {
    this.targetNs = Math.max(1, targetNs);
  }

  void addSample(long latencyNs) {
    sumNs += Math.min(latencyNs, MAX_SAMPLE_RATIO * targetNs);
    sampleCount++;
  }

  /** Returns the mean divided by the target, or 0 without a sample, and starts a new period. */
  double takeRatio() {
    double ratio = (double) sumNs / Math.max(1, sampleCount) / targetNs;
    sumNs = 0;
    sampleCount = 0;
    return ratio;
  }
}
