package io.raftgraph.index;

import static io.raftgraph.index.IndexReader.NO_VERTEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.Element.Identity;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Lists what a part has, and what it should have, in the same order. */
final class IndexContent {
  private IndexContent() {}

  static List<Element> selectExpected(IndexLayout layout, Collection<Element> elements) {
    List<Element> selected = new ArrayList<>();
    for (Element element : elements) {
      Identity identity = element.identity();
      IndexedLabel label =
          identity.isRow()
              ? layout.findVertexLabel(Slice.of(identity.owner().getLabel()))
              : layout.findEdgeLabel(Slice.of(identity.label()));
      if (label != null && (identity.isRow() || label.hasDirection(identity.direction()))) {
        PropertyMap.Builder properties = PropertyMap.newBuilder();
        element.properties().getPropertiesList().stream()
            .filter(item -> label.isWhole() || label.findProperty(Slice.of(item.getName())) >= 0)
            .forEach(properties::addProperties);
        long version = identity.isRow() || label.isWhole() ? element.version() : 0;
        selected.add(new Element(identity, element.timestampMs(), version, properties.build()));
      }
    }
    selected.sort(Element.LIST_ORDER.thenComparing(Element.EDGE_ORDER));
    return selected;
  }

  /** The edges of each list stay in the order in which the cursor gave them. */
  static List<Element> readPart(IndexReader reader, int shard) {
    List<Element> elements = new ArrayList<>();
    IndexedVertexCursor row = new IndexedVertexCursor(reader);
    IndexedEdgeCursor edges = new IndexedEdgeCursor(reader);
    IndexedEdgeCursor positioned = new IndexedEdgeCursor(reader);
    for (int vertex = reader.findNextVertex(shard, NO_VERTEX);
        vertex != NO_VERTEX;
        vertex = reader.findNextVertex(shard, vertex)) {
      VertexId owner = readId(reader, vertex);
      if (row.find(vertex)) {
        elements.add(new Element(Identity.createRow(owner), 0, row.version(), readProperties(row)));
      }
      for (IndexedLabel label : reader.getLayout().getEdgeLabels()) {
        for (EdgeDirection direction : EdgeDirection.values()) {
          if (label.hasDirection(direction)) {
            edges.open(vertex, label, direction);
            while (edges.next()) {
              elements.add(readEdge(reader, edges, owner, label, direction));
              positioned.moveTo(label, edges.getPosition());
              assertThat(readEdge(reader, positioned, owner, label, direction))
                  .isEqualTo(elements.getLast());
            }
          }
        }
      }
    }
    elements.sort(Element.LIST_ORDER);
    return elements;
  }

  static Element readEdge(
      IndexReader reader,
      IndexedEdgeCursor edges,
      VertexId owner,
      IndexedLabel label,
      EdgeDirection direction) {
    return new Element(
        new Identity(
            owner,
            direction,
            label.getName().toUtf8String(),
            readId(reader, edges.neighbor()),
            edges.key().toUtf8String()),
        edges.timestampMs(),
        label.isWhole() ? edges.version() : 0,
        readProperties(edges));
  }

  static void completeMaintenance(PartWriter part) {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = part.maintain(1000);
    }
  }

  private static VertexId readId(IndexReader reader, int vertex) {
    WireWriter id = new WireWriter();
    reader.writeVertexId(vertex, id);
    return new Slice().wrap(id).parseMessage(VertexId.parser());
  }

  private static PropertyMap readProperties(IndexedElement element) {
    return element.properties().parseMessage(PropertyMap.parser());
  }
}
