package io.raftgraph.engine.shard;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Returns leadership to a node that is warming up one shard at a time, and only while it commits
 * about as fast as the present leader. Peer health cannot decide that, because a node's probes are
 * fast until it has the load. One per node. Thread-safe. See journal/warm-start.md.
 */
final class LeadershipRamp {
  /** Long enough for clients to follow a shard, and for its load to show in the latency. */
  private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(450);

  private static final double MAX_LATENCY_RATIO = 1.2;
  private static final long LATENCY_TOLERANCE_NS = TimeUnit.MICROSECONDS.toNanos(250);

  private final long[] latenciesNsByLoop;

  /** Also rises gradually, so that one slow interval here makes no slow requester look fast. */
  private final long[] smoothedLatenciesNsByLoop;

  private long nextStepNs;

  LeadershipRamp(int loopCount) {
    latenciesNsByLoop = new long[loopCount];
    smoothedLatenciesNsByLoop = new long[loopCount];
  }

  /** A rise counts at once, and a fall gradually. {@code meanNs} is 0 without a commit. */
  synchronized void addLatency(int loopIndex, long meanNs) {
    latenciesNsByLoop[loopIndex] = Math.max(meanNs, (latenciesNsByLoop[loopIndex] + meanNs) / 2);
    smoothedLatenciesNsByLoop[loopIndex] = (smoothedLatenciesNsByLoop[loopIndex] + meanNs) / 2;
  }

  /** Returns the commit latency of this node's slowest loop. */
  synchronized long getLatencyNs() {
    return Arrays.stream(latenciesNsByLoop).max().orElseThrow();
  }

  /** Returns whether this node may ask for another shard while it warms up. */
  synchronized boolean tryAcquireStep(long nowNs) {
    if (nowNs < nextStepNs) {
      return false;
    }
    nextStepNs = nowNs + STEP_INTERVAL_NS;
    return true;
  }

  /** Returns whether this node should give a shard to one with {@code requesterLatencyNs}. */
  synchronized boolean acceptsLatency(long requesterLatencyNs) {
    long ownLatencyNs = Arrays.stream(smoothedLatenciesNsByLoop).max().orElseThrow();
    return requesterLatencyNs <= MAX_LATENCY_RATIO * ownLatencyNs + LATENCY_TOLERANCE_NS;
  }
}
