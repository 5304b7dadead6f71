package io.raftgraph.engine.query.routing;

import io.raftgraph.protocol.ShardRouting;
import java.util.Arrays;

/** Groups the items of a hop by shard, in linear time. Owned by one loop. */
public final class ShardGrouper {
  public static final int MAX_ITEM_COUNT = 1024;
  private static final short NO_ITEM = -1;

  /** By shard; all {@link #NO_ITEM} between calls. */
  private final short[] firstItems;

  private final short[] nextItems = new short[MAX_ITEM_COUNT];

  public ShardGrouper(int shardCount) {
    firstItems = new short[shardCount];
    Arrays.fill(firstItems, NO_ITEM);
  }

  /** Returns the indexes of {@code vertexHashes}, with those of one shard adjacent. */
  public short[] groupItems(long[] vertexHashes) {
    for (short item = 0; item < vertexHashes.length; item++) {
      int shard = ShardRouting.getShard(vertexHashes[item], firstItems.length);
      nextItems[item] = firstItems[shard];
      firstItems[shard] = item;
    }
    short[] groupedItems = new short[vertexHashes.length];
    int groupedCount = 0;
    for (long vertexHash : vertexHashes) {
      int shard = ShardRouting.getShard(vertexHash, firstItems.length);
      for (short item = firstItems[shard]; item != NO_ITEM; item = nextItems[item]) {
        groupedItems[groupedCount++] = item;
      }
      firstItems[shard] = NO_ITEM;
    }
    return groupedItems;
  }
}
