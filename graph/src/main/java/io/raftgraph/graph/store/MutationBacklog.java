package io.raftgraph.graph.store;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Encoded mutations that belong to a store but are not yet in its deltas, partitioned by vertex
 * hash. A mutation reads and writes only its own vertex, so partitions may be applied in any order,
 * and the data of one partition fits the processor's cache. Not thread-safe.
 */
@SuppressWarnings("ReferenceEquality")
final class MutationBacklog {
  private static final int PARTITION_BITS = 10;
  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int BATCH_SIZE = 32;
  static final int BLOCK_BYTES = 16 << 10;

  /** Consecutive mutations of one partition for the layer {@code target}. */
  private static final class Block {
    final Delta target;
    final int capacity;
    final long address;
    int length;
    @Nullable Block next;

    Block(Delta target, int capacity) {
      this.target = target;
      this.capacity = capacity;
      this.address = BlockPool.SHARED.allocateBlock(capacity);
    }
  }

  private final GraphStore store;
  private final @Nullable Block[] heads = new Block[PARTITION_COUNT];
  private final @Nullable Block[] tails = new Block[PARTITION_COUNT];
  private final BitSet usedPartitions = new BitSet();
  private final WireWriter buffer = new WireWriter();
  private final ListId list = new ListId();
  private final CacheLineLoader loader = new CacheLineLoader();
  private final long[] batchAddresses = new long[BATCH_SIZE];
  private final int[] batchLengths = new int[BATCH_SIZE];
  private int nextPartition;
  private long sizeBytes;
  private long liveBytes;

  MutationBacklog(GraphStore store) {
    this.store = store;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Adds whole mutations for the store's active delta. */
  void addMutations(byte[] array, int offset, int end) {
    sizeBytes += end - offset;
    while (offset < end) {
      offset = addBatch(array, offset, end);
    }
  }

  /**
   * Returns the offset after the batch. Its targets are loaded first, so that their cache misses
   * overlap.
   */
  private int addBatch(byte[] array, int startOffset, int end) {
    Delta target = store.deltas[0];
    int count = 0;
    for (int offset = startOffset; offset < end && count < BATCH_SIZE; count++) {
      int length = Varints.skipDelimited(array, list.wrap(array, offset + 1).end()) - offset;
      int partition = getPartition(list.vertexHash);
      Block block = tails[partition];
      if (block == null || block.target != target || block.capacity - block.length < length) {
        block = appendBlock(partition, new Block(target, Math.max(length, BLOCK_BYTES)));
      }
      batchAddresses[count] = block.address + block.length;
      batchLengths[count] = length;
      loader.addRange(batchAddresses[count], length);
      block.length += length;
      offset += length;
    }
    loader.loadAddresses();
    int offset = startOffset;
    for (int index = 0; index < count; index++) {
      OffHeapArena.copyFromHeap(array, offset, batchLengths[index], batchAddresses[index]);
      offset += batchLengths[index];
    }
    return offset;
  }

  /**
   * Counts added live mutations. Returns their total, and resets it, once that is a whole block.
   */
  long countLiveBytes(int byteCount) {
    liveBytes += byteCount;
    long dueBytes = liveBytes >= Math.min(BLOCK_BYTES, sizeBytes) ? liveBytes : 0;
    liveBytes -= dueBytes;
    return dueBytes;
  }

  /** Applies at least {@code byteCount} bytes, or all. */
  void applyBytes(long byteCount) {
    for (long targetBytes = Math.max(0, sizeBytes - byteCount); sizeBytes > targetBytes; ) {
      int partition = usedPartitions.nextSetBit(nextPartition);
      nextPartition = partition < 0 ? usedPartitions.nextSetBit(0) : partition;
      applyFirstBlock(nextPartition);
    }
  }

  /** Applies the first non-empty partition in a range of hashes. Returns false if there is none. */
  boolean applyPartition(int firstHash, int lastHash) {
    int partition = usedPartitions.nextSetBit(getPartition(firstHash));
    if (partition < 0 || partition > getPartition(lastHash)) {
      return false;
    }
    while (heads[partition] != null) {
      applyFirstBlock(partition);
    }
    return true;
  }

  void free() {
    while (!usedPartitions.isEmpty()) {
      removeFirstBlock(usedPartitions.nextSetBit(0));
    }
  }

  private Block appendBlock(int partition, Block block) {
    Block tail = tails[partition];
    if (tail == null) {
      heads[partition] = block;
      usedPartitions.set(partition);
    } else {
      tail.next = block;
    }
    tails[partition] = block;
    return block;
  }

  private void applyFirstBlock(int partition) {
    Block block = requireNonNull(heads[partition]);
    buffer.clear().reserve(block.length + ShortRanges.MAX_BYTES);
    OffHeapArena.copyToHeap(block.address, buffer.array(), block.length);
    removeFirstBlock(partition);
    // The layers above the target hold nothing of this partition yet.
    Delta[] layers = store.deltas;
    store.deltas =
        Arrays.copyOfRange(layers, Arrays.asList(layers).indexOf(block.target), layers.length);
    store.modificationCount++;
    try {
      MutationApplier.applyMutations(store, buffer.array(), 0, block.length);
    } finally {
      store.deltas = layers;
    }
  }

  private void removeFirstBlock(int partition) {
    Block block = requireNonNull(heads[partition]);
    heads[partition] = block.next;
    if (block.next == null) {
      tails[partition] = null;
      usedPartitions.clear(partition);
    }
    sizeBytes -= block.length;
    BlockPool.SHARED.freeBlock(block.address, block.capacity);
  }

  private static int getPartition(int vertexHash) {
    return vertexHash >>> (Integer.SIZE - 1 - PARTITION_BITS);
  }
}
