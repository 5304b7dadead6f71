package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import java.util.ArrayList;
import java.util.List;

/** A B+ tree of two levels that maps the lower bounds of a set's blocks to their descriptors. */
final class BlockTree {
  private static final int MAX_LEAF_ENTRIES = 128;

  /** Holds the bounds that precede all entries of {@link #root}. */
  private final PositionArray firstLeaf = new PositionArray();

  /** Maps the first bound of each non-empty element of {@link #otherLeaves} to its index. */
  private final PositionArray root = new PositionArray();

  private final List<PositionArray> otherLeaves = new ArrayList<>();

  /** Returns the block with the last bound that is not after {@code position}, or NULL. */
  long findFloor(EdgeRecord position, SymbolTable labels) {
    PositionArray leaf = getLeaf(root.findFloor(position, labels));
    int index = leaf.findFloor(position, labels);
    return index < 0 ? NULL : leaf.getValue(index);
  }

  void addBlock(EdgeRecord lowerBound, long block, SymbolTable labels) {
    int rootIndex = root.findFloor(lowerBound, labels);
    PositionArray leaf = getLeaf(rootIndex);
    leaf.insertEntry(leaf.findFloor(lowerBound, labels) + 1, lowerBound.copySortKey(), block);
    if (leaf.size() == MAX_LEAF_ENTRIES) {
      PositionArray upper = leaf.removeUpperHalf();
      root.insertEntry(rootIndex + 1, upper.getPosition(0), otherLeaves.size());
      otherLeaves.add(upper);
    }
  }

  /** Removes the block that {@link #findFloor} returns, which must exist. */
  void removeFloor(EdgeRecord position, SymbolTable labels) {
    int rootIndex = root.findFloor(position, labels);
    PositionArray leaf = getLeaf(rootIndex);
    int index = leaf.findFloor(position, labels);
    leaf.removeEntry(index);
    if (index == 0 && rootIndex >= 0) {
      long leafIndex = root.getValue(rootIndex);
      root.removeEntry(rootIndex);
      if (leaf.size() > 0) {
        root.insertEntry(rootIndex, leaf.getPosition(0), leafIndex);
      }
    }
  }

  private PositionArray getLeaf(int rootIndex) {
    return rootIndex < 0 ? firstLeaf : otherLeaves.get((int) root.getValue(rootIndex));
  }
}
