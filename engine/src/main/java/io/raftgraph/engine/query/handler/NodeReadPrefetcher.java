package io.raftgraph.engine.query.handler;

import io.raftgraph.engine.query.message.NodeReadRequest;
import io.raftgraph.engine.runtime.NodeFailures;
import io.raftgraph.engine.shard.ReplicaView;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.graph.store.CacheLineLoader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.graph.traversal.ReadPrefetcher;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Loads what a batch of {@link NodeReadHandler}'s requests will read into the processor's cache:
 * first the cached list heads, and then the other lists from their stores.
 */
final class NodeReadPrefetcher {
  private final ReplicaViews views;
  private final int shardCount;
  private final NodeFailures failures;
  private ReadPrefetcher lists = new ReadPrefetcher();
  private final CacheLineLoader loader = new CacheLineLoader();
  private final WireReader input = new WireReader();
  private final Slice item = new Slice();
  private final List<ReplicaView> lockedViews = new ArrayList<>();

  // For each list head of the batch: its hash, and the offsets of its parameters and its item.
  private final long[] headHashes = new long[Long.SIZE];
  private final int[] parameterOffsets = new int[Long.SIZE];
  private final int[] itemOffsets = new int[Long.SIZE];
  private int headCount;

  /** Pairs of the same offsets, for the items that are read from a store. */
  private final IntArrayList storeItems = new IntArrayList();

  /** The shards whose lock was not available in this batch. */
  private final BitSet busyShards = new BitSet();

  NodeReadPrefetcher(ReplicaViews views, int shardCount, NodeFailures failures) {
    this.failures = failures;
    this.shardCount = shardCount;
    this.views = views;
  }

  /**
   * Adds the parameters and the items that remain in {@code request}, and returns the item count.
   */
  int addRequest(WireReader request) {
    try {
      return addItems(request);
    } catch (RuntimeException e) {
      abandonBatch(e);
      return 1;
    }
  }

  private int addItems(WireReader request) {
    int parameterOffset = request.position();
    boolean namesLists = lists.selectLists(request);
    int itemCount = 0;
    for (; request.hasRemaining(); itemCount++) {
      int itemOffset = request.position();
      long vertexHash = NodeReadRequest.readVertexHash(request);
      request.skip(request.readVarint32());
      LocalRead.readArgument(request);
      if (namesLists && !lists.readsCache()) {
        addStoreItem(parameterOffset, itemOffset);
      } else if (namesLists) {
        if (headCount == headHashes.length) {
          loadHeads();
        }
        headHashes[headCount] = lists.hashCacheEntry(vertexHash);
        parameterOffsets[headCount] = parameterOffset;
        itemOffsets[headCount++] = itemOffset;
      }
    }
    return itemCount;
  }

  /** Loads what was added from {@code requests}, and starts a new batch. */
  void loadBatch(byte[] requests) {
    busyShards.clear();
    try {
      loadItems(requests);
    } catch (RuntimeException e) {
      abandonBatch(e);
    }
  }

  /** The reads of the batch then run without a prefetch. */
  private void abandonBatch(RuntimeException cause) {
    failures.recordFailure("a prefetch", cause);
    lists = new ReadPrefetcher();
    headCount = 0;
    storeItems.clear();
    loadLists();
  }

  private void loadItems(byte[] requests) {
    loadHeads();
    for (int index = 0; index < storeItems.size(); index += 2) {
      lists.selectLists(seek(requests, storeItems.getInt(index)));
      addLists(seek(requests, storeItems.getInt(index + 1)));
      if (lists.isFull()) {
        loadLists();
      }
    }
    storeItems.clear();
    loadLists();
  }

  /** Like {@link ReplicaView#tryBeginRead}, but waits at most once per shard and batch. */
  boolean tryBeginRead(int shard, ReplicaView view) {
    if (!busyShards.get(shard) && view.tryBeginRead()) {
      return true;
    }
    busyShards.set(shard);
    return false;
  }

  private void loadHeads() {
    long hits = views.getListCache().prefetchEntries(headHashes, headCount, loader);
    for (int index = 0; index < headCount; index++) {
      if ((hits & (1L << index)) == 0) {
        addStoreItem(parameterOffsets[index], itemOffsets[index]);
      }
    }
    headCount = 0;
  }

  private void addStoreItem(int parameterOffset, int itemOffset) {
    storeItems.addInt(parameterOffset);
    storeItems.addInt(itemOffset);
  }

  private WireReader seek(byte[] requests, int offset) {
    return input.wrap(requests, offset, requests.length - offset);
  }

  private void addLists(WireReader request) {
    int shard = ShardRouting.getShard(NodeReadRequest.readVertexHash(request), shardCount);
    ReplicaView view = views.get(shard);
    if (view == null || !tryLockForBatch(shard, view)) {
      return;
    }
    item.readDelimited(request);
    if (lists.readsCache()) {
      lists.addCacheMiss(view.getGraph(), item);
    } else {
      lists.addListsOfVertex(view.getGraph(), item, LocalRead.readArgument(request));
    }
  }

  /** Takes each lock once per batch, and holds none while it waits for an update. */
  private boolean tryLockForBatch(int shard, ReplicaView view) {
    if (lockedViews.contains(view)) {
      return true;
    }
    if (view.getGraph().hasPendingUpdate()) {
      loadLists();
    }
    return tryBeginRead(shard, view) && lockedViews.add(view);
  }

  private void loadLists() {
    lists.loadLists();
    while (!lockedViews.isEmpty()) {
      lockedViews.removeLast().endRead();
    }
  }
}
