package io.raftgraph.index.list;

import static io.raftgraph.index.list.ListFormat.MAX_CHILD_COUNT;

import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.function.Supplier;

/** Stores the new nodes of one list, from the leaves up. Reusable. */
final class TreeWriter {
  private final Supplier<ObjectArena> arena;
  private final WireWriter leafBuffer = new WireWriter();

  /** By height: the stored nodes that have no parent yet. */
  private final NodeBuffer[] levels = new NodeBuffer[ListFormat.MAX_HEIGHT + 1];

  TreeWriter(Supplier<ObjectArena> arena) {
    this.arena = arena;
    Arrays.setAll(levels, _ -> new NodeBuffer());
  }

  NodeBuffer getLevel(int height) {
    return levels[height];
  }

  /** Appends {@code edges} as an inline list and returns true, unless they are too large. */
  boolean tryWriteInline(EdgeBuffer edges, WireWriter output) {
    if (edges.getEdgeCount() == 0) {
      return true;
    }
    int start = output.size();
    if (edges.getEdgeCount() <= ListFormat.MAX_LEAF_EDGES) {
      edges.encodeLeaf(0, edges.getEdgeCount(), output);
      if (output.size() - start <= ListFormat.MAX_INLINE_BYTES) {
        return true;
      }
    }
    output.truncate(start);
    return false;
  }

  /** Stores the edges from {@code start} to before {@code end}, halving them until they fit. */
  void storeLeaves(EdgeBuffer edges, int start, int end) {
    int count = end - start;
    if (count == 0) {
      return;
    }
    if (count <= ListFormat.MAX_LEAF_EDGES) {
      edges.encodeLeaf(start, end, leafBuffer.clear());
      if (count == 1 || leafBuffer.size() <= ListFormat.MAX_LEAF_BYTES) {
        levels[0].addEntry(
            arena.get().storeObject(leafBuffer), edges.getValue(start, Columns.TIMESTAMP), count);
        return;
      }
    }
    storeLeaves(edges, start, start + count / 2);
    storeLeaves(edges, start + count / 2, end);
  }

  /** Stores the parents of the nodes of {@code height}, with equal shares of them. */
  void storeParents(int height) {
    NodeBuffer children = levels[height];
    int childCount = children.getEntryCount();
    int parentCount = Math.ceilDiv(childCount, MAX_CHILD_COUNT);
    for (int parent = 0; parent < parentCount; parent++) {
      children.storeNode(
          parent * childCount / parentCount,
          (parent + 1) * childCount / parentCount,
          arena.get(),
          levels[height + 1]);
    }
    children.clear();
  }

  /**
   * Adds levels above {@code height}, the only one with nodes, until one has a single node, and
   * returns its height.
   */
  int storeRoot(int height) {
    int rootHeight = height;
    while (levels[rootHeight].getEntryCount() > 1) {
      storeParents(rootHeight++);
    }
    return rootHeight;
  }

  void clearBuffers() {
    Arrays.fill(leafBuffer.array(), (byte) 0);
  }
}
