package io.raftgraph.engine.admission;

import java.util.concurrent.TimeUnit;

/**
 * The number of requests that one loop may start per round. It keeps the rounds of a saturated loop
 * near a target length. Confined to that loop.
 *
 * <p>Each round has a new budget, and a loop with queued requests begins the next one at once. So
 * the budget never leaves the loop idle, and no wait for a peer or a disk can reduce it. See
 * journal/admission.md.
 */
final class StartBudget {
  /** Keeps a share for the loop's own clients, whatever else lengthens its rounds. */
  static final int MIN_SIZE = 8;

  static final int INITIAL_SIZE = 128;

  /** A shorter run of rounds with a shortage is a burst. */
  static final long MIN_OVERLOAD_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_SIZE = 4096;

  private final double targetRoundNs;
  private final AdaptiveLimit limit = new AdaptiveLimit(MIN_SIZE, MAX_SIZE);
  private int remainingCount = INITIAL_SIZE;
  private boolean hasShortage;

  /** The total length of the consecutive rounds that had a shortage. */
  private long shortageNs;

  StartBudget(long targetRoundNs) {
    this.targetRoundNs = Math.max(1, targetRoundNs);
    limit.setValue(INITIAL_SIZE);
  }

  int getSize() {
    return (int) limit.getValue();
  }

  boolean isOverloaded() {
    return shortageNs >= MIN_OVERLOAD_NS;
  }

  /** Takes one start from the budget of this round, or records a shortage and returns false. */
  boolean tryAcquireStart() {
    if (remainingCount == 0) {
      hasShortage = true;
      return false;
    }
    remainingCount--;
    return true;
  }

  /** Renews the budget after a round that took {@code roundNs}. */
  void endRound(long roundNs) {
    // A short round that left a part of the budget does not show that a larger one is safe.
    if (hasShortage || roundNs > targetRoundNs) {
      limit.update(roundNs / targetRoundNs);
    }
    // One long pause is no overload.
    shortageNs = hasShortage ? shortageNs + Math.min(roundNs, MIN_OVERLOAD_NS / 4) : 0;
    hasShortage = false;
    remainingCount = getSize();
  }
}
