package io.raftgraph.engine.query.execution;

/**
 * Estimates how many candidate edges a {@code FilteredExpansion} needs to finish in one round, from
 * the share of recent candidates that passed the same conditions. No result depends on it. Owned by
 * one loop. See journal/vertex-filters.md.
 */
public final class PassRates {
  private static final int SLOT_COUNT = 256;

  /** With fewer samples, the count assumes that about 40% of the candidates pass. */
  private static final int MIN_SAMPLE_COUNT = 256;

  private static final int DEFAULT_CANDIDATE_FACTOR = 3;

  /** Bounds the wasted work on a vertex whose neighbors pass more often than the recent ones. */
  private static final int MAX_CANDIDATE_FACTOR = 24;

  /** Older samples lose half of their weight at this count. */
  private static final int MAX_SAMPLE_COUNT = 16_384;

  /** In standard deviations of the number of matches: about one list in 3,000 has too few. */
  private static final double SAFETY_MARGIN = 3.3;

  private final int[] conditionHashes = new int[SLOT_COUNT];
  private final long[] sampleCounts = new long[SLOT_COUNT];
  private final long[] passCounts = new long[SLOT_COUNT];

  /** Returns a number of candidates among which {@code matchCount} very probably pass. */
  public long estimateCandidateCount(int conditionHash, long matchCount) {
    int slot = conditionHash & (SLOT_COUNT - 1);
    if (conditionHashes[slot] != conditionHash || sampleCounts[slot] < MIN_SAMPLE_COUNT) {
      return getDefaultCandidateCount(matchCount);
    }
    double rate = (passCounts[slot] + 1.0) / (sampleCounts[slot] + 1);
    // Solves mean - SAFETY_MARGIN * sqrt(mean * (1 - rate)) = matchCount for the mean of matches.
    double offset = SAFETY_MARGIN * Math.sqrt(1 - rate) / 2;
    double root = offset + Math.sqrt(offset * offset + matchCount);
    return Math.min((long) Math.ceil(root * root / rate), MAX_CANDIDATE_FACTOR * matchCount);
  }

  public static long getDefaultCandidateCount(long matchCount) {
    return DEFAULT_CANDIDATE_FACTOR * matchCount;
  }

  public void addSamples(int conditionHash, long sampleCount, long passCount) {
    int slot = conditionHash & (SLOT_COUNT - 1);
    if (conditionHashes[slot] != conditionHash) {
      conditionHashes[slot] = conditionHash;
      sampleCounts[slot] = 0;
      passCounts[slot] = 0;
    }
    sampleCounts[slot] += sampleCount;
    passCounts[slot] += passCount;
    while (sampleCounts[slot] > MAX_SAMPLE_COUNT) {
      sampleCounts[slot] /= 2;
      passCounts[slot] /= 2;
    }
  }
}
