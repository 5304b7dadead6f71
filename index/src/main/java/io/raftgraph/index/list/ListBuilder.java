package io.raftgraph.index.list;

import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.protocol.wire.WireWriter;

/** Builds lists with full nodes from edges that arrive in edge order. Reusable. */
public final class ListBuilder {
  private final TreeWriter tree;

  /** The height of the highest level with nodes, or -1. */
  private int maxHeight = -1;

  public ListBuilder(ObjectArena arena) {
    tree = new TreeWriter(() -> arena);
  }

  /** Returns whether {@code edges} fill a leaf, with room for a few more. */
  public static boolean fillsLeaf(EdgeBuffer edges) {
    return edges.getEdgeCount() >= ListFormat.MAX_LEAF_EDGES * 7 / 8
        || edges.estimateLeafBytes() >= ListFormat.MAX_LEAF_BYTES * 7 / 8;
  }

  /** Appends at least one edge to the list. */
  public void addEdges(EdgeBuffer edges) {
    tree.storeLeaves(edges, 0, edges.getEdgeCount());
    storeFullLevels();
  }

  /** Appends {@code leaf}, an object of the arena, to the list. */
  public void addLeaf(long leaf, long newestTimestampMs, int edgeCount) {
    tree.getLevel(0).addEntry(leaf, newestTimestampMs, edgeCount);
    storeFullLevels();
  }

  /** Appends the list, which ends with {@code lastEdges}, to {@code output}. */
  public void finishList(EdgeBuffer lastEdges, WireWriter output) {
    if (maxHeight < 0 && tree.tryWriteInline(lastEdges, output)) {
      return;
    }
    tree.storeLeaves(lastEdges, 0, lastEdges.getEdgeCount());
    finishTree(output);
  }

  /** Appends the list, which has at least one leaf, to {@code output}. */
  public void finishTree(WireWriter output) {
    for (int height = 0; height < maxHeight; height++) {
      tree.storeParents(height);
    }
    int height = tree.storeRoot(Math.max(0, maxHeight));
    NodeBuffer root = tree.getLevel(height);
    ListFormat.writeTree(root.getChild(0), height, root.getEdgeCount(0), false, output);
    root.clear();
    maxHeight = -1;
  }

  private void storeFullLevels() {
    int height = 0;
    while (tree.getLevel(height).getEntryCount() >= ListFormat.MAX_CHILD_COUNT) {
      tree.storeParents(height++);
    }
    maxHeight = Math.max(maxHeight, height);
  }
}
