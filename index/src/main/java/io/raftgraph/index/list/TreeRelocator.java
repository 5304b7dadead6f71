package io.raftgraph.index.list;

import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.index.memory.References;
import java.util.function.LongConsumer;
import org.agrona.UnsafeApi;

/**
 * Copies the nodes of a tree out of evacuating chunks, in bounded steps. A copy equals its
 * original, so it replaces it in place, and readers may see either.
 */
public final class TreeRelocator {
  private final ObjectArena arena;
  private final LongConsumer retirer;

  /** The leaves before this rank have been examined. */
  private int nextRank;

  private int endRank;

  public TreeRelocator(ObjectArena arena, LongConsumer retirer) {
    this.arena = arena;
    this.retirer = retirer;
  }

  /**
   * Relocates the nodes with edges from {@code fromRank} to before {@code toRank}, and returns the
   * root, which the caller stores if it has moved.
   */
  public long relocateNodes(long tree, int fromRank, int toRank) {
    nextRank = fromRank;
    endRank = toRank;
    return relocateNode(ListFormat.getRoot(tree), ListFormat.getHeight(tree), 0);
  }

  private long relocateNode(long node, int height, int startRank) {
    long result = node;
    if (arena.isEvacuating(node)) {
      result = arena.copyObject(node);
      retirer.accept(node);
    }
    int childCount = height == 0 ? 0 : ListFormat.getChildCount(node);
    int childRank = startRank;
    for (int index = 0; index < childCount && childRank < endRank; index++) {
      long entry = References.getAddress(result) + (long) index * ListFormat.ENTRY_BYTES;
      int edgeCount = ListFormat.getEdgeCount(entry);
      if (childRank + edgeCount > nextRank) {
        long child = ListFormat.getChild(entry);
        long relocated = relocateNode(child, height - 1, childRank);
        if (relocated != child) {
          UnsafeApi.putLongRelease(null, entry, relocated);
        }
      }
      childRank += edgeCount;
    }
    return result;
  }
}
