package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import java.util.ArrayList;
import java.util.List;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The sorted record sets of one delta, each named by its address. A set is a chain of {@link
 * RecordBlocks} and embeds the descriptor of the first. A set that outgrows one block gains a tree
 * over its further blocks and, optionally, entries in an index from identity to timestamp.
 *
 * <p>Lookups use only the caller's reader, so a frozen delta is safe for concurrent readers.
 */
final class RecordSets {
  static final int SET_BYTES = RecordBlocks.DESCRIPTOR_BYTES + 16;
  static final int MAX_BLOCK_BYTES = 2048;

  private static final int SEARCH_BATCH_BYTES = 256;

  /** An upper bound of the timestamps of the records and of the tree's keys. */
  private static final int MAX_TIMESTAMP = RecordBlocks.DESCRIPTOR_BYTES;

  private static final int RECORD_COUNT = MAX_TIMESTAMP + 8;

  /** One more than the index in {@link #trees}, or 0. */
  private static final int TREE_NUMBER = RECORD_COUNT + 4;

  private final OffHeapArena arena;
  private final SymbolTable labels;
  private final @Nullable OffHeapHashTable identityIndex;

  private final List<BlockTree> trees = new ArrayList<>();

  /** By tree: an upper bound of the timestamps of its keys. A newer position needs no search. */
  private final LongArrayList maxKeyTimestamps = new LongArrayList();

  private final DeltaRecordReader mutationReader = new DeltaRecordReader();

  RecordSets(OffHeapArena arena, SymbolTable labels, @Nullable OffHeapHashTable identityIndex) {
    this.arena = arena;
    this.labels = labels;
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

  /** Returns the block whose range contains {@code position}, or the first one if it is null. */
  long findBlock(long set, @Nullable EdgeRecord position) {
    if (position == null
        || !hasTree(set)
        || position.timestampMs > maxKeyTimestamps.getLong(getTreeIndex(set))) {
      return set;
    }
    long block = getTree(set).findFloor(position);
    return block == NULL ? set : block;
  }

  /** Moves {@code reader} to the record at {@code position}, if there is one. */
  boolean findPosition(long set, EdgeRecord position, DeltaRecordReader reader) {
    return !precedesAll(set, position) && findInBlock(findBlock(set, position), position, reader);
  }

  /**
   * Moves {@code reader} to the record with the identity of {@code position}, if there is one.
   * Overwrites the timestamp of {@code position}.
   */
  boolean findIdentity(long set, EdgeRecord position, DeltaRecordReader reader) {
    if (!hasTree(set) || identityIndex == null) {
      return reader.open(set).scanForIdentity(position, Integer.MAX_VALUE);
    }
    long slot = identityIndex.findFirst(getIdentityKey(set, position.hashIdentity()));
    for (; slot != NULL; slot = OffHeapHashTable.findNext(slot)) {
      position.timestampMs = OffHeapHashTable.getValue(slot);
      if (findPosition(set, position, reader)) {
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
  long addInsertionTargets(long set, EdgeRecord record, CacheLineLoader loader) {
    if (hasTree(set)) {
      addIdentityTargets(set, record.hashIdentity(), loader);
    }
    boolean isFirst = precedesAll(set, record);
    long block = isFirst ? set : findBlock(set, record);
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

  void insert(long set, EdgeRecord record, CacheLineLoader loader) {
    boolean isFirst = precedesAll(set, record);
    while (true) {
      long block = isFirst ? set : findBlock(set, record);
      int offset = isFirst ? 0 : findInsertionOffset(block, record);
      int size = RecordBlocks.getSize(block);
      if (size == 0 || size + record.length() <= MAX_BLOCK_BYTES) {
        RecordBlocks.insertBytes(arena, block, offset, record.array, record.start, record.length());
        break;
      }
      if (!hasTree(set)) {
        createTree(set, loader);
      }
      splitBlock(set, block, offset, record);
    }
    if (isFirst) {
      UnsafeApi.putLong(set + MAX_TIMESTAMP, record.timestampMs);
    }
    UnsafeApi.putInt(set + RECORD_COUNT, getRecordCount(set) + 1);
    indexIdentity(set, record);
  }

  /** Removes the record at {@code position}, and returns whether there was one. */
  boolean remove(long set, EdgeRecord position) {
    if (precedesAll(set, position)) {
      return false;
    }
    long block = findBlock(set, position);
    if (!findInBlock(block, position, mutationReader)) {
      return false;
    }
    RecordBlocks.removeBytes(
        block, mutationReader.getRecordOffset(), mutationReader.record.length());
    UnsafeApi.putInt(set + RECORD_COUNT, getRecordCount(set) - 1);
    if (identityIndex != null && hasTree(set)) {
      identityIndex.remove(getIdentityKey(set, position.hashIdentity()), position.timestampMs);
    }
    if (block != set && RecordBlocks.getSize(block) == 0) {
      getTree(set).removeFloor(position);
      RecordBlocks.setNext(findBlock(set, position), RecordBlocks.getNext(block));
      RecordBlocks.recycleBuffer(arena, block);
    }
    return true;
  }

  private static boolean precedesAll(long set, EdgeRecord position) {
    return !reachesTime(set, position.timestampMs);
  }

  private boolean findInBlock(long block, EdgeRecord position, DeltaRecordReader reader) {
    return findOffset(block, position, reader) < RecordBlocks.getSize(block)
        && reader.record.compare(position, labels) == 0;
  }

  /** Like {@link #findOffset}, but copies no record if the timestamps decide. */
  private int findInsertionOffset(long block, EdgeRecord record) {
    int offset = RecordBlocks.skipNewerRecords(block, record.timestampMs);
    return RecordBlocks.isEndOrOlder(block, offset, record.timestampMs)
        ? offset
        : findOffset(block, record, mutationReader);
  }

  /** Returns the offset of the first record at or after {@code position}, or the block's size. */
  private int findOffset(long block, EdgeRecord position, DeltaRecordReader reader) {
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
  private void splitBlock(long set, long block, int insertOffset, EdgeRecord inserted) {
    int size = RecordBlocks.getSize(block);
    EdgeRecord boundary =
        mutationReader.open(block, 0, insertOffset == 0 ? SEARCH_BATCH_BYTES : size).record;
    mutationReader.next();
    // Splitting at the insertion point keeps blocks full when records arrive in sorted order.
    boolean appends =
        insertOffset == size && (RecordBlocks.getNext(block) == NULL || boundary.end == size);
    long newBlock = arena.allocateNode(RecordBlocks.DESCRIPTOR_BYTES);
    if (insertOffset == 0) {
      RecordBlocks.moveContent(arena, block, newBlock, MAX_BLOCK_BYTES);
    } else if (!appends) {
      while (boundary.start < size / 2 && boundary.end < size) {
        mutationReader.next();
      }
      int movedBytes = size - boundary.start;
      RecordBlocks.insertBytes(arena, newBlock, 0, boundary.array, boundary.start, movedBytes);
      RecordBlocks.removeBytes(block, boundary.start, movedBytes);
    }
    RecordBlocks.setNext(newBlock, RecordBlocks.getNext(block));
    RecordBlocks.setNext(block, newBlock);
    EdgeRecord lowerBound = appends ? inserted : boundary;
    getTree(set).addBlock(lowerBound, newBlock);
    int treeIndex = getTreeIndex(set);
    maxKeyTimestamps.setLong(
        treeIndex, Math.max(maxKeyTimestamps.getLong(treeIndex), lowerBound.timestampMs));
  }

  private void createTree(long set, CacheLineLoader loader) {
    trees.add(new BlockTree(labels));
    maxKeyTimestamps.addLong(Long.MIN_VALUE);
    UnsafeApi.putInt(set + TREE_NUMBER, trees.size());
    if (identityIndex == null) {
      return;
    }
    long[] keysAndTimestamps = new long[2 * getRecordCount(set)];
    mutationReader.open(set);
    for (int index = 0; mutationReader.next(); index += 2) {
      keysAndTimestamps[index] = getIdentityKey(set, mutationReader.record.hashIdentity());
      keysAndTimestamps[index + 1] = mutationReader.record.timestampMs;
      identityIndex.addHomeSlot(keysAndTimestamps[index], loader);
    }
    loader.loadAddresses();
    for (int index = 0; index < keysAndTimestamps.length; index += 2) {
      identityIndex.insert(keysAndTimestamps[index], keysAndTimestamps[index + 1]);
    }
  }

  private void indexIdentity(long set, EdgeRecord record) {
    if (identityIndex != null && hasTree(set)) {
      identityIndex.insert(getIdentityKey(set, record.hashIdentity()), record.timestampMs);
    }
  }

  private static long getIdentityKey(long set, long identityHash) {
    long treeHash = UnsafeApi.getInt(set + TREE_NUMBER) * 0x9E3779B97F4A7C15L;
    return OffHeapHashTable.toKey(identityHash + treeHash);
  }

  private static boolean hasTree(long set) {
    return UnsafeApi.getInt(set + TREE_NUMBER) != 0;
  }

  private BlockTree getTree(long set) {
    return trees.get(getTreeIndex(set));
  }

  private static int getTreeIndex(long set) {
    return UnsafeApi.getInt(set + TREE_NUMBER) - 1;
  }
}
