package io.raftgraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.Element.Identity;
import io.raftgraph.index.checkpoint.CheckpointLoader;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every read with a model, between changes, compactions, checkpoints and rebuilds. */
final class TraversalIndexModelTest {
  private static final IndexLayout LAYOUT = TestLayouts.MIXED;
  private static final int SHARD_COUNT = 3;
  private static final int STEP_COUNT = 240;

  private record PinnedRead(IndexReader reader, int shard, List<Element> expected) {}

  private final TraversalIndex index = new TraversalIndex(LAYOUT, SHARD_COUNT, Long.MAX_VALUE);
  private final List<ShardModel> models = new ArrayList<>();
  private final List<PartWriter> parts = new ArrayList<>();
  private final List<PartWriter> droppedParts = new ArrayList<>();
  private final List<PinnedRead> pinnedReads = new ArrayList<>();
  private SplittableRandom random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsEqualTheModel(long seed) {
    random = new SplittableRandom(seed);
    List<VertexId> vertices = ShardModel.createVertices(random, seed % 2 == 0 ? 60 : 1500);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      models.add(new ShardModel(random.nextLong(), vertices, shard, SHARD_COUNT));
      parts.add(index.createPart(shard));
      parts.get(shard).publish(0, null);
    }
    try (index) {
      for (int step = 0; step < STEP_COUNT; step++) {
        int shard = random.nextBoolean() ? 0 : random.nextInt(SHARD_COUNT);
        models.get(shard).deletePercentage = step < STEP_COUNT * 2 / 3 ? 10 : 75;
        runStep(shard);
      }
      while (!pinnedReads.isEmpty()) {
        checkPinnedRead(pinnedReads.removeLast());
      }
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        checkPinnedRead(pinRead(shard));
      }
      parts.forEach(this::dropPart);
      droppedParts.forEach(IndexContent::completeMaintenance);
      assertThat(droppedParts).allMatch(PartWriter::isReleased);
      assertThat(index.getVertexCount()).isZero();
    }
    assertThat(index.getMemoryBytes()).isZero();
  }

  private void runStep(int shard) {
    switch (random.nextInt(40)) {
      case 0, 1 -> pinnedReads.add(pinRead(shard));
      case 2, 3, 4 -> {
        if (!pinnedReads.isEmpty()) {
          checkPinnedRead(pinnedReads.remove(random.nextInt(pinnedReads.size())));
        }
      }
      case 5 -> reloadFromCheckpoint(shard);
      case 6 -> rebuildFromGraph(shard);
      case 7, 8 -> checkWindows(shard);
      case 9 -> {
        PinnedRead expected = pinRead(shard);
        expected.reader().end();
        parts.get(shard).applyEntry(models.get(shard).createEntry(50));
        parts.get(shard).maintain(1000);
        expected.reader().begin();
        checkPinnedRead(expected);
        parts.get(shard).publish(0, null);
      }
      default -> applyEntry(shard, random.nextInt(300));
    }
    parts.get(shard).maintain(1 + random.nextInt(3000));
    droppedParts.forEach(part -> part.maintain(1 + random.nextInt(500)));
  }

  private void applyEntry(int shard, int changeCount) {
    assertThat(parts.get(shard).applyEntry(models.get(shard).createEntry(changeCount))).isTrue();
    parts.get(shard).publish(0, null);
  }

  private List<Element> listExpected(int shard) {
    return IndexContent.selectExpected(LAYOUT, models.get(shard).elements);
  }

  private PinnedRead pinRead(int shard) {
    IndexReader reader =
        random.nextBoolean() ? index.createReader() : index.createShardReader(shard);
    reader.begin();
    List<Element> expected = listExpected(shard);
    assertThat(parts.get(shard).getRowCount() + parts.get(shard).getHalfCount())
        .isEqualTo(expected.size());
    return new PinnedRead(reader, shard, expected);
  }

  private static void checkPinnedRead(PinnedRead read) {
    try (IndexReader reader = read.reader()) {
      assertEqualElements(IndexContent.readPart(reader, read.shard()), read.expected());
    }
  }

  private static void assertEqualElements(List<Element> actual, List<Element> expected) {
    for (int position = 0; position < Math.min(actual.size(), expected.size()); position++) {
      assertThat(actual.get(position)).isEqualTo(expected.get(position));
    }
    assertThat(actual.size()).isEqualTo(expected.size());
  }

  private void dropPart(PartWriter part) {
    part.drop();
    droppedParts.add(part);
  }

  private void reloadFromCheckpoint(int shard) {
    SimulatedFileSystem files = new SimulatedFileSystem();
    List<byte[]> laterEntries = new ArrayList<>();
    PartWriter oldPart = parts.get(shard);
    CheckpointFiles.writePart(
        index,
        shard,
        files,
        () -> {
          laterEntries.add(models.get(shard).createEntry(20));
          oldPart.applyEntry(laterEntries.getLast());
          oldPart.publish(0, null);
          oldPart.maintain(1000);
        });
    abortLoad(shard, files);
    parts.set(shard, index.createPart(shard));
    CheckpointFiles.loadPart(parts.get(shard), files, null);
    dropPart(oldPart);
    laterEntries.forEach(parts.get(shard)::applyEntry);
    parts.get(shard).publish(0, null);
  }

  /** The other parts use the same vertices, so an excess release changes what they return. */
  private void abortLoad(int shard, SimulatedFileSystem files) {
    PartWriter aborted = index.createPart(shard);
    try (CheckpointLoader loader = new CheckpointLoader(files, CheckpointFiles.PATH)) {
      var _ = loader.loadItems(aborted, random.nextInt(1 << random.nextInt(10)));
    }
    dropPart(aborted);
  }

  private void rebuildFromGraph(int shard) {
    dropPart(parts.get(shard));
    try (GraphStore graph = new GraphStore()) {
      for (Element element : models.get(shard).elements) {
        element.toChange(true, false).applyTo(graph.getMutations());
      }
      PartWriter abandoned = index.createPart(shard);
      new SnapshotLoader(abandoned, graph).loadRows(random.nextInt(2000));
      dropPart(abandoned);
      parts.set(shard, index.createPart(shard));
      assertThat(new SnapshotLoader(parts.get(shard), graph).loadRows(Integer.MAX_VALUE))
          .isEqualTo(LoadStatus.COMPLETE);
    }
    parts.get(shard).publish(0, null);
  }

  private void checkWindows(int shard) {
    List<Element> halves =
        listExpected(shard).stream().filter(element -> !element.identity().isRow()).toList();
    try (IndexReader reader = index.createReader()) {
      reader.begin();
      for (int count = 0; count < Math.min(10, halves.size()); count++) {
        Element sample = halves.get(random.nextInt(halves.size()));
        checkWindow(
            reader,
            sample,
            halves.stream().filter(half -> Element.LIST_ORDER.compare(half, sample) == 0).toList());
      }
    }
  }

  private void checkWindow(IndexReader reader, Element sample, List<Element> list) {
    Identity identity = sample.identity();
    IndexedLabel label = LAYOUT.findEdgeLabel(Slice.of(identity.label()));
    int vertex = reader.findVertex(Element.encodeId(identity.owner()));
    long fromMs = list.get(random.nextInt(list.size())).timestampMs() + random.nextInt(2);
    long toMs = sample.timestampMs() + random.nextInt(2);
    IndexedEdgeCursor edges = new IndexedEdgeCursor(reader);
    List<Element> expected;
    if (random.nextBoolean()) {
      edges.open(vertex, label, identity.direction(), fromMs, toMs);
      expected =
          list.stream()
              .filter(half -> half.timestampMs() < toMs || toMs == Long.MAX_VALUE)
              .toList();
    } else {
      Element position = new Element(identity, toMs, 0, null);
      edges.openAfter(
          vertex,
          label,
          identity.direction(),
          fromMs,
          toMs,
          Element.encodeId(identity.neighbor()),
          Slice.of(identity.key()));
      expected =
          list.stream().filter(half -> Element.EDGE_ORDER.compare(half, position) > 0).toList();
    }
    expected = expected.stream().filter(half -> half.timestampMs() >= fromMs).toList();
    assertThat(edges.degree()).isEqualTo(list.size());
    assertThat(edges.countRemaining()).isEqualTo(expected.size());
    List<Element> actual = new ArrayList<>();
    while (edges.next()) {
      assertThat(edges.countRemaining()).isEqualTo(expected.size() - actual.size() - 1);
      actual.add(
          IndexContent.readEdge(reader, edges, identity.owner(), label, identity.direction()));
      checkPropertyLookups(edges, label);
    }
    assertEqualElements(actual, expected);
  }

  private static void checkPropertyLookups(IndexedEdgeCursor edges, IndexedLabel label) {
    PropertyReader expected = new PropertyReader().wrap(edges.properties().copy());
    PropertyReader actual = new PropertyReader();
    for (String text : List.of("aux", "count", "fee", "memo", "seen", "tags")) {
      Slice name = Slice.of(text);
      boolean exists = expected.find(name);
      assertThat(edges.findProperty(name, actual)).isEqualTo(exists);
      if (exists) {
        assertThat(actual.kind()).isEqualTo(expected.kind());
        switch (expected.kind()) {
          case STRING_VALUE, LIST_VALUE ->
              assertThat(actual.bytesValue()).isEqualTo(expected.bytesValue());
          default -> assertThat(actual.wireValue()).isEqualTo(expected.wireValue());
        }
      }
      int propertyIndex = label.findProperty(name);
      if (propertyIndex >= 0 && edges.hasInteger(propertyIndex)) {
        assertThat(exists && expected.isInteger()).isTrue();
        assertThat(edges.getInteger(propertyIndex)).isEqualTo(expected.integerValue());
      }
    }
  }
}
