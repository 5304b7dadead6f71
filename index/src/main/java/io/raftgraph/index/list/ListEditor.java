package io.raftgraph.index.list;

import static io.raftgraph.index.list.ListFormat.ENTRY_BYTES;

import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.index.memory.References;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next version of a list. It copies the path to each changed leaf, and shares all other
 * nodes with the former version. Reusable.
 */
public final class ListEditor {
  public static final int NO_RANK = -1;

  private final TreeWriter tree;
  private final LongConsumer retirer;
  private final LeafSplicer splicer = new LeafSplicer();
  private final WireWriter splicedLeaf = new WireWriter();
  private final Supplier<ObjectArena> arena;
  private final EdgeBuffer edges = new EdgeBuffer();

  private int columnCount;

  // The tree that is being edited. The root is NULL while it is empty.
  private long root;
  private int height;
  private int degree;

  /**
   * {@code arena} returns that of the list being edited. {@code retirer} gets each node that the
   * new version does not share.
   */
  public ListEditor(Supplier<ObjectArena> arena, LongConsumer retirer) {
    tree = new TreeWriter(arena);
    this.arena = arena;
    this.retirer = retirer;
  }

  /**
   * Replaces the content of {@code output} by the edited list, which has no bytes if it is empty.
   *
   * @param list the address of the stored list, or 0
   * @param removedRank the edge to remove, or {@link #NO_RANK}
   * @param inserted holds the edge to insert, if it has one, and gives the number of columns
   * @param insertedRank the rank of the inserted edge in the result
   */
  public void editList(
      long list, int removedRank, EdgeBuffer inserted, int insertedRank, WireWriter output) {
    columnCount = inserted.getColumnCount();
    output.clear();
    boolean hasInsertion = inserted.getEdgeCount() > 0;
    if (list != 0 && ListFormat.isTree(list)) {
      root = ListFormat.getRoot(list);
      height = ListFormat.getHeight(list);
      degree = ListFormat.getDegree(list);
      // Inserting first keeps the tree from being empty in between.
      if (hasInsertion) {
        boolean followsRemoved = removedRank != NO_RANK && removedRank < insertedRank;
        editTree(followsRemoved ? insertedRank + 1 : insertedRank, inserted);
      }
      if (removedRank != NO_RANK) {
        editTree(hasInsertion && insertedRank <= removedRank ? removedRank + 1 : removedRank, null);
      }
    } else if (list != 0
        && splicer.trySplice(
            list,
            columnCount,
            removedRank,
            hasInsertion ? inserted : null,
            insertedRank,
            ListFormat.MAX_INLINE_BYTES,
            output)) {
      return;
    } else {
      output.clear();
      edges.reset(columnCount);
      if (list != 0) {
        edges.appendLeaf(list);
      }
      if (removedRank != NO_RANK) {
        edges.removeEdge(removedRank);
      }
      if (hasInsertion) {
        edges.insertEdge(insertedRank, inserted);
      }
      if (tree.tryWriteInline(edges, output)) {
        return;
      }
      tree.storeLeaves(edges, 0, edges.getEdgeCount());
      takeRoot(0);
    }
    if (root != References.NULL) {
      ListFormat.writeTree(root, height, degree, ListFormat.hasIdentities(list), output);
    }
  }

  /** Zeroes the copies of keys and values that this editor holds. */
  public void clearBuffers() {
    edges.clearBuffers();
    tree.clearBuffers();
    Arrays.fill(splicedLeaf.array(), (byte) 0);
  }

  /** Inserts an edge at {@code rank}, or removes that edge if {@code inserted} is null. */
  private void editTree(int rank, @Nullable EdgeBuffer inserted) {
    editNode(root, height, rank, inserted);
    takeRoot(height);
    while (height > 0 && ListFormat.getChildCount(root) == 1) {
      long child = ListFormat.getChild(References.getAddress(root));
      retirer.accept(root);
      root = child;
      height--;
    }
  }

  private void takeRoot(int oldHeight) {
    height = tree.storeRoot(oldHeight);
    NodeBuffer level = tree.getLevel(height);
    boolean isEmpty = level.getEntryCount() == 0;
    root = isEmpty ? References.NULL : level.getChild(0);
    degree = isEmpty ? 0 : level.getEdgeCount(0);
    level.clear();
  }

  /** Appends the nodes that replace {@code node} to their level. */
  private void editNode(long node, int nodeHeight, int rank, @Nullable EdgeBuffer inserted) {
    if (nodeHeight == 0) {
      editLeaf(References.getAddress(node), rank, inserted);
    } else {
      editInnerNode(node, nodeHeight, rank, inserted);
    }
    retirer.accept(node);
  }

  private void editLeaf(long leaf, int index, @Nullable EdgeBuffer inserted) {
    int removedIndex = inserted == null ? index : NO_RANK;
    if (splicer.trySplice(
        leaf, columnCount, removedIndex, inserted, index, ListFormat.MAX_LEAF_BYTES, splicedLeaf)) {
      tree.getLevel(0)
          .addEntry(
              arena.get().storeObject(splicedLeaf),
              splicer.getNewestTimestampMs(splicedLeaf),
              splicedLeaf.array()[0]);
      return;
    }
    edges.reset(columnCount).appendLeaf(leaf);
    if (inserted == null) {
      edges.removeEdge(index);
    } else {
      edges.insertEdge(index, inserted);
    }
    tree.storeLeaves(edges, 0, edges.getEdgeCount());
  }

  private void editInnerNode(long node, int nodeHeight, int rank, @Nullable EdgeBuffer inserted) {
    int childCount = ListFormat.getChildCount(node);
    int childIndex = 0;
    int childRank = rank;
    long entry = References.getAddress(node);
    while (childIndex < childCount - 1 && childRank >= ListFormat.getEdgeCount(entry)) {
      childRank -= ListFormat.getEdgeCount(entry);
      entry += ENTRY_BYTES;
      childIndex++;
    }
    NodeBuffer children = tree.getLevel(nodeHeight - 1);
    children.copyEntries(node, 0, childIndex);
    editNode(ListFormat.getChild(entry), nodeHeight - 1, childRank, inserted);
    int nextIndex = childIndex + 1;
    if (inserted == null && !tryMergeLastNodes(nodeHeight - 1) && nextIndex < childCount) {
      children.copyEntries(node, nextIndex, ++nextIndex);
      tryMergeLastNodes(nodeHeight - 1);
    }
    children.copyEntries(node, nextIndex, childCount);
    tree.storeParents(nodeHeight - 1);
  }

  /** Merges the last two nodes of a level if they together fill at most two thirds of one. */
  private boolean tryMergeLastNodes(int nodeHeight) {
    NodeBuffer level = tree.getLevel(nodeHeight);
    int count = level.getEntryCount();
    if (count < 2) {
      return false;
    }
    long left = level.getChild(count - 2);
    long right = level.getChild(count - 1);
    int mergedBytes = References.getSize(left) + References.getSize(right);
    int mergedEdgeCount = level.getEdgeCount(count - 2) + level.getEdgeCount(count - 1);
    if (nodeHeight == 0
        ? mergedBytes > ListFormat.MAX_LEAF_BYTES * 2 / 3
            || mergedEdgeCount > ListFormat.MAX_LEAF_EDGES * 2 / 3
        : mergedBytes > ListFormat.MAX_CHILD_COUNT * ENTRY_BYTES * 2 / 3) {
      return false;
    }
    level.removeLastEntries(2);
    if (nodeHeight == 0) {
      edges.reset(columnCount).appendLeaf(References.getAddress(left));
      edges.appendLeaf(References.getAddress(right));
      tree.storeLeaves(edges, 0, edges.getEdgeCount());
    } else {
      tree.getLevel(nodeHeight - 1).copyEntries(left, 0, ListFormat.getChildCount(left));
      tree.getLevel(nodeHeight - 1).copyEntries(right, 0, ListFormat.getChildCount(right));
      tree.storeParents(nodeHeight - 1);
    }
    retirer.accept(left);
    retirer.accept(right);
    return true;
  }
}
