package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges several edge lists of one vertex into edge order. Reusable. */
final class EdgeMerge {
  /** Bounds the memory of the cursors, and the time to open them. */
  private static final int MAX_LIST_COUNT = 1024;

  private final List<ListCursor> cursors = new ArrayList<>();

  /** The cursors other than {@link #current} that are at an edge. */
  private final PriorityQueue<ListCursor> waitingCursors = new PriorityQueue<>();

  private int listCount;
  private @Nullable ListCursor current;

  void clearLists() {
    listCount = 0;
  }

  /** Adds a list. {@code label} must stay unchanged until {@link #clearLists}. */
  void addList(EdgeDirection direction, Slice label, long expectedEdgeCount) {
    if (listCount == MAX_LIST_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "a step selects more than "
              + MAX_LIST_COUNT
              + " edge lists of one vertex; set its labels");
    }
    if (listCount == cursors.size()) {
      cursors.add(new ListCursor());
    }
    cursors.get(listCount++).selectList(direction, label, expectedEdgeCount);
  }

  int getListCount() {
    return listCount;
  }

  ListCursor getList(int index) {
    return cursors.get(index);
  }

  boolean containsList(EdgeDirection direction, Slice label) {
    return cursors.subList(0, listCount).stream()
        .anyMatch(cursor -> cursor.direction() == direction && cursor.label().equals(label));
  }

  /** Moves before the first edge of the window that follows {@code after}. */
  void open(GraphStore store, Slice vertex, long fromMs, long toMs, @Nullable EdgePosition after) {
    waitingCursors.clear();
    current = null;
    for (int index = 0; index < listCount; index++) {
      ListCursor cursor = cursors.get(index);
      cursor.open(store, vertex, fromMs, toMs, after);
      if (index == 0) {
        current = cursor;
      } else if (cursor.next()) {
        waitingCursors.add(cursor);
      }
    }
  }

  /** Returns the number of edges in the opened lists, regardless of the window. */
  long getDegree() {
    long degree = 0;
    for (int index = 0; index < listCount; index++) {
      degree += cursors.get(index).getDegree();
    }
    return degree;
  }

  /** Returns the newest timestamp of the lists other than the current edge's, or the minimum. */
  long getNextTimestampMs() {
    ListCursor next = waitingCursors.peek();
    return next == null ? Long.MIN_VALUE : next.timestampMs();
  }

  /** Returns the next edge, which is valid until the next call, or null at the end. */
  @Nullable EdgeRow next() {
    if (current != null && current.next()) {
      if (waitingCursors.isEmpty()) {
        return current;
      }
      waitingCursors.add(current);
    }
    current = waitingCursors.poll();
    return current;
  }
}
