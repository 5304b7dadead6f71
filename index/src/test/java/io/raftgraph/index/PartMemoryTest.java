package io.raftgraph.index;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.Element.Identity;
import io.raftgraph.index.memory.MemoryDump;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Checks that the memory of an index follows its live data, and stays within its limit. */
final class PartMemoryTest {
  private static final long MEMORY_LIMIT_BYTES = 24 << 20;
  private static final VertexId HUB = Element.createVertex("account", "hub");
  private static final IndexedLabel LABEL = TestLayouts.MIXED.findEdgeLabel(Slice.of("whole"));

  private final TraversalIndex index = new TraversalIndex(TestLayouts.MIXED, 1, MEMORY_LIMIT_BYTES);
  private final PartWriter part = index.createPart(0);
  private final Random random = new Random(1);

  @AfterEach
  void closeIndex() {
    index.close();
    assertThat(index.getMemoryBytes()).isZero();
  }

  @Test
  void hubStaysExactAndShrinksAfterMovesAndDeletes() {
    List<Element> edges = new ArrayList<>();
    for (int number = 0; number < 100_000; number++) {
      edges.add(createEdge(HUB, number, number - (number % 20 == 0 ? random.nextInt(50_000) : 0)));
      applyChange(edges.getLast(), true, false);
    }
    Collections.shuffle(edges, random);
    for (int position = 0; position < 30_000; position++) {
      Element old = edges.get(position);
      edges.set(
          position, new Element(old.identity(), 100_000 + position / 50, 2, old.properties()));
      applyChange(edges.get(position), true, true);
    }
    assertContent(edges);
    long peakBytes = part.getMemoryBytes();

    Collections.shuffle(edges, random);
    while (edges.size() > 5000) {
      applyChange(edges.removeLast(), false, true);
    }

    assertContent(edges);
    assertThat(part.getMemoryBytes()).isLessThan(peakBytes / 4);
    assertThat(index.getVertexCount()).isEqualTo(5001);
  }

  @Test
  void idsAndMemoryAreReusedWhileVerticesComeAndGo() {
    int liveCount = 2000;
    long steadyBytes = 0;
    for (int number = 0; number < 60 * liveCount; number++) {
      applyChange(createOwnEdge(number), true, false);
      if (number >= liveCount) {
        applyChange(createOwnEdge(number - liveCount), false, true);
      }
      if (number == 10 * liveCount) {
        steadyBytes = index.getMemoryBytes();
      }
    }

    assertThat(index.getMemoryBytes()).isLessThan(2 * steadyBytes);
    assertContent(
        IntStream.range(59 * liveCount, 60 * liveCount).mapToObj(this::createOwnEdge).toList());
  }

  @Test
  void compactionChangesNothingThatAnOpenReaderSees() {
    List<Element> edges = new ArrayList<>();
    for (int number = 0; number < 60_000; number++) {
      edges.add(number % 2 == 0 ? createOwnEdge(number) : createEdge(HUB, number, number));
      applyChange(edges.getLast(), true, false);
    }
    Collections.shuffle(edges, random);
    while (edges.size() > 20_000) {
      part.applyChange(edges.removeLast().toChange(false, true));
      part.publish(0, null);
    }
    long sparseBytes = part.getMemoryBytes();

    try (IndexReader reader = index.createReader()) {
      reader.begin();
      IndexedEdgeCursor cursor = new IndexedEdgeCursor(reader);
      cursor.open(reader.findVertex(Element.encodeId(HUB)), LABEL, OUT);
      Map<Long, String> keysByPosition = new HashMap<>();
      while (cursor.next()) {
        keysByPosition.put(cursor.getPosition(), cursor.key().toUtf8String());
      }
      IndexContent.completeMaintenance(part);
      assertThat(part.getMemoryBytes()).as("with both copies").isGreaterThan(sparseBytes);
      keysByPosition.forEach(
          (position, key) -> {
            cursor.moveTo(LABEL, position);
            assertThat(cursor.key().toUtf8String()).isEqualTo(key);
          });
      assertThat(IndexContent.readPart(reader, 0))
          .isEqualTo(IndexContent.selectExpected(TestLayouts.MIXED, edges));
    }

    assertContent(edges);
    assertThat(part.getMemoryBytes()).isLessThan(sparseBytes * 2 / 3);
  }

  @Test
  void idOfADeletedVertexKeepsItsKeyUntilTheReadEnds() {
    Element deleted = createOwnEdge(1);
    part.publish(0, null);
    part.applyChange(deleted.toChange(true, false));
    part.applyChange(deleted.toChange(false, true));
    part.publish(0, null);
    try (IndexReader reader = index.createReader()) {
      reader.begin();
      int vertex = reader.findVertex(Element.encodeId(deleted.identity().neighbor()));

      IndexContent.completeMaintenance(part);
      assertThat(index.getVertexCount()).isZero();
      applyChange(createOwnEdge(2), true, false);

      assertThat(reader.getKey(vertex).toUtf8String()).isEqualTo("c1");
    }
  }

  @Test
  void fullIndexRefusesEntriesAndLoadsUntilAPartIsDropped() {
    int count = 0;
    while (part.applyEntry(createEntry(count))) {
      part.publish(++count, null);
    }

    assertThat(part.getHalfCount()).isEqualTo(count);
    assertThat(index.getMemoryBytes()).isBetween(MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES * 5 / 4);
    try (GraphStore graph = new GraphStore()) {
      SnapshotLoader loader = new SnapshotLoader(index.createPart(0), graph);
      assertThat(loader.loadRows(1)).isEqualTo(LoadStatus.MEMORY_LIMIT);
      part.drop();
      IndexContent.completeMaintenance(part);
      assertThat(loader.loadRows(1)).isEqualTo(LoadStatus.COMPLETE);
    }
  }

  @Test
  void erasedKeysAndValuesLeaveMemoryAndTheNextCheckpoint() {
    // Other than ASCII, so that keys are stored as they are.
    List<String> secrets =
        List.of("é-short", "é-long-key-that-exceeds-a-slot", "é-edge", "é-value");
    List<Element> erased = new ArrayList<>();
    for (String key : secrets.subList(0, 2)) {
      VertexId vertex = Element.createVertex("account", "padding" + key);
      PropertyMap properties = createMemo(secrets.get(3));
      erased.add(new Element(Identity.createRow(vertex), 0, 1, properties));
      erased.add(
          new Element(new Identity(HUB, OUT, "whole", vertex, secrets.get(2)), 9, 1, properties));
    }
    erased.forEach(element -> applyChange(element, true, false));
    IntStream.range(0, 500)
        .forEach(number -> applyChange(createEdge(HUB, number, number), true, false));
    List<String> patterns =
        secrets.stream().map(text -> new String(Slice.of(text).array(), ISO_8859_1)).toList();
    assertThat(MemoryDump.readMemory(index.account)).contains(patterns);
    assertThat(writeCheckpoint()).contains(patterns);

    erased.forEach(element -> applyChange(element, false, false));
    IndexContent.completeMaintenance(part);

    assertThat(patterns).noneMatch(MemoryDump.readMemory(index.account)::contains);
    assertThat(patterns).noneMatch(writeCheckpoint()::contains);
  }

  @Test
  void dropInsideALongListBuildsNoIdentitiesAndReleasesEverything() {
    PartLoader loader = new PartLoader(part);
    for (int number = 200_000; number > 0; number--) {
      loader.addEdge(
          Element.encodeId(HUB),
          OUT,
          Slice.of("whole"),
          Element.encodeId(Element.createVertex("account", "neighbor-" + number)),
          Slice.of(""),
          number,
          1,
          Slice.of(""));
    }
    long loadedBytes = part.getMemoryBytes();

    part.drop();

    // The identities would take over 2 MiB, and the dropping event loop would compute them.
    assertThat(part.getMemoryBytes() - loadedBytes).isLessThan(2 << 20);
    IndexContent.completeMaintenance(part);
    assertThat(part.isReleased()).isTrue();
    assertThat(index.getVertexCount()).isZero();
  }

  @Test
  void droppedPartStaysReadableUntilItsReaderEnds() {
    Element edge = createEdge(HUB, 1, 1);
    applyChange(edge, true, false);
    try (IndexReader reader = index.createReader()) {
      reader.begin();
      IndexedEdgeCursor edges = new IndexedEdgeCursor(reader);
      edges.open(reader.findVertex(Element.encodeId(HUB)), LABEL, OUT);

      part.drop();
      IndexContent.completeMaintenance(part);

      assertThat(part.isReleased()).isFalse();
      assertThat(IndexContent.readPart(reader, 0)).containsExactly(edge);
      reader.begin();
      assertThat(reader.hasPart(0)).isFalse();
      assertThatThrownBy(edges::next).hasMessageContaining("not opened in the current read");
    }
    IndexContent.completeMaintenance(part);
    assertThat(part.isReleased()).isTrue();
  }

  private static PropertyMap createMemo(String text) {
    return PropertyMap.newBuilder()
        .addProperties(Property.newBuilder().setName("memo").setStringValue(text))
        .build();
  }

  private static Element createEdge(VertexId owner, int number, long timestampMs) {
    VertexId neighbor = Element.createVertex("card", "c" + number);
    return new Element(
        new Identity(owner, OUT, "whole", neighbor, "k" + number),
        timestampMs,
        1,
        createMemo("x".repeat(number % 50)));
  }

  private Element createOwnEdge(int number) {
    return createEdge(Element.createVertex("account", "a" + number), number, number);
  }

  private byte[] createEntry(int number) {
    EntryWriter entry = new EntryWriter().begin(0, 1);
    entry.appendChange(createOwnEdge(number).toChange(true, false));
    return entry.buildPayload();
  }

  private void applyChange(Element element, boolean isPut, boolean hasBefore) {
    part.applyChange(element.toChange(isPut, hasBefore));
    part.publish(0, null);
    if (random.nextInt(100) == 0) {
      part.maintain(500);
    }
  }

  private void assertContent(List<Element> elements) {
    IndexContent.completeMaintenance(part);
    try (IndexReader reader = index.createReader()) {
      reader.begin();
      assertThat(IndexContent.readPart(reader, 0))
          .isEqualTo(IndexContent.selectExpected(TestLayouts.MIXED, elements));
    }
  }

  private String writeCheckpoint() {
    SimulatedFileSystem files = new SimulatedFileSystem();
    CheckpointFiles.writePart(index, 0, files, () -> {});
    return new String(files.captureImage().files().get(CheckpointFiles.PATH), ISO_8859_1);
  }
}
