package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;
import static java.util.Objects.requireNonNull;

import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The sorted record sets of one delta, each named by its address. A set is a chain of {@link
 * RecordBlocks} and embeds the descriptor of the first. A set that outgrows one block gains a tree
 * over its further blocks and, optionally, entries in an index from identity to block id.
 *
 * <p>Lookups use only the caller's reader, so a frozen delta is safe for concurrent readers.
 */
final class RecordSets {
  static final int SET_BYTES = RecordBlocks.DESCRIPTOR_BYTES + 14;
  static final int MAX_BLOCK_BYTES = 2048;

  private static final int SEARCH_BATCH_BYTES = 256;
  private static final int NO_BLOCK_ID = 0;

  /** The size of the record that was inserted last, from which readers estimate the others. */
  private static final int LAST_RECORD_BYTES = RecordBlocks.DESCRIPTOR_BYTES;

  /** An upper bound of the timestamps of the records and of the tree's keys. */
  private static final int MAX_TIMESTAMP = LAST_RECORD_BYTES + 2;

  private static final int RECORD_COUNT = MAX_TIMESTAMP + 8;

  private final OffHeapArena arena;
  private final NodeArena nodes;

  private final @Nullable OffHeapHashTable identityIndex;

  /** The addresses of the {@link BlockTree}s. */
  private final LongArrayList trees = new LongArrayList();

  /** By tree: an upper bound of the timestamps of its keys. A newer position needs no search. */
  private final LongArrayList maxKeyTimestamps = new LongArrayList();

  private final LongArrayList identityKeys = new LongArrayList();
  private DeltaRecordReader mutationReader = new DeltaRecordReader();

  RecordSets(OffHeapArena arena, NodeArena nodes, @Nullable OffHeapHashTable identityIndex) {
    this.arena = arena;
    this.nodes = nodes;

    this.identityIndex = identityIndex;
  }

  static int getRecordCount(long set) {
    return set == NULL ? 0 : UnsafeApi.getInt(set + RECORD_COUNT);
  }

  /**
   * Returns whether {@code set}, which may be NULL, can have a record that is not older than {@code
   * fromMs}.
   */
  static boolean reachesTime(long set, long fromMs) {
    return getRecordCount(set) > 0 && UnsafeApi.getLong(set + MAX_TIMESTAMP) >= fromMs;
  }

  /** Returns the estimated size of {@code recordCount} records of {@code set}. */
  static int estimateBytes(long set, int recordCount) {
    return recordCount * UnsafeApi.getShort(set + LAST_RECORD_BYTES) * 17 / 16;
  }

  /** Returns the block whose range contains {@code position}, or the first one if it is null. */
  long findBlock(long set, @Nullable EdgeRecord position, SymbolTable labels) {
    if (position == null
        || !hasTree(set)
        || position.timestampMs > maxKeyTimestamps.getLong(getTreeIndex(set))) {
      return set;
    }
    long block = BlockTree.findFloor(getTree(set), position, labels);
    return block == NULL ? set : block;
  }

  /** Moves {@code reader} to the record at {@code position}, if there is one. */
  boolean findPosition(
      long set, EdgeRecord position, SymbolTable labels, DeltaRecordReader reader) {
    return !precedesAll(set, position)
        && findInBlock(findBlock(set, position, labels), position, labels, reader);
  }

  /** Moves {@code reader} to the record with the identity of {@code position}, if there is one. */
  boolean findIdentity(long set, EdgeRecord position, DeltaRecordReader reader) {
    if (!hasTree(set)) {
      return reader.scanBlock(set, position);
    }
    long slot =
        requireNonNull(identityIndex).findFirst(getIdentityKey(set, position.hashIdentity()));
    for (; slot != NULL; slot = OffHeapHashTable.findNext(slot)) {
      int blockId = OffHeapHashTable.getValue(slot);
      long block = blockId == RecordBlocks.getId(set) ? set : nodes.getAddress(blockId);
      if (RecordBlocks.getTreeNumber(block) == RecordBlocks.getTreeNumber(set)
          && reader.scanBlock(block, position)) {
        return true;
      }
    }
    return false;
  }

  /** Adds the memory that {@link #findIdentity} touches first. */
  void addIdentityTargets(long set, long identityHash, CacheLineLoader loader) {
    if (identityIndex != null && hasTree(set)) {
      identityIndex.addHomeSlot(getIdentityKey(set, identityHash), loader);
    } else {
      RecordBlocks.addContent(set, MAX_BLOCK_BYTES, loader);
    }
  }

  /**
   * Adds the memory that {@link #insert} touches first. Returns the block that it will search, or
   * NULL.
   */
  long addInsertionTargets(
      long set, EdgeRecord record, SymbolTable labels, CacheLineLoader loader) {
    if (hasTree(set)) {
      addIdentityTargets(set, record.hashIdentity(), loader);
    }
    boolean isFirst = precedesAll(set, record);
    long block = isFirst ? set : findBlock(set, record, labels);
    if (block != set) {
      loader.addRange(block, RecordBlocks.DESCRIPTOR_BYTES);
      return block;
    }
    if (record.length() <= RecordBlocks.getFreeBytes(set)) {
      // A record that is out of order usually belongs among the first few.
      int searchedBytes = isFirst ? 0 : Math.min(RecordBlocks.getSize(set), 2 * SEARCH_BATCH_BYTES);
      loader.addRange(
          RecordBlocks.getContent(set) - record.length(), record.length() + searchedBytes);
    } else {
      RecordBlocks.addContent(
          set, isFirst && hasTree(set) ? SEARCH_BATCH_BYTES : MAX_BLOCK_BYTES, loader);
    }
    return NULL;
  }

  /**
   * {@code likelyBlock} is NULL, or an earlier result of {@link #addInsertionTargets} for {@code
   * set}.
   */
  void insert(
      long set, long likelyBlock, EdgeRecord record, SymbolTable labels, CacheLineLoader loader) {
    boolean isFirst = precedesAll(set, record);
    while (true) {
      long block = likelyBlock;
      int offset = block == NULL ? 0 : findInsertionOffset(block, record, labels);
      // Only an offset between two records shows that the block is still the right one.
      if (offset == 0 || offset == RecordBlocks.getSize(block)) {
        block = isFirst ? set : findBlock(set, record, labels);
        offset = isFirst ? 0 : findInsertionOffset(block, record, labels);
      }
      int size = RecordBlocks.getSize(block);
      if (size == 0 || size + record.length() <= MAX_BLOCK_BYTES) {
        RecordBlocks.insertBytes(arena, block, offset, record.array, record.start, record.length());
        if (identityIndex != null && hasTree(set)) {
          identityIndex.insert(
              getIdentityKey(set, record.hashIdentity()), RecordBlocks.getId(block));
        }
        break;
      }
      if (!hasTree(set)) {
        createTree(set, loader);
      }
      splitBlock(set, block, offset, record, labels, loader);
    }
    if (isFirst) {
      UnsafeApi.putLong(set + MAX_TIMESTAMP, record.timestampMs);
    }
    UnsafeApi.putInt(set + RECORD_COUNT, getRecordCount(set) + 1);
    UnsafeApi.putShort(set + LAST_RECORD_BYTES, (short) Math.min(record.length(), MAX_BLOCK_BYTES));
  }

  /** Removes the record with the identity of {@code position}, and returns a reused copy of it. */
  @Nullable EdgeRecord removeIdentity(long set, EdgeRecord position, SymbolTable labels) {
    if (!findIdentity(set, position, mutationReader)) {
      return null;
    }
    long block = mutationReader.getBlock();
    EdgeRecord record = mutationReader.record;
    RecordBlocks.removeBytes(block, mutationReader.getRecordOffset(), record.length());
    UnsafeApi.putInt(set + RECORD_COUNT, getRecordCount(set) - 1);
    if (identityIndex != null && hasTree(set)) {
      identityIndex.remove(getIdentityKey(set, record.hashIdentity()), RecordBlocks.getId(block));
    }
    if (block != set && RecordBlocks.getSize(block) == 0) {
      BlockTree.removeFloor(arena, getTree(set), record, labels);
      RecordBlocks.setNext(findBlock(set, record, labels), RecordBlocks.getNext(block));
      RecordBlocks.recycleBuffer(arena, block);
    }
    return record;
  }

  /** Drops the copy of a record that exceeds a block, which invalidates earlier results. */
  void releaseLargeBuffer() {
    if (mutationReader.record.array.length > 4 * MAX_BLOCK_BYTES) {
      mutationReader = new DeltaRecordReader();
    }
  }

  private static boolean precedesAll(long set, EdgeRecord position) {
    return !reachesTime(set, position.timestampMs);
  }

  private boolean findInBlock(
      long block, EdgeRecord position, SymbolTable labels, DeltaRecordReader reader) {
    return findOffset(block, position, labels, reader) < RecordBlocks.getSize(block)
        && reader.record.compare(position, labels) == 0;
  }

  /** Like {@link #findOffset}, but copies no record if the timestamps decide. */
  private int findInsertionOffset(long block, EdgeRecord record, SymbolTable labels) {
    int offset = RecordBlocks.skipNewerRecords(block, record.timestampMs);
    return RecordBlocks.isEndOrOlder(block, offset, record.timestampMs)
        ? offset
        : findOffset(block, record, labels, mutationReader);
  }

  /** Returns the offset of the first record at or after {@code position}, or the block's size. */
  private int findOffset(
      long block, EdgeRecord position, SymbolTable labels, DeltaRecordReader reader) {
    int size = RecordBlocks.getSize(block);
    int offset = RecordBlocks.skipNewerRecords(block, position.timestampMs);
    reader.open(block, offset, SEARCH_BATCH_BYTES);
    for (; offset < size && reader.next(); offset += reader.record.length()) {
      if (reader.record.compare(position, labels) >= 0) {
        return offset;
      }
    }
    return size;
  }

  /** Moves a suffix of {@code block} to a new block, to make room at {@code insertOffset}. */
  private void splitBlock(
      long set,
      long block,
      int insertOffset,
      EdgeRecord inserted,
      SymbolTable labels,
      CacheLineLoader loader) {
    int size = RecordBlocks.getSize(block);
    EdgeRecord boundary =
        mutationReader.open(block, 0, block == set && insertOffset == 0 ? SEARCH_BATCH_BYTES : size)
            .record;
    mutationReader.next();
    // Splitting at the insertion point keeps blocks full when records arrive in sorted order.
    if (insertOffset == size && (RecordBlocks.getNext(block) == NULL || boundary.end == size)) {
      addBlock(block, allocateDescriptor(), inserted, labels);
      return;
    }
    int minPrefixBytes = block == set ? Math.min(insertOffset, size / 2) : size / 2;
    while (boundary.start < minPrefixBytes && boundary.end < size) {
      mutationReader.next();
    }
    int prefixBytes = boundary.start;
    int oldId = RecordBlocks.getId(block);
    if (block == set) {
      // The suffix is the larger part, so it keeps the buffer and the id.
      long newBlock = addBlock(set, oldId, boundary, labels);
      RecordBlocks.moveSuffix(arena, set, prefixBytes, newBlock, MAX_BLOCK_BYTES);
      RecordBlocks.setIds(set, allocateDescriptor(), RecordBlocks.getTreeNumber(set));
      RecordBlocks.insertBytes(arena, set, 0, boundary.array, 0, prefixBytes);
      indexBlock(set, oldId, loader);
    } else {
      long newBlock = addBlock(block, allocateDescriptor(), boundary, labels);
      RecordBlocks.insertBytes(arena, newBlock, 0, boundary.array, prefixBytes, size - prefixBytes);
      RecordBlocks.removeBytes(block, prefixBytes, size - prefixBytes);
      indexBlock(newBlock, oldId, loader);
    }
  }

  /**
   * Links the unused descriptor {@code blockId} after {@code previous}, and returns its address.
   */
  private long addBlock(long previous, int blockId, EdgeRecord lowerBound, SymbolTable labels) {
    long block = nodes.getAddress(blockId);
    RecordBlocks.setIds(block, blockId, RecordBlocks.getTreeNumber(previous));
    RecordBlocks.setNext(block, RecordBlocks.getNext(previous));
    RecordBlocks.setNext(previous, block);
    BlockTree.addBlock(arena, getTree(block), lowerBound, block, labels);
    int treeIndex = getTreeIndex(block);
    maxKeyTimestamps.setLong(
        treeIndex, Math.max(maxKeyTimestamps.getLong(treeIndex), lowerBound.timestampMs));
    return block;
  }

  private int allocateDescriptor() {
    return nodes.allocateNode(RecordBlocks.DESCRIPTOR_BYTES);
  }

  private void createTree(long set, CacheLineLoader loader) {
    trees.addLong(BlockTree.createTree(arena));
    maxKeyTimestamps.addLong(Long.MIN_VALUE);
    RecordBlocks.setIds(set, allocateDescriptor(), trees.size());
    indexBlock(set, NO_BLOCK_ID, loader);
  }

  /** Maps the identities in {@code block} to its id, instead of {@code oldId} or no entry. */
  private void indexBlock(long block, int oldId, CacheLineLoader loader) {
    if (identityIndex == null) {
      return;
    }
    identityKeys.clear();
    mutationReader.open(block);
    while (mutationReader.nextInBlock()) {
      long key = getIdentityKey(block, mutationReader.record.hashIdentity());
      identityKeys.addLong(key);
      identityIndex.addHomeSlot(key, loader);
    }
    loader.loadAddresses();
    for (int index = 0; index < identityKeys.size(); index++) {
      if (oldId == NO_BLOCK_ID) {
        identityIndex.insert(identityKeys.getLong(index), RecordBlocks.getId(block));
      } else {
        identityIndex.replaceValue(identityKeys.getLong(index), oldId, RecordBlocks.getId(block));
      }
    }
  }

  private static long getIdentityKey(long block, long identityHash) {
    return OffHeapHashTable.toKey(
        identityHash + RecordBlocks.getTreeNumber(block) * ListId.HASH_MULTIPLIER);
  }

  private static boolean hasTree(long set) {
    return RecordBlocks.getTreeNumber(set) != 0;
  }

  private long getTree(long block) {
    return trees.getLong(getTreeIndex(block));
  }

  private static int getTreeIndex(long block) {
    return RecordBlocks.getTreeNumber(block) - 1;
  }
}
