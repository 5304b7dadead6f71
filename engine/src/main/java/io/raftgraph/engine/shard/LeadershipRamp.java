package io.raftgraph.engine.shard;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Returns leadership to a node that is warming up in steps, and only while it commits about as fast
 * as the present leader. Peer health cannot decide that, because a node's probes are fast until it
 * has the load. One per node. Thread-safe. See journal/warm-start.md.
 */
final class LeadershipRamp {
  /** Long enough for clients to follow a shard, and for its load to show in the latency. */
  private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(450);

  private static final double MAX_LATENCY_RATIO = 1.2;
  private static final long LATENCY_TOLERANCE_NS = TimeUnit.MICROSECONDS.toNanos(250);

  private final long[] latenciesNsByLoop;

  /** Also rises gradually, so that one slow interval here makes no slow requester look fast. */
  private final long[] smoothedLatenciesNsByLoop;

  private long firstStepEndNs = Long.MAX_VALUE;
  private long nextStepNs;
  private long remainingShardCount;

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

  /** Before its first shard, a node has not run a leader's code, and so has none to compile. */
  synchronized boolean hasEndedFirstStep(long nowNs) {
    return nowNs >= firstStepEndNs;
  }

  /**
   * Returns whether this node may ask for another shard while it warms up. A step adds one shard,
   * or half of {@code ledShardCount} if that is more.
   */
  synchronized boolean tryAcquireShard(long nowNs, long ledShardCount) {
    if (nowNs >= nextStepNs) {
      nextStepNs = nowNs + STEP_INTERVAL_NS;
      firstStepEndNs = Math.min(firstStepEndNs, nextStepNs);
      remainingShardCount = Math.max(1, ledShardCount / 2);
    }
    return remainingShardCount-- > 0;
  }

  /** Returns whether this node should give a shard to one with {@code requesterLatencyNs}. */
  synchronized boolean acceptsLatency(long requesterLatencyNs) {
    long ownLatencyNs = Arrays.stream(smoothedLatenciesNsByLoop).max().orElseThrow();
    return requesterLatencyNs <= MAX_LATENCY_RATIO * ownLatencyNs + LATENCY_TOLERANCE_NS;
  }
}
