package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.IN;
import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static io.raftgraph.graph.store.StoreFixtures.encodeProperty;
import static io.raftgraph.graph.store.StoreFixtures.takeCheckpoint;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GraphStoreTest {
  private static final Slice SOURCE = encodeAccount("source");
  private static final Slice TARGET = encodeAccount("target");
  private static final Slice LABEL = Slice.of("transfer");
  private static final Slice EMPTY = new Slice();

  private final GraphStore store = new GraphStore();
  private final EdgeCursor edges = new EdgeCursor();

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void namesBeyondTheDictionaryLimitAreStored() {
    int nameCount = SymbolTable.MAX_ENTRY_COUNT + 100;
    for (int index = 0; index < nameCount; index++) {
      store
          .getMutations()
          .putEdge(
              encodeAccount(index),
              OUT,
              Slice.of("label" + index),
              TARGET,
              EMPTY,
              0,
              1,
              encodeProperty("name" + index, "value"));
    }
    takeCheckpoint(store);
    for (int index = 0; index < nameCount; index++) {
      assertThat(
              edges.find(
                  store, encodeAccount(index), OUT, Slice.of("label" + index), TARGET, EMPTY))
          .isTrue();
      assertThat(edges.properties()).isEqualTo(encodeProperty("name" + index, "value"));
    }
  }

  @Test
  void everyListOfAVertexWithManyLabelsIsFound() {
    int labelCount = 1000;
    for (int index = 0; index < labelCount; index++) {
      store
          .getMutations()
          .insertEdge(SOURCE, OUT, Slice.of("label" + index), TARGET, EMPTY, index, 1, EMPTY);
    }

    for (int index = 0; index < labelCount; index++) {
      assertThat(edges.open(store, SOURCE, OUT, Slice.of("label" + index)).next()).isTrue();
      assertThat(edges.timestampMs()).isEqualTo(index);
      assertThat(edges.open(store, SOURCE, IN, Slice.of("label" + index)).degree()).isZero();
    }
    assertThat(GraphDigest.compute(store).outEdgeCount()).isEqualTo(labelCount);
  }

  @Test
  void repeatedUpdatesDoNotGrowTheDelta() {
    store.getMutations().putEdge(SOURCE, OUT, LABEL, TARGET, EMPTY, 0, 1, EMPTY);
    takeCheckpoint(store);
    for (int version = 2; version < 20_000; version++) {
      store.getMutations().putEdge(SOURCE, OUT, LABEL, TARGET, EMPTY, version, version, EMPTY);
      store.getMutations().putVertex(SOURCE, version, encodeProperty("risk", "r" + version));
    }
    assertThat(edges.open(store, SOURCE, OUT, LABEL).degree()).isEqualTo(1);
    assertThat(store.getDeltaBytes()).isLessThan(8 << 10);
  }

  @Test
  void everyEdgeOfASupernodeWithEqualTimestampsIsFound() {
    int edgeCount = 60_000;
    for (int index = 0; index < edgeCount; index++) {
      store
          .getMutations()
          .insertEdge(TARGET, IN, LABEL, encodeAccount(index * 7919), EMPTY, 0, index + 1, EMPTY);
      if (index == edgeCount / 2) {
        takeCheckpoint(store);
      }
    }
    for (int index = 0; index < edgeCount; index++) {
      assertThat(edges.find(store, TARGET, IN, LABEL, encodeAccount(index * 7919), EMPTY)).isTrue();
      assertThat(edges.version()).isEqualTo(index + 1);
      assertThat(edges.find(store, TARGET, IN, LABEL, encodeAccount(index * 7919 + 1), EMPTY))
          .isFalse();
    }
  }

  @Test
  void scanOverLongRunsOfDeletedEdgesReturnsExactlyTheOthers() {
    TreeSet<Long> expected = new TreeSet<>(Comparator.reverseOrder());
    for (long timestampMs = 0; timestampMs < 40_000; timestampMs++) {
      putEdgeAt(timestampMs);
      expected.add(timestampMs);
    }
    takeCheckpoint(store);
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      long start = round == 0 ? 0 : random.nextLong(40_000);
      for (long timestampMs = start; timestampMs < start + 5000; timestampMs++) {
        store.getMutations().deleteEdge(SOURCE, OUT, LABEL, encodeAccount(timestampMs), EMPTY);
        expected.remove(timestampMs);
      }
      putEdgeAt(start + 2500);
      expected.add(start + 2500);
      if (round == 10) {
        store.freeze().close();
      }

      List<Long> actual = new ArrayList<>();
      edges.open(store, SOURCE, OUT, LABEL);
      while (edges.next()) {
        actual.add(edges.timestampMs());
      }
      assertThat(actual).isEqualTo(List.copyOf(expected));
    }
  }

  private void putEdgeAt(long timestampMs) {
    store
        .getMutations()
        .putEdge(SOURCE, OUT, LABEL, encodeAccount(timestampMs), EMPTY, timestampMs, 1, EMPTY);
  }

  @ParameterizedTest(name = "keys of {0} bytes")
  @ValueSource(ints = {8, 36, 200})
  void concurrentReadersThatReplaceCachedLocationsSeeTheirOwnLists(int keyLength) {
    List<Slice> vertices =
        IntStream.range(0, 20)
            .mapToObj(index -> encodeAccount(("%0" + keyLength + "d").formatted(index)))
            .toList();
    for (int index = 0; index < vertices.size(); index++) {
      for (int timestampMs = 0; timestampMs <= index; timestampMs++) {
        store
            .getMutations()
            .insertEdge(
                vertices.get(index),
                OUT,
                LABEL,
                encodeAccount(timestampMs),
                EMPTY,
                timestampMs,
                1,
                EMPTY);
      }
    }
    takeCheckpoint(store);
    // A mutation after a read lets the cache adapt to the length of the keys.
    edges.open(store, vertices.getFirst(), OUT, LABEL);
    putEdgeAt(0);
    store.applyQueue();

    IntStream.range(0, 4)
        .parallel()
        .forEach(
            seed -> {
              EdgeCursor cursor = new EdgeCursor();
              long mismatchCount =
                  new Random(seed)
                      .ints(300_000, 0, vertices.size())
                      .filter(
                          index ->
                              !cursor
                                      .open(
                                          store,
                                          vertices.get(index),
                                          OUT,
                                          LABEL,
                                          index,
                                          Long.MAX_VALUE)
                                      .next()
                                  || cursor.timestampMs() != index
                                  || cursor.degree() != index + 1)
                      .count();
              assertThat(mismatchCount).isZero();
            });
  }

  @Test
  void cursorSeesAListWhoseLabelIsFirstUsedAfterItOpened() {
    edges.open(store, SOURCE, OUT, LABEL);
    store.getMutations().putEdge(SOURCE, OUT, LABEL, TARGET, EMPTY, Long.MAX_VALUE, 1, EMPTY);
    assertThat(edges.next()).isTrue();
    assertThat(edges.neighbor()).isEqualTo(TARGET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"card", "merchant"})
  void seekFindsAPositionWhoseLabelIsNewerThanAFrozenDelta(String newLabel) {
    int edgeCount = 2000;
    for (int index = 0; index < 2 * edgeCount; index++) {
      putEdgeTo("device", index);
    }
    takeCheckpoint(store);
    // The frozen delta gets several blocks of records and of tombstones.
    for (int index = 0; index < edgeCount; index++) {
      putEdgeTo("device", index);
    }
    store.freeze().close();
    for (int index = 0; index < edgeCount; index++) {
      putEdgeTo(newLabel, index);
    }

    edges.openAfter(
        store, SOURCE, OUT, LABEL, Long.MIN_VALUE, 0, encodeNeighbor(newLabel, 999), EMPTY);
    int followingCount = 0;
    while (edges.next()) {
      followingCount++;
    }

    assertThat(followingCount).isEqualTo(newLabel.equals("card") ? 5000 : 1000);
  }

  private void putEdgeTo(String neighborLabel, int index) {
    store
        .getMutations()
        .putEdge(SOURCE, OUT, LABEL, encodeNeighbor(neighborLabel, index), EMPTY, 0, 1, EMPTY);
  }

  private static Slice encodeNeighbor(String label, int index) {
    return StoreFixtures.encodeMessage(
        StoreFixtures.createVertexId(label, "%04d".formatted(index)));
  }

  @Test
  void deletedKeysAndValuesAreAbsentFromTheNextSnapshot() {
    Slice vertex = encodeAccount("secret");
    store.getMutations().putVertex(vertex, 1, encodeProperty("card", "secret"));
    store
        .getMutations()
        .putEdge(SOURCE, OUT, LABEL, vertex, EMPTY, 5, 2, encodeProperty("note", "secret"));
    assertThat(new String(takeCheckpoint(store), UTF_8)).contains("secret");
    store.getMutations().deleteVertex(vertex);
    store.getMutations().deleteEdge(SOURCE, OUT, LABEL, vertex, EMPTY);
    assertThat(new String(takeCheckpoint(store), UTF_8)).doesNotContain("secret");
  }

  @Test
  void frozenGraphOutlivesItsStore() {
    store.getMutations().putEdge(SOURCE, OUT, LABEL, TARGET, EMPTY, 5, 1, EMPTY);
    try (FrozenGraph frozen = store.freeze()) {
      edges.open(store, SOURCE, OUT, LABEL);
      store.close();
      assertThatThrownBy(edges::next).hasMessage("GraphStore is closed");
      assertThat(
              CompletableFuture.supplyAsync(() -> GraphDigest.compute(frozen))
                  .join()
                  .outEdgeCount())
          .isEqualTo(1);
    }
  }

  @Test
  void digestsOfTwoHalvesAreEqualOnlyIfTheHalvesAgree() {
    store
        .getMutations()
        .putEdge(SOURCE, OUT, LABEL, TARGET, EMPTY, 5, 1, encodeProperty("currency", "EUR"));
    store
        .getMutations()
        .putEdge(TARGET, IN, LABEL, SOURCE, EMPTY, 5, 1, encodeProperty("currency", "EUR"));
    long outEdgeHash = GraphDigest.compute(store).outEdgeHash();
    assertThat(GraphDigest.compute(store).inEdgeHash()).isEqualTo(outEdgeHash);
    store
        .getMutations()
        .putEdge(TARGET, IN, LABEL, SOURCE, EMPTY, 5, 1, encodeProperty("currency", "USD"));
    assertThat(GraphDigest.compute(store).inEdgeHash()).isNotEqualTo(outEdgeHash);
  }

  @Test
  void edgeListenerReadsTheStateBeforeEachChange() {
    List<Long> degrees = new ArrayList<>();
    store.addMutationListener(
        (vertex, direction, label, _, _) ->
            degrees.add(edges.open(store, vertex, direction, label).degree()));
    store.getMutations().putEdge(SOURCE, OUT, LABEL, TARGET, EMPTY, 5, 1, EMPTY);
    store.getMutations().deleteEdge(SOURCE, OUT, LABEL, TARGET, EMPTY);
    assertThat(degrees).containsExactly(0L, 1L);
  }
}
