package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import org.agrona.UnsafeApi;

/**
 * Operations on a B+ tree of two levels that maps the lower bounds of a set's blocks to their
 * descriptors. A tree is named by its address. It lives wholly in the arena of its delta, because
 * with long keys it is as large as the blocks.
 */
final class BlockTree {
  private static final int MAX_LEAF_ENTRIES = 128;

  /** Holds the bounds that precede all entries of {@link #ROOT}. */
  private static final int FIRST_LEAF = 0;

  /** Maps the first bound of each other leaf, none of which is empty, to that leaf. */
  private static final int ROOT = BoundArrays.DESCRIPTOR_BYTES;

  private BlockTree() {}

  static long createTree(OffHeapArena arena) {
    return allocateZeros(arena, 2 * BoundArrays.DESCRIPTOR_BYTES);
  }

  /** Returns the block with the last bound that is not after {@code position}, or NULL. */
  static long findFloor(long tree, EdgeRecord position, SymbolTable labels) {
    long leaf = getLeaf(tree, BoundArrays.findFloor(tree + ROOT, position, labels));
    int index = BoundArrays.findFloor(leaf, position, labels);
    return index < 0 ? NULL : BoundArrays.getValue(leaf, index);
  }

  static void addBlock(
      OffHeapArena arena, long tree, EdgeRecord lowerBound, long block, SymbolTable labels) {
    int rootIndex = BoundArrays.findFloor(tree + ROOT, lowerBound, labels);
    long leaf = getLeaf(tree, rootIndex);
    BoundArrays.insertPosition(
        arena, leaf, BoundArrays.findFloor(leaf, lowerBound, labels) + 1, lowerBound, block);
    if (BoundArrays.getSize(leaf) == MAX_LEAF_ENTRIES) {
      long upper = allocateZeros(arena, BoundArrays.DESCRIPTOR_BYTES);
      BoundArrays.moveUpperHalf(arena, leaf, upper);
      BoundArrays.insertChild(arena, tree + ROOT, rootIndex + 1, upper);
    }
  }

  /** Removes the block that {@link #findFloor} returns, which must exist. */
  static void removeFloor(OffHeapArena arena, long tree, EdgeRecord position, SymbolTable labels) {
    int rootIndex = BoundArrays.findFloor(tree + ROOT, position, labels);
    long leaf = getLeaf(tree, rootIndex);
    int index = BoundArrays.findFloor(leaf, position, labels);
    BoundArrays.removePosition(arena, leaf, index);
    if (index == 0 && rootIndex >= 0) {
      BoundArrays.removeEntry(tree + ROOT, rootIndex);
      if (BoundArrays.getSize(leaf) > 0) {
        BoundArrays.insertChild(arena, tree + ROOT, rootIndex, leaf);
      } else {
        BoundArrays.recycleBuffer(arena, leaf);
        arena.recycleBuffer(leaf, BoundArrays.DESCRIPTOR_BYTES);
      }
    }
  }

  private static long getLeaf(long tree, int rootIndex) {
    return rootIndex < 0 ? tree + FIRST_LEAF : BoundArrays.getValue(tree + ROOT, rootIndex);
  }

  private static long allocateZeros(OffHeapArena arena, int byteCount) {
    long address = arena.allocateBuffer(byteCount);
    UnsafeApi.setMemory(address, byteCount, (byte) 0);
    return address;
  }
}
