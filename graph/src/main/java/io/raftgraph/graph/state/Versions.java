package io.raftgraph.graph.state;

/** The version of a change is its sequence plus an offset for the epoch of its shard. */
public final class Versions {
  /**
   * Each epoch adds 2^38 to the versions, so they exceed those of fewer lost changes than that.
   * With 15 bits of epoch, the offset is below 2^53, and so exact in every JSON parser.
   */
  private static final int EPOCH_SHIFT = 38;

  private Versions() {}

  public static long getOffset(int epoch) {
    return (long) epoch << EPOCH_SHIFT;
  }

  public static int getEpoch(long version) {
    return (int) (version >>> EPOCH_SHIFT);
  }
}
