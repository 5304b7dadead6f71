package io.raftgraph.graph.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest changes of an edge's timestamp in one store, which move the edge within its list. A
 * paged read uses them to tell whether an edge crossed its position between two pages. An edge that
 * one update deletes and puts again also moves.
 *
 * <p>It is bounded and only in memory, so its answers err towards a move. It is guarded like the
 * layers of its {@link GraphStore}.
 */
public final class EdgeMoves {
  static final int MAX_MOVE_COUNT = 1 << 14;

  private static final int LIST_KEY = 0;
  private static final int LOG_INDEX = 1;
  private static final int MIN_TIMESTAMP_MS = 2;
  private static final int MAX_TIMESTAMP_MS = 3;
  private static final int FIELD_COUNT = 4;

  /** The bits of a list key that identify the vertex and the direction. */
  private static final long ANY_LABEL_MASK = -1L << (Integer.SIZE - 1);

  /** A ring buffer in log order, which grows to {@link #MAX_MOVE_COUNT} moves. */
  private long[] moves = new long[FIELD_COUNT];

  private long totalMoveCount;

  /** The later moves have no log index yet. */
  private long indexedMoveCount;

  private long firstLogIndex = Long.MAX_VALUE;

  private long logIndex;

  /** The edges that the current update has deleted. No reader has seen them absent yet. */
  private Map<Long, Long> deletedTimestampsByEdgeHash = new HashMap<>();

  EdgeMoves() {}

  /**
   * Assigns {@code index}, the last applied entry, to the moves since the previous call. The first
   * call gives the index of the state that the store was opened with.
   */
  public void setLogIndex(long index) {
    logIndex = index;
    firstLogIndex = Math.min(firstLogIndex, index);
    indexMoves(index);
  }

  /** Assigns {@code index} to the moves that have no log index yet. */
  void indexMoves(long index) {
    for (; indexedMoveCount < totalMoveCount; indexedMoveCount++) {
      moves[getOffset(indexedMoveCount) + LOG_INDEX] = index;
    }
  }

  /** Returns the index of the last entry whose moves are recorded. */
  public long getLogIndex() {
    return logIndex;
  }

  /**
   * Returns false only if no entry after {@code afterIndex} moved an edge from, to or across {@code
   * timestampMs} in the given lists of {@code vertex}. Empty {@code labels} select every label.
   */
  public boolean mayHaveCrossed(
      Slice vertex,
      EdgeDirection direction,
      List<Slice> labels,
      long timestampMs,
      long afterIndex) {
    if (afterIndex < firstLogIndex) {
      return true;
    }
    int vertexHash = VertexIds.hash(vertex);
    long directionKey = computeListKey(vertexHash, direction, new Slice()) & ANY_LABEL_MASK;
    long oldestMove = Math.max(0, totalMoveCount - MAX_MOVE_COUNT);
    for (long move = totalMoveCount - 1; move >= oldestMove; move--) {
      int offset = getOffset(move);
      if (moves[offset + LOG_INDEX] <= afterIndex) {
        return false;
      }
      long listKey = moves[offset + LIST_KEY];
      if ((listKey & ANY_LABEL_MASK) == directionKey
          && moves[offset + MIN_TIMESTAMP_MS] <= timestampMs
          && timestampMs <= moves[offset + MAX_TIMESTAMP_MS]
          && (labels.isEmpty()
              || labels.stream()
                  .anyMatch(label -> listKey == computeListKey(vertexHash, direction, label)))) {
        return true;
      }
    }
    return oldestMove > 0;
  }

  void addMove(
      int vertexHash, EdgeDirection direction, Slice label, long oldTimeMs, long newTimeMs) {
    int offset = getOffset(totalMoveCount++);
    if (offset == moves.length) {
      moves = Arrays.copyOf(moves, 2 * offset);
    }
    moves[offset + LIST_KEY] = computeListKey(vertexHash, direction, label);
    moves[offset + LOG_INDEX] = Long.MAX_VALUE;
    moves[offset + MIN_TIMESTAMP_MS] = Math.min(oldTimeMs, newTimeMs);
    moves[offset + MAX_TIMESTAMP_MS] = Math.max(oldTimeMs, newTimeMs);
  }

  void addDeletion(long edgeHash, long timestampMs) {
    deletedTimestampsByEdgeHash.put(edgeHash, timestampMs);
  }

  boolean hasDeletions() {
    return !deletedTimestampsByEdgeHash.isEmpty();
  }

  long getDeletedTimestampMs(long edgeHash, long defaultTimestampMs) {
    return deletedTimestampsByEdgeHash.getOrDefault(edgeHash, defaultTimestampMs);
  }

  /** Must be called after all mutations of an update are applied. */
  void finishUpdate() {
    indexMoves(logIndex);
    if (hasDeletions()) {
      // Map.clear would keep the capacity of the largest update.
      deletedTimestampsByEdgeHash = new HashMap<>();
    }
  }

  private static int getOffset(long move) {
    return (int) (move % MAX_MOVE_COUNT) * FIELD_COUNT;
  }

  private static long computeListKey(int vertexHash, EdgeDirection direction, Slice label) {
    return (long) vertexHash << Integer.SIZE
        | (long) direction.ordinal() << (Integer.SIZE - 1)
        | (label.hash64() & ~ANY_LABEL_MASK);
  }
}
