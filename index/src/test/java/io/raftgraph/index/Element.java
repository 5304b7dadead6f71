package io.raftgraph.index;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import java.util.Comparator;

/** A row or an edge half, as the tests' model has it. */
record Element(Identity identity, long timestampMs, long version, PropertyMap properties) {
  /** A row has an empty label, and itself as its neighbor. */
  record Identity(
      VertexId owner, EdgeDirection direction, String label, VertexId neighbor, String key) {
    static Identity createRow(VertexId vertex) {
      return new Identity(vertex, EdgeDirection.OUT, "", vertex, "");
    }

    boolean isRow() {
      return label.isEmpty();
    }

    int getShard(int shardCount) {
      return ShardRouting.getShard(owner, shardCount);
    }
  }

  private static final Comparator<String> UTF8_ORDER = Comparator.comparing(Slice::of);
  private static final Comparator<VertexId> VERTEX_ORDER =
      Comparator.comparing(VertexId::getLabel, UTF8_ORDER)
          .thenComparing(VertexId::getKey, UTF8_ORDER);

  static final Comparator<Element> LIST_ORDER =
      Comparator.<Element, VertexId>comparing(element -> element.identity.owner, VERTEX_ORDER)
          .thenComparing(element -> element.identity.direction)
          .thenComparing(element -> element.identity.label);

  static final Comparator<Element> EDGE_ORDER =
      Comparator.comparingLong(Element::timestampMs)
          .reversed()
          .thenComparing(element -> element.identity.neighbor, VERTEX_ORDER)
          .thenComparing(element -> element.identity.key, UTF8_ORDER);

  static VertexId createVertex(String label, String key) {
    return VertexId.newBuilder().setLabel(label).setKey(key).build();
  }

  static Slice encodeId(VertexId vertex) {
    return Slice.of(vertex.toByteArray());
  }

  ChangeView toChange(boolean isPut, boolean hasBefore) {
    ChangeView change = new ChangeView();
    if (identity.isRow()) {
      change.operation = isPut ? Operation.PUT_VERTEX : Operation.DELETE_VERTEX;
      change.sequence = version;
    } else {
      change.operation = isPut ? Operation.PUT_OUT_EDGE : Operation.DELETE_OUT_EDGE;
      if (identity.direction == EdgeDirection.IN) {
        change.convertToMirror();
      }
      change.label.wrap(Slice.of(identity.label));
      change.getNeighbor().wrap(encodeId(identity.neighbor));
      change.key.wrap(Slice.of(identity.key));
      change.timestampMs = timestampMs;
      change.edgeVersion = version;
    }
    change.getOwner().wrap(encodeId(identity.owner));
    change.hasBefore = hasBefore;
    change.after.wrap(properties.toByteArray());
    return change;
  }
}
