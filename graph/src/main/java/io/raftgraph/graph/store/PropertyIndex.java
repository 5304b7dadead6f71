package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.PropertyIndexBlocks.BLOCK_BYTES;
import static io.raftgraph.graph.store.PropertyIndexBlocks.allocateBlock;
import static io.raftgraph.graph.store.PropertyIndexBlocks.appendEntries;
import static io.raftgraph.graph.store.PropertyIndexBlocks.compareEntry;
import static io.raftgraph.graph.store.PropertyIndexBlocks.countPrecedingEntries;
import static io.raftgraph.graph.store.PropertyIndexBlocks.freeBlock;
import static io.raftgraph.graph.store.PropertyIndexBlocks.getEntryCount;
import static io.raftgraph.graph.store.PropertyIndexBlocks.getUsedBytes;

import org.agrona.collections.LongArrayList;

/**
 * A sorted multiset of (property key, vertex hash) for one label and property. It has one entry for
 * each row with that property whose hash is below {@link #builtHashLimit}. Not thread-safe.
 */
final class PropertyIndex {
  /** Exceeds every vertex hash. */
  static final long COMPLETE_HASH_LIMIT = Integer.MAX_VALUE + 1L;

  /** The position before the entry {@code entryIndex} of a block, or at that block's end. */
  private record Position(int blockIndex, int entryIndex) {}

  final Slice property;
  long builtHashLimit;

  /** Whether the index was emptied for lack of memory, and is not to be built. */
  boolean isDropped;

  /** In key order. None is empty. */
  private final LongArrayList blocks = new LongArrayList();

  PropertyIndex(Slice property) {
    this.property = property;
  }

  boolean isComplete() {
    return builtHashLimit == COMPLETE_HASH_LIMIT;
  }

  boolean isBuilding() {
    return !isDropped && !isComplete();
  }

  void drop() {
    freeBlocks();
    builtHashLimit = 0;
    isDropped = true;
  }

  long getMemoryBytes() {
    return (long) blocks.size() * BLOCK_BYTES;
  }

  void addEntry(Slice key, int vertexHash) {
    if (blocks.isEmpty()) {
      blocks.addLong(allocateBlock());
    }
    int blockIndex = findBlock(key, vertexHash);
    while (!PropertyIndexBlocks.hasCapacityFor(blocks.getLong(blockIndex), key)) {
      splitBlock(blockIndex);
      blockIndex = findBlock(key, vertexHash);
    }
    long block = blocks.getLong(blockIndex);
    PropertyIndexBlocks.insertEntry(
        block, countPrecedingEntries(block, key, vertexHash), key, vertexHash);
  }

  /** Removes one such entry, which must exist. */
  void removeEntry(Slice key, int vertexHash) {
    Position position = findPosition(key, vertexHash);
    int blockIndex = position.blockIndex();
    int entryIndex = position.entryIndex();
    if (blockIndex < blocks.size() && entryIndex == getEntryCount(blocks.getLong(blockIndex))) {
      blockIndex++;
      entryIndex = 0;
    }
    if (blockIndex == blocks.size()
        || compareEntry(blocks.getLong(blockIndex), entryIndex, key, vertexHash) != 0) {
      throw new IllegalStateException(
          "the index of property '%s' lacks the entry of a stored row"
              .formatted(property.toUtf8String()));
    }
    long block = blocks.getLong(blockIndex);
    PropertyIndexBlocks.removeEntry(block, entryIndex);
    if (getEntryCount(block) == 0) {
      freeBlock(blocks.removeAt(blockIndex));
    } else if (getUsedBytes(block) < BLOCK_BYTES / 4) {
      mergeIfSparse(blockIndex);
      mergeIfSparse(blockIndex - 1);
    }
  }

  /** Returns about how many entries {@code range} has, without visiting its inner blocks. */
  long estimateEntryCount(PropertyKeyRange range) {
    if (blocks.isEmpty()) {
      return 0;
    }
    Position start = findPosition(range.start(), 0);
    Position end = findPosition(range.end(), 0);
    long startBlockEntryCount = getEntryCount(blocks.getLong(start.blockIndex()));
    return startBlockEntryCount * (end.blockIndex() - start.blockIndex())
        + end.entryIndex()
        - start.entryIndex();
  }

  /**
   * Offers the hashes of {@code range} to {@code candidates}.
   *
   * @return the number of visited blocks, or -1 if more than {@code maxBlockCount} are needed
   */
  int collectHashes(PropertyKeyRange range, CandidateHashes candidates, int maxBlockCount) {
    if (blocks.isEmpty()) {
      return 0;
    }
    // The entries of one key are in hash order, so only a part of them is read.
    boolean isSorted = range.hasSingleKey();
    Position start = findPosition(range.start(), isSorted ? candidates.getMinHash() : 0);
    Position end = findPosition(range.end(), 0);
    if (!isSorted && end.blockIndex() - start.blockIndex() >= maxBlockCount) {
      return -1;
    }
    int blockCount = 0;
    for (int blockIndex = start.blockIndex(); blockIndex <= end.blockIndex(); blockIndex++) {
      blockCount++;
      long block = blocks.getLong(blockIndex);
      int endIndex = blockIndex == end.blockIndex() ? end.entryIndex() : getEntryCount(block);
      int index = blockIndex == start.blockIndex() ? start.entryIndex() : 0;
      for (; index < endIndex; index++) {
        if (!candidates.offerHash(PropertyIndexBlocks.getVertexHash(block, index)) && isSorted) {
          return blockCount;
        }
      }
    }
    return blockCount;
  }

  void freeBlocks() {
    blocks.forEachOrderedLong(PropertyIndexBlocks::freeBlock);
    blocks.clear();
  }

  /** Returns the position after all entries that precede the given one. */
  private Position findPosition(Slice key, int vertexHash) {
    int blockIndex = findBlock(key, vertexHash);
    return new Position(
        blockIndex,
        blocks.isEmpty() ? 0 : countPrecedingEntries(blocks.getLong(blockIndex), key, vertexHash));
  }

  /** Returns the last block whose first entry precedes the given one, or else 0. */
  private int findBlock(Slice key, int vertexHash) {
    int low = 0;
    for (int high = blocks.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (compareEntry(blocks.getLong(middle), 0, key, vertexHash) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void splitBlock(int blockIndex) {
    long block = blocks.getLong(blockIndex);
    int count = getEntryCount(block);
    blocks.setLong(blockIndex, appendEntries(block, 0, count / 2, allocateBlock()));
    blocks.addLong(blockIndex + 1, appendEntries(block, count / 2, count, allocateBlock()));
    freeBlock(block);
  }

  /** Merges a block with its successor if both exist and together fill at most half a block. */
  private void mergeIfSparse(int blockIndex) {
    if (blockIndex < 0 || blockIndex + 1 >= blocks.size()) {
      return;
    }
    long block = blocks.getLong(blockIndex);
    long successor = blocks.getLong(blockIndex + 1);
    if (getUsedBytes(block) + getUsedBytes(successor) <= BLOCK_BYTES / 2) {
      appendEntries(successor, 0, getEntryCount(successor), block);
      freeBlock(blocks.removeAt(blockIndex + 1));
    }
  }
}
