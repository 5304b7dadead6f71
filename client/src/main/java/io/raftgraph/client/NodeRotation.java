package io.raftgraph.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Spreads calls over nodes in time slices. The calls of one slice share packets, which cost more
 * than the calls, and the rotation balances the nodes without any coordination between clients. Not
 * thread-safe. See journal/compact-checks.md.
 */
final class NodeRotation<N> {
  interface Scorer<N> {
    /** Returns the expected cost of a call, or {@link #UNUSABLE}. */
    double getScore(N node, long nowMs);
  }

  static final double UNUSABLE = Double.POSITIVE_INFINITY;

  // In multiples of the best score. A node's share falls linearly between them.
  static final double FULL_SHARE_SCORE = 1.2;
  static final double NO_SHARE_SCORE = 2;

  // The length is random, so that clients do not rotate in step.
  private static final long MIN_SLICE_MS = 8;
  private static final long MAX_SLICE_MS = 16;

  /** Spreads the calls of one fast client too. */
  private static final int MAX_SLICE_CALL_COUNT = 32;

  private final Scorer<N> scorer;
  private List<N> nodes = List.of();
  private int index = ThreadLocalRandom.current().nextInt(1 << 16);
  private long sliceEndMs;
  private int remainingCallCount;
  private double bestScore;

  NodeRotation(Scorer<N> scorer) {
    this.scorer = scorer;
  }

  void setNodes(List<N> newNodes) {
    nodes = newNodes;
    remainingCallCount = 0;
  }

  /** Returns the node for the next call, or null if none is usable. */
  @Nullable N selectNode(long nowMs) {
    if (remainingCallCount-- > 0
        && nowMs < sliceEndMs
        && scorer.getScore(nodes.get(index), nowMs) < NO_SHARE_SCORE * bestScore) {
      return nodes.get(index);
    }
    return beginSlice(nowMs);
  }

  /** Returns a usable node with a low score other than {@code excluded}, or null. */
  @Nullable N selectOtherNode(@Nullable N excluded, long nowMs) {
    N best = null;
    double lowestScore = UNUSABLE;
    for (N node : nodes) {
      double score = scorer.getScore(node, nowMs) * ThreadLocalRandom.current().nextDouble(1, 2);
      if (score < lowestScore && !node.equals(excluded)) {
        lowestScore = score;
        best = node;
      }
    }
    return best;
  }

  private @Nullable N beginSlice(long nowMs) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    remainingCallCount = 0;
    bestScore = UNUSABLE;
    for (N node : nodes) {
      bestScore = Math.min(bestScore, scorer.getScore(node, nowMs));
    }
    for (int count = nodes.size(); count > 0 && bestScore < UNUSABLE; count--) {
      index = (index + 1) % nodes.size();
      if (scorer.getScore(nodes.get(index), nowMs)
          <= bestScore * random.nextDouble(FULL_SHARE_SCORE, NO_SHARE_SCORE)) {
        sliceEndMs = nowMs + random.nextLong(MIN_SLICE_MS, MAX_SLICE_MS + 1);
        remainingCallCount = MAX_SLICE_CALL_COUNT - 1;
        return nodes.get(index);
      }
    }
    return null;
  }
}
