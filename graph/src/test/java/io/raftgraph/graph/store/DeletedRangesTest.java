package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeletedRangesTest {
  private static final Slice SOURCE = encodeAccount("source");
  private static final Slice LABEL = Slice.of("transfer");
  private static final Slice EMPTY = new Slice();

  private final GraphStore store = new GraphStore();
  private final EdgeCursor edges = new EdgeCursor();

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void repeatedScansOverEdgesDeletedDuringCheckpointsReturnExactlyTheOthers() {
    TreeSet<Long> expected = new TreeSet<>(Comparator.reverseOrder());
    Deque<FrozenGraph> checkpoints = new ArrayDeque<>();
    Random random = new Random(1);
    for (int round = 0; round < 600; round++) {
      long start = random.nextLong(4000);
      boolean isDelete = random.nextBoolean();
      int stride = isDelete || random.nextBoolean() ? 1 : 400;
      for (long timestampMs = start; timestampMs < start + 1000; timestampMs += stride) {
        if (isDelete) {
          store.getMutations().deleteEdge(SOURCE, OUT, LABEL, encodeAccount(timestampMs), EMPTY);
          expected.remove(timestampMs);
        } else {
          store
              .getMutations()
              .putEdge(
                  SOURCE, OUT, LABEL, encodeAccount(timestampMs), EMPTY, timestampMs, 1, EMPTY);
          expected.add(timestampMs);
        }
      }
      if (random.nextInt(8) == 0) {
        checkpoints.add(store.freeze());
      } else if (!checkpoints.isEmpty() && random.nextInt(5) == 0) {
        StoreFixtures.finishCheckpoint(store, checkpoints.remove(), 1 << 20);
      }
      for (int scan = 0; scan < 4; scan++) {
        long fromMs = random.nextLong(3000);
        long toMs = fromMs + random.nextLong(5000);
        List<Long> actual = new ArrayList<>();
        edges.open(store, SOURCE, OUT, LABEL, fromMs, toMs);
        while (edges.next()) {
          actual.add(edges.timestampMs());
        }
        assertThat(actual).isEqualTo(List.copyOf(expected.subSet(toMs, false, fromMs, true)));
      }
    }
    checkpoints.forEach(FrozenGraph::close);
  }
}
