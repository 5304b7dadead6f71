package io.raftgraph.protocol;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a slow read is repeated on another node. The delay follows the median latency, which
 * a few slow nodes do not move, and a token bucket bounds the extra load. Not thread-safe. See
 * journal/hedged-reads.md.
 */
public final class HedgePolicy {
  /** An earlier hedge would cost work without saving a time that users notice. */
  public static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** One hedge per 20 reads is 5%. */
  private static final int TOKENS_PER_HEDGE = 20;

  /** A full bucket covers the reads in flight to one node that stalls. */
  private static final int MAX_TOKEN_COUNT = 256 * TOKENS_PER_HEDGE;

  /** Each sample moves the estimate of the median by this fraction, and the first ones by more. */
  private static final int MEDIAN_STEP_DIVISOR = 128;

  private long medianNs = MIN_DELAY_NS;
  private int stepDivisor = 2;
  private int tokenCount = MAX_TOKEN_COUNT / 16;

  /** Records the latency of {@code readCount} reads that ran in parallel. */
  public void recordLatency(long latencyNs, int readCount) {
    long stepNs = medianNs / stepDivisor;
    stepDivisor = Math.min(stepDivisor + 1, MEDIAN_STEP_DIVISOR);
    medianNs += latencyNs > medianNs ? stepNs + 1 : -stepNs;
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + readCount);
  }

  public long getMedianNs() {
    return medianNs;
  }

  /**
   * Returns the age at which a read should be hedged. It doubles as the bucket empties, so that the
   * last tokens go to the slowest reads.
   */
  public long getDelayNs() {
    long delayNs = Math.max(MIN_DELAY_NS, medianNs * 3 / 2);
    return 2 * delayNs - delayNs * tokenCount / MAX_TOKEN_COUNT;
  }

  /** Takes the tokens for {@code hedgeCount} hedges, or returns false if too few remain. */
  public boolean tryAcquireHedges(int hedgeCount) {
    if (tokenCount < hedgeCount * TOKENS_PER_HEDGE) {
      return false;
    }
    tokenCount -= hedgeCount * TOKENS_PER_HEDGE;
    return true;
  }

  /** Records a refusal for overload. If over 5% of the reads are refused, none is hedged. */
  public void recordOverload() {
    tokenCount = Math.max(0, tokenCount - TOKENS_PER_HEDGE);
  }
}
