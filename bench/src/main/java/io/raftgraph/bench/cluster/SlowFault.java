package io.raftgraph.bench.cluster;

/** A fault that makes one node slow without stopping it. */
public enum SlowFault {
  /** Pauses of 20 to 80 ms for half of the time. */
  PAUSES,
  /** One busy process on each of its cores. Requires pinned nodes. */
  CPU,
  /** 60 ms of delay on everything that it sends. */
  DELAY,
  /** In each direction, a third of the bandwidth that it used in the last 5 s. */
  BANDWIDTH
}
