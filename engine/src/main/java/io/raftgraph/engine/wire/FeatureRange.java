package io.raftgraph.engine.wire;

import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;

/**
 * The feature levels that a release supports. A level fixes the peer messages, the system values
 * and the file formats that nodes may write; see docs/internals/upgrades.md.
 */
public record FeatureRange(int min, int max) {
  /** The levels of this release. */
  public static final FeatureRange SUPPORTED = new FeatureRange(1, 2);

  /** Returns the cluster's level. A map of a release up to 0.3.0 has none. */
  public static int getLevel(ClusterMap map) {
    return Math.max(ShardState.FIRST_FEATURE_LEVEL, map.getFeatureLevel());
  }

  public boolean contains(int level) {
    return level >= min && level <= max;
  }

  /**
   * Throws CONDITION_FAILED unless this range contains {@code level}.
   *
   * @param subject what has that level, such as "the cluster"
   */
  public void requireLevel(String subject, int level) {
    if (!contains(level)) {
      throw createError(subject, level);
    }
  }

  /** Returns the error of {@link #requireLevel}. */
  public RaftGraphException createError(String subject, int level) {
    return new RaftGraphException(
        ErrorCode.CONDITION_FAILED,
        "%s has feature level %d, but this release supports %s; %s"
            .formatted(
                subject,
                level,
                this,
                level > max
                    ? "a finalized upgrade cannot be rolled back, so start a release that supports level "
                        + level
                    : "first upgrade to a release that supports the levels %d and %d, and run 'raftgraph admin finalize'"
                        .formatted(level, level + 1)));
  }

  @Override
  public String toString() {
    return min == max ? "only level " + min : "the levels " + min + " to " + max;
  }
}
