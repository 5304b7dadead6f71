package io.raftgraph.index.dictionary;

import io.raftgraph.index.memory.Epochs;
import io.raftgraph.index.memory.MemoryAccount;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Gives each vertex that a record or an edge half names a dense id: its index within its shard,
 * followed by the bits of the shard. Ids are reference-counted, and reused. Thread-safe; each
 * thread looks up ids with a {@link VertexLookups}.
 */
public final class VertexDictionary {
  public static final int NO_VERTEX = -1;

  /** Below its limit, the ids of a shard leave room for the entries that are being applied. */
  private static final int RESERVED_ID_SHARE = 4;

  private static final int MAX_INDEX_BITS = 29;

  private record RetiredMemory(long epoch, Runnable reclaimer) {}

  final LabelTable labels = new LabelTable();
  final DictionaryShard[] shards;

  private final Epochs epochs;
  private final int shardBits;
  private final int maxShardVertexCount;
  private final Queue<RetiredMemory> retired = new ConcurrentLinkedQueue<>();
  private final ReentrantLock reclaimLock = new ReentrantLock();
  private volatile boolean lacksIds;

  public VertexDictionary(int shardCount, MemoryAccount account, Epochs epochs) {
    this.epochs = epochs;
    shardBits = Integer.SIZE - Integer.numberOfLeadingZeros(shardCount - 1);
    maxShardVertexCount = 1 << Math.min(MAX_INDEX_BITS, Integer.SIZE - 1 - shardBits);
    shards = new DictionaryShard[shardCount];
    Arrays.setAll(shards, _ -> new DictionaryShard(account, maxShardVertexCount, this::retire));
  }

  /** Returns the number of low bits of an id that are its shard. */
  public int getShardBits() {
    return shardBits;
  }

  public int getShard(int vertex) {
    return vertex & ((1 << shardBits) - 1);
  }

  /** Returns the dense index of {@code vertex} within its shard. */
  public int getIndex(int vertex) {
    return vertex >>> shardBits;
  }

  public int getVertex(int shard, int index) {
    return (index << shardBits) | shard;
  }

  public long getVertexCount() {
    return Arrays.stream(shards).mapToLong(DictionaryShard::getVertexCount).sum();
  }

  /** Returns whether a shard has nearly used all of its ids. */
  public boolean lacksIds() {
    if (lacksIds) {
      lacksIds = Arrays.stream(shards).anyMatch(this::isNearlyFull);
    }
    return lacksIds;
  }

  /**
   * Frees up to {@code maxCount} slots and tables that no thread can read, and returns whether
   * there may be more of them.
   */
  public boolean reclaimMemory(int maxCount) {
    if (retired.isEmpty()) {
      return false;
    }
    if (!reclaimLock.tryLock()) {
      return true;
    }
    try {
      long oldestEpoch = epochs.getOldestEpoch(Epochs.DICTIONARY_SCOPE);
      for (int count = 0; count < maxCount; count++) {
        RetiredMemory first = retired.peek();
        if (first == null || first.epoch() >= oldestEpoch) {
          return false;
        }
        retired.remove().reclaimer().run();
      }
      return true;
    } finally {
      reclaimLock.unlock();
    }
  }

  /** Returns whether memory that was retired up to {@code epoch} may remain. */
  public boolean hasRetiredMemory(long epoch) {
    return retired.stream().anyMatch(memory -> memory.epoch() <= epoch);
  }

  /** No thread may use the dictionary any more. */
  public void freeMemory() {
    while (!retired.isEmpty()) {
      retired.remove().reclaimer().run();
    }
    for (DictionaryShard shard : shards) {
      shard.freeMemory();
    }
  }

  void checkIdSupply(DictionaryShard shard) {
    if (isNearlyFull(shard)) {
      lacksIds = true;
    }
  }

  private boolean isNearlyFull(DictionaryShard shard) {
    return shard.getVertexCount() > maxShardVertexCount - maxShardVertexCount / RESERVED_ID_SHARE;
  }

  private void retire(Runnable reclaimer) {
    retired.add(new RetiredMemory(epochs.advanceEpoch(), reclaimer));
  }
}
