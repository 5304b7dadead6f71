package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferredMutationsTest {
  private static final Slice SOURCE = encodeAccount("source");
  private static final Slice OTHER = encodeAccount("other");
  private static final Slice TARGET = encodeAccount("target");
  private static final Slice LABEL = Slice.of("transfer");
  private static final Slice EMPTY = new Slice();

  private final GraphStore store = new GraphStore();
  private final EdgeCursor edges = new EdgeCursor();

  @BeforeEach
  void startDeferring() {
    store.getEdgeMoves().setLogIndex(0);
    store.startSharing();
    store.setDefersMutations(true);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void ownerSeesDeferredMutations() {
    putEdge(1, SOURCE, 10);
    assertThat(edges.find(store, SOURCE, OUT, LABEL, TARGET, EMPTY)).isTrue();

    putEdge(2, OTHER, 10);
    assertThat(edges.open(store, OTHER, OUT, LABEL).degree()).isEqualTo(1);
  }

  @Test
  void sharedReadFailsOnceAndThenSuspendsTheDeferral() {
    putEdge(1, SOURCE, 10);
    assertThat(trySharedRead()).isFalse();

    putEdge(2, SOURCE, 20);
    assertThat(trySharedRead()).isTrue();
    assertThat(store.pollSharedReadAttempt()).isTrue();
    assertThat(store.pollSharedReadAttempt()).isFalse();
  }

  @Test
  void endOfTheDeferralAdmitsSharedReads() {
    putEdge(1, SOURCE, 10);

    store.setDefersMutations(false);

    assertThat(trySharedRead()).isTrue();
  }

  @Test
  void scanLeavesNoMutationThatALookupCouldApplyDuringIt() {
    putEdge(1, OTHER, 10);

    edges.open(store, SOURCE, OUT, LABEL);

    assertThat(trySharedRead()).isTrue();
  }

  @Test
  void deferredMoveKeepsTheIndexOfItsEntry() {
    putEdge(1, SOURCE, 10);
    putEdge(2, SOURCE, 30);
    putEdge(3, OTHER, 10);

    store.applyQueue();

    assertThat(store.getEdgeMoves().mayHaveCrossed(SOURCE, OUT, List.of(), 20, 1)).isTrue();
    assertThat(store.getEdgeMoves().mayHaveCrossed(SOURCE, OUT, List.of(), 20, 2)).isFalse();
  }

  private void putEdge(long logIndex, Slice source, long timestampMs) {
    store.runUpdate(
        () -> {
          store
              .getMutations()
              .putEdge(source, OUT, LABEL, TARGET, EMPTY, timestampMs, logIndex, EMPTY);
          store.getEdgeMoves().setLogIndex(logIndex);
        });
  }

  private boolean trySharedRead() {
    boolean hasBegun = store.tryBeginSharedRead();
    if (hasBegun) {
      store.endSharedRead();
    }
    return hasBegun;
  }
}
