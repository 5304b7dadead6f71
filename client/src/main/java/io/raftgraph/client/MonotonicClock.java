package io.raftgraph.client;

/** The clock of the client's timeouts. */
final class MonotonicClock {
  private MonotonicClock() {}

  static long getTimeMs() {
    return System.nanoTime() / 1_000_000;
  }
}
