package io.raftgraph.engine.admission;

/** What the live and deferred requests of one period have shown. Not thread-safe. */
final class LiveSamples {
  int arrivalCount;
  int readCount;
  int writeCount;
  long readLatencySumNs;
  long writeLatencySumNs;

  /** The most requests that were active at once on one loop. */
  int peakActiveCount;

  void addLatency(boolean isWrite, long latencyNs) {
    if (isWrite) {
      writeCount++;
      writeLatencySumNs += latencyNs;
    } else {
      readCount++;
      readLatencySumNs += latencyNs;
    }
  }

  void addSamples(LiveSamples other) {
    arrivalCount += other.arrivalCount;
    readCount += other.readCount;
    writeCount += other.writeCount;
    readLatencySumNs += other.readLatencySumNs;
    writeLatencySumNs += other.writeLatencySumNs;
    peakActiveCount = Math.max(peakActiveCount, other.peakActiveCount);
  }

  /** Returns the mean latency of the reads or of the writes, whichever is longer; 0 without any. */
  long getLatencyNs() {
    return Math.max(
        readLatencySumNs / Math.max(1, readCount), writeLatencySumNs / Math.max(1, writeCount));
  }
}
