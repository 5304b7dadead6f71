package io.raftgraph.graph.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EdgeMovesTest {
  private static final Slice CARD = createSlice("card");
  private static final Slice USED = createSlice("used");
  private static final Slice PAID = createSlice("paid");

  private final EdgeMoves moves = new EdgeMoves();

  @Test
  void moveCountsOnlyInItsListItsTimeRangeAndAfterItsIndex() {
    moves.setLogIndex(0);
    addMove(7, CARD);

    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 15, 6)).isTrue();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(PAID, USED), 10, 6)).isTrue();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 15, 7)).isFalse();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 21, 6)).isFalse();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(PAID), 15, 6)).isFalse();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.IN, List.of(), 15, 6)).isFalse();
    assertThat(moves.mayHaveCrossed(PAID, EdgeDirection.OUT, List.of(), 15, 6)).isFalse();
  }

  @Test
  void entriesBeforeTheStoreWasOpenedMayHaveMovedAnyEdge() {
    moves.setLogIndex(5);
    moves.setLogIndex(9);

    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 15, 4)).isTrue();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 15, 5)).isFalse();
  }

  @Test
  void overwrittenMoveStillCounts() {
    moves.setLogIndex(0);
    addMove(1, CARD);
    for (int index = 2; index <= EdgeMoves.MAX_MOVE_COUNT + 1; index++) {
      addMove(index, createSlice("other"));
    }

    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 15, 0)).isTrue();
    assertThat(moves.mayHaveCrossed(CARD, EdgeDirection.OUT, List.of(), 15, 2)).isFalse();
  }

  private void addMove(long logIndex, Slice vertex) {
    moves.addMove(VertexIds.hash(vertex), EdgeDirection.OUT, USED, 20, 10);
    moves.setLogIndex(logIndex);
  }

  private static Slice createSlice(String text) {
    return Slice.of(text.getBytes(UTF_8));
  }
}
