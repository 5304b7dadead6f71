package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;
import static io.raftgraph.graph.store.StoreFixtures.finishCheckpoint;
import static io.raftgraph.graph.store.StoreFixtures.openSnapshot;
import static io.raftgraph.graph.store.StoreFixtures.takeCheckpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.GraphModel.Half;
import io.raftgraph.graph.store.GraphModel.Identity;
import io.raftgraph.graph.store.GraphModel.ListName;
import io.raftgraph.graph.store.GraphModel.Row;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies seeded random mutations, checkpoints and restarts to a store, and compares every kind of
 * read with a {@link GraphModel}. {@code -Dstore.seeds=N} runs more seeds.
 */
class GraphStoreModelTest {
  private static final int STEP_COUNT = 4000;

  private final GraphModel model = new GraphModel();
  private final GraphStore storeWithoutCheckpoints = new GraphStore();
  private final List<PendingCheckpoint> pendingCheckpoints = new ArrayList<>();
  private final EdgeCursor edges = new EdgeCursor();
  private final EdgePrefetcher prefetcher = new EdgePrefetcher();
  private final VertexCursor vertices = new VertexCursor();
  private GraphStore store = new GraphStore();
  private Random random;
  private GraphGenerator generator;
  private long sequence;

  /** Null unless the seed sends most mutations in batches. */
  private MutationBatch batch;

  private record PendingCheckpoint(FrozenGraph frozen, Set<Record> expectedRows) {}

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("store.seeds", 16));
  }

  @AfterEach
  void closeStores() {
    pendingCheckpoints.forEach(checkpoint -> checkpoint.frozen().close());
    store.close();
    storeWithoutCheckpoints.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void readsMatchTheModelAndSnapshotsAreCanonical(int seed) {
    random = new Random(seed);
    generator = new GraphGenerator(random, seed % 4);
    batch = seed % 16 < 8 ? null : new MutationBatch(store, new WireWriter());
    int checkpointInterval = seed % 8 < 4 ? 60 : 700;
    for (int step = 0; step < STEP_COUNT; step++) {
      applyRandomMutation(step / 1000 == 2 ? 70 : 15);
      if (random.nextInt(checkpointInterval) == 0) {
        advanceCheckpoints();
      }
      if (random.nextInt(40) == 0) {
        checkWindow();
        checkScanAcrossChanges();
      }
      // Phases without reads let the mutation queue fill.
      if (step % 200 < 130) {
        checkLookups();
      }
    }
    checkAllRows(store, model.getAllRows());
    assertThat(GraphDigest.compute(store)).isEqualTo(GraphDigest.compute(storeWithoutCheckpoints));
    assertThat(takeCheckpoint(store)).isEqualTo(takeCheckpoint(storeWithoutCheckpoints));
    checkAllRows(store.getSnapshot(), model.getAllRows());
  }

  private void applyRandomMutation(int deletePercent) {
    boolean deletes = random.nextInt(100) < deletePercent;
    if (random.nextInt(6) == 0) {
      mutateVertex(generator.nextVertex(), deletes);
    } else {
      ListName list = generator.nextList();
      mutateEdge(list, pickIdentity(list, deletes ? 90 : 25), deletes);
    }
  }

  private void mutateVertex(VertexId vertex, boolean deletes) {
    Row row = new Row(vertex, ++sequence, generator.nextProperties());
    model.vertices.compute(vertex, (_, _) -> deletes ? null : row);
    Consumer<GraphMutations> mutation =
        target -> {
          if (deletes) {
            target.deleteVertex(encodeMessage(vertex));
          } else {
            target.putVertex(encodeMessage(vertex), row.version(), encodeMessage(row.properties()));
          }
        };
    mutateStore(mutation);
    mutation.accept(storeWithoutCheckpoints.getMutations());
  }

  private void mutateStore(Consumer<GraphMutations> mutation) {
    if (batch == null || random.nextInt(5) == 0) {
      mutation.accept(store.getMutations());
      return;
    }
    mutation.accept(batch);
    if (!store.tryApplyBatch(batch.takeMutations())) {
      mutation.accept(store.getMutations());
      batch = new MutationBatch(store, new WireWriter());
    }
  }

  /** One store replaces an edge by a put, the other by a delete and an insert. */
  private void mutateEdge(ListName list, Identity identity, boolean deletes) {
    Slice vertex = list.encodeVertex();
    Slice label = list.encodeLabel();
    Slice neighbor = identity.encodeNeighbor();
    Slice key = identity.encodeKey();
    Half previous = model.getList(list).remove(identity);
    if (previous != null) {
      storeWithoutCheckpoints
          .getMutations()
          .deleteEdge(vertex, list.direction(), label, neighbor, key);
    }
    if (deletes) {
      mutateStore(target -> target.deleteEdge(vertex, list.direction(), label, neighbor, key));
      return;
    }
    long timestampMs =
        previous != null && random.nextBoolean()
            ? previous.timestampMs()
            : generator.nextTimestamp();
    Half half = new Half(list, identity, timestampMs, ++sequence, generator.nextProperties());
    model.getList(list).put(identity, half);
    Slice properties = encodeMessage(half.properties());
    mutateStore(
        target ->
            target.putEdge(
                vertex, list.direction(), label, neighbor, key, timestampMs, sequence, properties));
    storeWithoutCheckpoints
        .getMutations()
        .insertEdge(
            vertex, list.direction(), label, neighbor, key, timestampMs, sequence, properties);
  }

  private Identity pickIdentity(ListName list, int existingPercent) {
    Set<Identity> existing = model.getList(list).keySet();
    return !existing.isEmpty() && random.nextInt(100) < existingPercent
        ? generator.pickElement(List.copyOf(existing))
        : generator.nextIdentity();
  }

  /** Freezes, or completes or abandons a pending checkpoint in any order, or restarts. */
  private void advanceCheckpoints() {
    int choice = random.nextInt(10);
    if (pendingCheckpoints.isEmpty() && choice == 9) {
      Snapshot snapshot = openSnapshot(takeCheckpoint(store));
      store.close();
      store = new GraphStore(snapshot);
      snapshot.release();
    } else if (pendingCheckpoints.isEmpty() || choice < 4) {
      pendingCheckpoints.add(new PendingCheckpoint(store.freeze(), model.getAllRows()));
    } else {

      PendingCheckpoint checkpoint =
          pendingCheckpoints.remove(random.nextInt(pendingCheckpoints.size()));
      if (choice == 4) {
        checkAllRows(checkpoint.frozen(), checkpoint.expectedRows());
        checkpoint.frozen().close();
      } else {
        finishCheckpoint(store, checkpoint.frozen(), 1 + random.nextInt(3000));
      }
    }
  }

  private void checkLookups() {
    ListName list = generator.nextList();
    Identity identity = pickIdentity(list, 60);
    Half expected = model.getList(list).get(identity);
    prefetcher.addList(
        store,
        list.encodeVertex(),
        list.direction(),
        list.encodeLabel(),
        Long.MIN_VALUE,
        sequence % 40);
    prefetcher.addEdgeLookup(
        store,
        list.encodeVertex(),
        list.direction(),
        list.encodeLabel(),
        identity.encodeNeighbor(),
        identity.encodeKey());
    prefetcher.addVertexLookup(store, list.encodeVertex());
    prefetcher.loadLists();
    edges.setExpectedEdgeCount(sequence % 40);
    boolean found =
        edges.find(
            store,
            list.encodeVertex(),
            list.direction(),
            list.encodeLabel(),
            identity.encodeNeighbor(),
            identity.encodeKey());
    assertThat(found ? GraphModel.readHalf(list, edges) : null).isEqualTo(expected);
    assertThat(edges.degree()).isEqualTo(model.getList(list).size());
    if (found) {
      PropertyReader reader = new PropertyReader();
      for (Property property : expected.properties().getPropertiesList()) {
        assertThat(edges.findProperty(Slice.of(property.getName()), reader)).isTrue();
        assertThat(readValue(reader))
            .isEqualTo(readValue(new PropertyReader().moveToMessage(encodeMessage(property))));
      }
      assertThat(edges.findProperty(Slice.of("absent"), reader)).isFalse();
    }

    VertexId vertex = generator.nextVertex();
    Row actual =
        vertices.find(store, encodeMessage(vertex))
            ? new Row(
                vertex,
                vertices.version(),
                vertices.properties().parseMessage(PropertyMap.parser()))
            : null;
    assertThat(actual).isEqualTo(model.vertices.get(vertex));
  }

  private static Object readValue(PropertyReader reader) {
    return switch (reader.kind()) {
      case INTEGER_VALUE -> reader.integerValue();
      case DOUBLE_VALUE -> reader.doubleValue();
      case BOOLEAN_VALUE -> reader.booleanValue();
      default -> List.of(reader.kind(), reader.bytesValue());
    };
  }

  private void checkWindow() {
    ListName list = generator.nextList();
    long fromMs = pickTimestamp(list);
    long toMs = pickTimestamp(list) + random.nextInt(2);
    edges.open(store, list.encodeVertex(), list.direction(), list.encodeLabel(), fromMs, toMs);
    List<Half> actual = new ArrayList<>();
    while (edges.next()) {
      actual.add(GraphModel.readHalf(list, edges));
    }
    assertThat(actual)
        .isEqualTo(
            model.getSortedHalves(
                list, half -> fromMs <= half.timestampMs() && half.timestampMs() < toMs));
  }

  private long pickTimestamp(ListName list) {
    Half half = model.getList(list).get(pickIdentity(list, 90));
    return half == null ? generator.nextTimestamp() : half.timestampMs();
  }

  private void checkScanAcrossChanges() {
    ListName list = generator.nextList();
    Identity identity = pickIdentity(list, 70);
    Half position =
        model
            .getList(list)
            .getOrDefault(
                identity,
                new Half(list, identity, pickTimestamp(list), 0, PropertyMap.getDefaultInstance()));
    edges.openAfter(
        store,
        list.encodeVertex(),
        list.direction(),
        list.encodeLabel(),
        Long.MIN_VALUE,
        position.timestampMs(),
        identity.encodeNeighbor(),
        identity.encodeKey());
    for (int index = 0; index < 6 && position != null; index++) {
      if (!pendingCheckpoints.isEmpty() && random.nextInt(100) == 0) {
        advanceCheckpoints();
      } else if (random.nextBoolean()) {
        mutateEdge(
            list,
            random.nextBoolean() ? position.identity() : pickIdentity(list, 50),
            random.nextBoolean());
      }
      Half previous = position;
      Optional<Half> expected =
          model.getList(list).values().stream()
              .filter(half -> GraphModel.LIST_ORDER.compare(half, previous) > 0)
              .min(GraphModel.LIST_ORDER);
      position = edges.next() ? GraphModel.readHalf(list, edges) : null;
      assertThat(position).isEqualTo(expected.orElse(null));
    }
  }

  /** Reads all rows, often resuming with a new cursor. */
  private void checkAllRows(GraphView view, Set<Record> expected) {
    Set<Record> actual = new HashSet<>();
    RowCursor rows = new RowCursor(view, new byte[0]);
    while (rows.next()) {
      assertThat(actual.add(GraphModel.readRow(rows))).as("the row is not a duplicate").isTrue();
      if (random.nextInt(4) == 0) {
        rows = new RowCursor(view, rows.getPosition());
      }
    }
    assertThat(actual).isEqualTo(expected);
    GraphDigest digest = GraphDigest.compute(view);
    assertThat(view.getVertexCount()).isEqualTo(digest.vertexCount());
    assertThat(view.getEdgeCount(EdgeDirection.OUT)).isEqualTo(digest.outEdgeCount());
    assertThat(view.getEdgeCount(EdgeDirection.IN)).isEqualTo(digest.inEdgeCount());
  }
}
