package io.raftgraph.client;

import io.raftgraph.protocol.HedgePolicy;
import java.util.concurrent.TimeUnit;

/** How fast one node answers this client's reads. Owned by the client's loop. */
final class ReadLatency {
  private static final int SMOOTHING_DIVISOR = 16;

  /** A sample after this long without one has half of the weight. */
  private static final long SPARSE_SAMPLE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Smaller differences between nodes do not matter. */
  private static final long BASE_SCORE_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A sample counts as at most this many hedge delays, so that one large read changes little. */
  private static final int MAX_SAMPLE_DELAY_COUNT = 4;

  /**
   * The first reads include the time to connect and to load classes. They also raise the median, so
   * that cannot bound them.
   */
  private static final int WARM_UP_SAMPLE_COUNT = 2;

  /** From this lag, a node gets only as many new reads as it answers. */
  private static final long MAX_LAG_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Lets new reads pass a large one, and show that the node has no lag. */
  private static final int MIN_BACKLOG_COUNT = 32;

  private static final int OVERDUE_MEDIAN_COUNT = 4;
  private static final long REFUSAL_MEMORY_NS = TimeUnit.SECONDS.toNanos(1);

  private final HedgePolicy policy;

  /** 0 before the first sample that follows the warm-up. */
  private long averageNs;

  private int sampleCount;

  private long sampleTimeNs;

  /** When the newest read that has been answered was sent. */
  private long answeredAttemptNs;

  private boolean isStalled;
  private boolean hasMaxLag;
  private long refusalMemoryEndNs;

  /** The unanswered calls that make the node's lag {@link #MAX_LAG_NS}, while it has that lag. */
  private int maxUnansweredCount = Integer.MAX_VALUE;

  ReadLatency(HedgePolicy policy, long nowNs) {
    this.policy = policy;
    this.sampleTimeNs = nowNs;
    this.answeredAttemptNs = nowNs;
    this.refusalMemoryEndNs = nowNs;
  }

  void recordResponse(long attemptNs, long nowNs) {
    policy.recordLatency(nowNs - attemptNs, 1);
    addSample(Math.min(nowNs - attemptNs, getMaxSampleNs()), attemptNs, nowNs);
  }

  /** Records a refusal for overload. It is quick, but counts as the slowest response. */
  void recordRefusal(long attemptNs, long nowNs) {
    addSample(getMaxSampleNs(), attemptNs, nowNs);
    refusalMemoryEndNs = nowNs + REFUSAL_MEMORY_NS;
  }

  boolean hasRefusedRecently(long nowNs) {
    return nowNs - refusalMemoryEndNs < 0;
  }

  /** Returns whether a further call would lengthen a queue that is already too long. */
  boolean isBacklogFull(int unansweredCount) {
    maxUnansweredCount =
        hasMaxLag
            ? Math.min(maxUnansweredCount, unansweredCount + MIN_BACKLOG_COUNT)
            : Integer.MAX_VALUE;
    return unansweredCount >= maxUnansweredCount;
  }

  /** Returns whether the node has answered a read that was sent after {@code attemptNs}. */
  boolean hasAnsweredLaterRead(long attemptNs) {
    return answeredAttemptNs - attemptNs > 0;
  }

  /**
   * Returns whether a read that was sent at {@code attemptNs} waits for the node or its link, and
   * not just for its own work.
   */
  boolean isOverdue(long attemptNs, long nowNs) {
    return !hasAnsweredLaterRead(attemptNs)
        && nowNs - attemptNs > OVERDUE_MEDIAN_COUNT * policy.getMedianNs();
  }

  private void addSample(long sampleNs, long attemptNs, long nowNs) {
    if (sampleCount < WARM_UP_SAMPLE_COUNT) {
      sampleCount++;
    } else if (averageNs == 0) {
      averageNs = Math.min(sampleNs, policy.getMedianNs());
    } else {
      averageNs +=
          (sampleNs - averageNs)
              / (nowNs - sampleTimeNs > SPARSE_SAMPLE_GAP_NS ? 2 : SMOOTHING_DIVISOR);
    }
    sampleTimeNs = nowNs;
    answeredAttemptNs += Math.max(0, attemptNs - answeredAttemptNs);
    isStalled = false;
  }

  /**
   * Returns for how long the node has answered no newer read, and updates {@link #isStalled}. A
   * node that works on one large read answers later ones, and so has no lag.
   *
   * @param oldestAgeNs the age of the oldest unanswered read, or 0
   */
  long updateLag(long oldestAgeNs, long nowNs) {
    long lagNs = Math.min(oldestAgeNs, nowNs - answeredAttemptNs);
    hasMaxLag = lagNs >= MAX_LAG_NS;
    isStalled = lagNs >= Math.max(HedgePolicy.MIN_DELAY_NS, policy.getDelayNs() * 3 / 4);
    return lagNs;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Returns a positive number that is proportional to the expected cost of a read. */
  long getScoreNs() {
    return BASE_SCORE_NS + (averageNs == 0 ? policy.getMedianNs() : averageNs);
  }

  private long getMaxSampleNs() {
    return MAX_SAMPLE_DELAY_COUNT * policy.getDelayNs();
  }
}
