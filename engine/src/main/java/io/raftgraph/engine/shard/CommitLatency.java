package io.raftgraph.engine.shard;

/** Samples of the time from appending an entry to applying it, on the replicas of one loop. */
public final class CommitLatency {
  private long sumNs;
  private int sampleCount;

  void addSample(long latencyNs) {
    sumNs += latencyNs;
    sampleCount++;
  }

  /** Returns the mean of the samples since the last call, or 0 if there are none. */
  public long takeMeanNs() {
    long meanNs = sumNs / Math.max(1, sampleCount);
    sumNs = 0;
    sampleCount = 0;
    return meanNs;
  }
}
