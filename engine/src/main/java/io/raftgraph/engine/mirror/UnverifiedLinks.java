package io.raftgraph.engine.mirror;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The links on which a shard's only replica has mirrors, but has not yet learned the target's last
 * version. Each record bounds the versions that this history has sent. Without it, the next process
 * would take every version up to its own for sent, and so miss that its disk was restored.
 */
final class UnverifiedLinks {
  private static final int FEATURE_LEVEL = 2;

  private UnverifiedLinks() {}

  /** Records {@code maxSentVersion} unless the link has a bound. Requires a writable leader. */
  static void recordBound(Replica leader, int targetShard, long maxSentVersion) {
    if (leader.getState().getFeatureLevel() >= FEATURE_LEVEL
        && getBound(leader, targetShard) == Long.MAX_VALUE) {
      WireWriter value = new WireWriter().writeLong(getPlanId(leader)).writeLong(maxSentVersion);
      leader.getEvaluator().setSystemValue(createKey(targetShard), value.toByteArray());
    }
  }

  /**
   * Returns {@link Long#MAX_VALUE} without a bound. A rebuild also copies mirrors, so it voids one.
   */
  static long getBound(Replica leader, int targetShard) {
    SystemValue value = leader.getEvaluator().getSystemValue(createKey(targetShard));
    if (value == null) {
      return Long.MAX_VALUE;
    }
    WireReader input = new WireReader(value.bytes());
    return input.readLong() == getPlanId(leader) ? input.readLong() : Long.MAX_VALUE;
  }

  /** Requires a writable leader. */
  static void deleteBound(Replica leader, int targetShard) {
    leader.getEvaluator().setSystemValue(createKey(targetShard), null);
  }

  private static long getPlanId(Replica leader) {
    return leader.getLoop().getTopology().getPlanId();
  }

  private static String createKey(int targetShard) {
    return SystemKeys.UNVERIFIED_LINK_PREFIX + targetShard;
  }
}
