package io.raftgraph.engine.query.index.operator;

import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import java.util.Arrays;

/** Merges the lists that a step selects at one vertex into edge order. Reusable. */
final class ListMerge {
  static final int END = -1;

  private final IndexReader reader;

  private IndexedEdgeCursor[] cursors = {};
  private boolean[] areAtEdge = {};
  private int listCount;

  /** The list whose edge {@link #nextList} returned last. */
  private int currentList;

  ListMerge(IndexReader reader) {
    this.reader = reader;
  }

  /** Moves before the first edge of the window, and returns the degree regardless of the window. */
  long open(int vertex, IndexStep.EdgeList[] lists, long fromMs, long toMs) {
    if (lists.length > cursors.length) {
      cursors = new IndexedEdgeCursor[lists.length];
      Arrays.setAll(cursors, _ -> new IndexedEdgeCursor(reader));
      areAtEdge = new boolean[lists.length];
    }
    listCount = lists.length;
    currentList = END;
    long degree = 0;
    for (int index = 0; index < listCount; index++) {
      IndexStep.EdgeList list = lists[index];
      cursors[index].open(
          Math.max(vertex, IndexReader.NO_VERTEX), list.label(), list.direction(), fromMs, toMs);
      degree += cursors[index].degree() + cursors[index].getOmittedEdges().getCount();
    }
    return degree;
  }

  /** Throws a {@link FallbackException} unless the lists have all edges from {@code fromMs} on. */
  void requireEdgesFrom(long fromMs) {
    for (int index = 0; index < listCount; index++) {
      if (cursors[index].getOmittedEdges().reaches(fromMs)) {
        throw new FallbackException(FallbackReason.OLDER_EDGES);
      }
    }
  }

  /** Returns the number of stored edges in the window. Call it before {@link #nextList}. */
  long countEdges() {
    long count = 0;
    for (int index = 0; index < listCount; index++) {
      count += cursors[index].countRemaining();
    }
    return count;
  }

  IndexedEdgeCursor getCursor(int listIndex) {
    return cursors[listIndex];
  }

  /** Moves to the next edge, and returns the index of its list. After {@link #END}, open again. */
  int nextList() {
    if (listCount == 1) {
      return cursors[0].next() ? 0 : END;
    }
    int newestList = END;
    for (int index = 0; index < listCount; index++) {
      if (currentList == END || currentList == index) {
        areAtEdge[index] = cursors[index].next();
      }
      if (areAtEdge[index]
          && (newestList == END
              || cursors[index].timestampMs() > cursors[newestList].timestampMs())) {
        newestList = index;
      }
    }
    currentList = newestList;
    return newestList;
  }
}
