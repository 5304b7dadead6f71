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
  INDEX_PAID,
  /** As {@link #INDEX}, with the newest {@code paid} edges of each card. */
  INDEX_NEWEST;

  /** Leaves room for deletes among the payments that a check reads. */
  private static final int NEWEST_PAYMENT_COUNT = 32;

  public boolean hasIndex() {
    return this != NONE && this != TYPES;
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
    IndexedEdgeSchema payments =
        IndexedEdgeSchema.newBuilder()
            .addDirections("out")
            .addAllProperties(
                List.of(PropertyNames.AMOUNT, PropertyNames.CHANNEL, PropertyNames.CURRENCY))
            .setWholeEdges(true)
            .build();
    // Only a cycle that is found needs whole transfers, which take a third more memory.
    IndexedEdgeSchema transfers =
        this == INDEX_PAID
            ? payments
            : IndexedEdgeSchema.newBuilder()
                .addDirections("out")
                .addProperties(PropertyNames.AMOUNT)
                .build();
    TraversalIndexSchema.Builder index =
        TraversalIndexSchema.newBuilder()
            .putVertices(
                VertexLabel.ACCOUNT.getText(),
                NameList.newBuilder().addNames(PropertyNames.RISK).build())
            .putEdges(EdgeLabel.TRANSFER.getText(), transfers)
            .putEdges(
                EdgeLabel.USED.getText(),
                IndexedEdgeSchema.newBuilder().addDirections("out").addDirections("in").build());
    if (this != INDEX) {
      index
          .putVertices(VertexLabel.CARD.getText(), NameList.getDefaultInstance())
          .putEdges(
              EdgeLabel.PAID.getText(),
              this == INDEX_PAID
                  ? payments
                  : payments.toBuilder().setNewest(NEWEST_PAYMENT_COUNT).build());
    }
    return index;
  }
}
