package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StoreLockTest {
  private static final Slice VERTEX = encodeAccount("a");

  @AutoClose private final GraphStore store = new GraphStore();

  @Test
  void readerDoesNotOvertakeAWaitingUpdate() throws InterruptedException {
    store.startSharing();
    assertThat(store.tryBeginSharedRead()).isTrue();
    Thread owner = Thread.ofPlatform().start(() -> store.runUpdate(this::putVertex));
    while (owner.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }

    boolean hasOvertaken = canRead();
    store.endSharedRead();
    owner.join();

    assertThat(hasOvertaken).isFalse();
    assertThat(canRead()).isTrue();
    assertThat(store.getVertexVersion(VERTEX)).isEqualTo(1);
  }

  @Test
  void onlyASharedStoreAdmitsReaders() {
    assertThat(canRead()).isFalse();
    store.startSharing();
    assertThat(canRead()).isTrue();
    store.stopSharing();
    assertThat(canRead()).isFalse();
  }

  @Test
  void sharedStoreRefusesAMutationOutsideAnUpdate() {
    store.startSharing();

    assertThatThrownBy(this::putVertex).hasMessageContaining("only in runUpdate");
    assertThat(store.getVertexVersion(VERTEX)).isZero();
  }

  @Test
  void partlyAppliedUpdateIsNeverRead() {
    store.startSharing();
    RuntimeException failure = new IllegalArgumentException("second mutation");
    Runnable update =
        () -> {
          putVertex();
          throw failure;
        };

    assertThatThrownBy(() -> store.runUpdate(update)).isSameAs(failure);

    assertThat(canRead()).isFalse();
    assertThatThrownBy(() -> store.getVertexVersion(VERTEX)).rootCause().isSameAs(failure);
  }

  private void putVertex() {
    store.getMutations().putVertex(VERTEX, 1, new Slice());
  }

  private boolean canRead() {
    boolean isAdmitted = store.tryBeginSharedRead();
    if (isAdmitted) {
      store.endSharedRead();
    }
    return isAdmitted;
  }
}
