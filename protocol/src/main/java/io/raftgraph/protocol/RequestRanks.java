package io.raftgraph.protocol;

/** The values of {@code BatchCall.rank}. */
public final class RequestRanks {
  public static final int MAX_RANK = 63;

  /** 2^64 divided by the golden ratio. */
  private static final long WEYL_INCREMENT = 0x9E3779B97F4A7C15L;

  private RequestRanks() {}

  /** Returns a rank from 1 to {@link #MAX_RANK}. Consecutive keys cover that range evenly. */
  public static int computeRank(long key) {
    long fraction = (key * WEYL_INCREMENT) >>> Integer.SIZE;
    return 1 + (int) ((fraction * MAX_RANK) >>> Integer.SIZE);
  }
}
