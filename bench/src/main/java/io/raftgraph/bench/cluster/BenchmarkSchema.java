package io.raftgraph.bench.cluster;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.VertexSchema;
import java.util.List;

/** The schema that a benchmark declares before it loads its data. */
public enum BenchmarkSchema {
  NONE,
  /** The types of all properties. */
  TYPES,
  /** Also a traversal index for all traversals of a risk check but that of a card's payments. */
  INDEX,
  /** Also {@code paid} in the index, which then covers the whole check. */
  INDEX_PAID;

  public boolean hasIndex() {
    return this == INDEX || this == INDEX_PAID;
  }

  public Schema createSchema() {
    if (this == NONE) {
      return Schema.getDefaultInstance();
    }
    EdgeSchema payment =
        EdgeSchema.newBuilder()
            .putProperties(PropertyNames.AMOUNT, "integer")
            .putProperties(PropertyNames.CHANNEL, "string")
            .putProperties(PropertyNames.CURRENCY, "string")
            .build();
    Schema.Builder schema =
        Schema.newBuilder()
            .putVertices(
                VertexLabel.ACCOUNT.getText(),
                VertexSchema.newBuilder()
                    .putProperties(PropertyNames.RISK, "integer")
                    .putProperties(PropertyNames.LAST_PAYMENT, "integer")
                    .build())
            .putEdges(EdgeLabel.PAID.getText(), payment)
            .putEdges(EdgeLabel.TRANSFER.getText(), payment)
            .putEdges(
                EdgeLabel.USED.getText(),
                EdgeSchema.newBuilder()
                    .putProperties(PropertyNames.COUNT, "integer")
                    .putProperties(PropertyNames.LAST_PAYMENT, "integer")
                    .build());
    return (hasIndex() ? schema.setTraversalIndex(createIndex()) : schema).build();
  }

  private TraversalIndexSchema.Builder createIndex() {
    // A cycle search returns whole transfers.
    IndexedEdgeSchema payments =
        IndexedEdgeSchema.newBuilder()
            .addDirections("out")
            .addAllProperties(
                List.of(PropertyNames.AMOUNT, PropertyNames.CHANNEL, PropertyNames.CURRENCY))
            .setWholeEdges(true)
            .build();
    TraversalIndexSchema.Builder index =
        TraversalIndexSchema.newBuilder()
            .putVertices(
                VertexLabel.ACCOUNT.getText(),
                NameList.newBuilder().addNames(PropertyNames.RISK).build())
            .putEdges(EdgeLabel.TRANSFER.getText(), payments)
            .putEdges(
                EdgeLabel.USED.getText(),
                IndexedEdgeSchema.newBuilder().addDirections("out").addDirections("in").build());
    return this == INDEX_PAID
        ? index
            .putVertices(VertexLabel.CARD.getText(), NameList.getDefaultInstance())
            .putEdges(EdgeLabel.PAID.getText(), payments)
        : index;
  }
}
