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
  private static final int PARTITION_BITS = 8;
  static final int PARTITION_COUNT = 1 << PARTITION_BITS;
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
  void addMutations(byte[] array, int length) {
    for (int offset = 0; offset < length; ) {
      int end = skipMutation(array, offset);
      appendToPartition(readPartition(array, offset), array, offset, end);
      offset = end;
    }
  }

  void addMutations(PartitionedMutations mutations) {
    byte[] array = mutations.batch.output.array();
    int[] bounds = mutations.bounds;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      appendToPartition(partition, array, bounds[partition], bounds[partition + 1]);
    }
  }

  private void appendToPartition(int partition, byte[] array, int offset, int end) {
    Delta target = store.deltas[0];
    sizeBytes += end - offset;
    while (offset < end) {
      Block block = tails[partition];
      int firstLength = skipMutation(array, offset) - offset;
      if (block == null || block.target != target || block.capacity - block.length < firstLength) {
        block = appendBlock(partition, new Block(target, Math.max(firstLength, BLOCK_BYTES)));
      }
      int maxEnd = offset + block.capacity - block.length;
      int length = (end <= maxEnd ? end : findLastBoundary(array, offset, maxEnd)) - offset;
      OffHeapArena.copyFromHeap(array, offset, length, block.address + block.length);
      block.length += length;
      offset += length;
    }
  }

  /** Returns the start of the mutation that contains the byte at {@code maxOffset}. */
  private int findLastBoundary(byte[] array, int offset, int maxOffset) {
    for (int end = offset; end <= maxOffset; end = skipMutation(array, end)) {
      offset = end;
    }
    return offset;
  }

  private int skipMutation(byte[] array, int offset) {
    return Varints.skipDelimited(array, list.wrap(array, offset + 1).end());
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

  /** Returns the first non-empty partition in a range of hashes, or -1. */
  int findPartition(int firstHash, int lastHash) {
    int partition = usedPartitions.nextSetBit(getPartition(firstHash));
    return partition > getPartition(lastHash) ? -1 : partition;
  }

  void applyPartition(int partition) {
    while (heads[partition] != null) {
      applyFirstBlock(partition);
    }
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

  /** Returns the partition of the mutation at {@code offset}. */
  static int readPartition(byte[] array, int offset) {
    return getPartition(ShortRanges.getInt(array, offset + 1));
  }

  private static int getPartition(int vertexHash) {
    return vertexHash >>> (Integer.SIZE - 1 - PARTITION_BITS);
  }
}
