package io.raftgraph.index;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.index.Element.Identity;
import io.raftgraph.index.record.OmittedEdges;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares lists that have only their newest edges with a model of the whole lists. */
final class NewestEdgesTest {
  private static final IndexLayout LAYOUT =
      TestLayouts.parseLayout(
          """
          traversal_index {
            edges {key: 'long' value {directions: 'out' whole_edges: true newest: 70}}
            edges {key: 'short' value {directions: 'out' whole_edges: true newest: 2}}
          }
          """);
  private static final VertexId OWNER = Element.createVertex("card", "owner");
  private static final int CHANGE_COUNT = 3000;

  private final TraversalIndex index = new TraversalIndex(LAYOUT, 1, Long.MAX_VALUE);
  private final Map<Identity, Element> model = new LinkedHashMap<>();
  private PartWriter part = index.createPart(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 50, 100_000})
  void listHasEveryEdgeAfterItsBoundAndCountsTheOthers(int timestampRange) {
    SplittableRandom random = new SplittableRandom(timestampRange);
    try (index) {
      for (int change = 1; change <= CHANGE_COUNT; change++) {
        Identity identity =
            new Identity(
                OWNER,
                OUT,
                random.nextInt(4) == 0 ? "short" : "long",
                Element.createVertex("merchant", "m" + random.nextInt(40)),
                "k" + random.nextInt(5));
        if (model.containsKey(identity) && random.nextInt(10) < change / 500 % 2 * 9) {
          deleteEdge(identity, random);
        } else {
          long timestampMs =
              random.nextLong(timestampRange) + (random.nextBoolean() ? 0 : change / 9);
          Element edge =
              new Element(identity, timestampMs, change, PropertyMap.getDefaultInstance());
          part.applyChange(edge.toChange(true, model.put(identity, edge) != null));
        }
        checkLists();
        if (random.nextInt(100) == 0) {
          reloadPart(random.nextBoolean());
        }
      }
      // As a TTL or an erasure does. No trace of the owner may remain.
      while (!model.isEmpty()) {
        deleteEdge(List.copyOf(model.keySet()).get(random.nextInt(model.size())), random);
        checkLists();
        if (random.nextInt(20) == 0) {
          reloadPart(true);
        }
      }
      IndexContent.completeMaintenance(part);
      assertThat(index.getVertexCount()).isZero();
    }
  }

  private void deleteEdge(Identity identity, SplittableRandom random) {
    part.applyChange(model.remove(identity).toChange(false, random.nextBoolean()));
  }

  private void reloadPart(boolean usesCheckpoint) {
    PartWriter oldPart = part;
    part = index.createPart(0);
    if (usesCheckpoint) {
      SimulatedFileSystem files = new SimulatedFileSystem();
      CheckpointFiles.writePart(index, 0, files, () -> {});
      CheckpointFiles.loadPart(part, files, null);
    } else {
      try (GraphStore graph = new GraphStore()) {
        model.values().forEach(edge -> edge.toChange(true, false).applyTo(graph.getMutations()));
        new SnapshotLoader(part, graph).loadRows(Integer.MAX_VALUE);
      }
    }
    oldPart.drop();
    IndexContent.completeMaintenance(oldPart);
    checkLists();
  }

  private void checkLists() {
    part.publish(0, null);
    part.maintain(100);
    try (IndexReader reader = index.createReader()) {
      reader.begin();
      long halfCount = 0;
      for (IndexedLabel label : LAYOUT.getEdgeLabels()) {
        halfCount += checkList(reader, label);
      }
      assertThat(part.getHalfCount()).isEqualTo(halfCount);
    }
  }

  /** Returns the number of stored edges. */
  private int checkList(IndexReader reader, IndexedLabel label) {
    IndexedEdgeCursor cursor = new IndexedEdgeCursor(reader);
    cursor.open(reader.findVertex(Element.encodeId(OWNER)), label, OUT);
    OmittedEdges omitted = cursor.getOmittedEdges();
    List<Element> stored = new ArrayList<>();
    while (cursor.next()) {
      stored.add(IndexContent.readEdge(reader, cursor, OWNER, label, OUT));
    }
    List<Element> all =
        model.values().stream()
            .filter(edge -> edge.identity().label().equals(label.getName().toUtf8String()))
            .sorted(Element.EDGE_ORDER)
            .toList();
    assertThat(stored.size()).isLessThanOrEqualTo(label.getMaxEdgeCount(OUT));
    assertThat(stored.size() + omitted.getCount()).isEqualTo(all.size());
    assertThat(stored)
        .isEqualTo(
            all.stream()
                .filter(edge -> !omitted.reaches(edge.timestampMs()) || stored.contains(edge))
                .toList());
    return stored.size();
  }
}
