package io.raftgraph.engine.query.execution;

import org.agrona.collections.Long2LongHashMap;

/**
 * The newest state of each shard that the hops of one request have seen. A later hop of a leader
 * read may use another replica, but no older state.
 */
public final class ObservedIndexes {
  private final Long2LongHashMap earlierHops = new Long2LongHashMap(0);
  private final Long2LongHashMap currentHop = new Long2LongHashMap(0);

  public void beginHop() {
    currentHop.forEachLong(
        (shard, index) -> earlierHops.put(shard, Math.max(index, earlierHops.get(shard))));
    currentHop.clear();
  }

  public void addIndex(int shard, long appliedIndex) {
    if (appliedIndex > currentHop.get(shard)) {
      currentHop.put(shard, appliedIndex);
    }
  }

  /** Returns the highest index at which any hop has read {@code shard}. */
  public long getMaxIndex(int shard) {
    return Math.max(earlierHops.get(shard), currentHop.get(shard));
  }

  /** Returns the index that a replica of {@code shard} must have applied for the current hop. */
  public long getMinIndex(int shard) {
    return earlierHops.get(shard);
  }
}
