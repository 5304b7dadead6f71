package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.PartLoader;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.index.checkpoint.PartCheckpoint;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import java.io.ByteArrayOutputStream;
import java.util.Map;

/** A checkpoint of the traversal index, with each kind of record and property. */
final class IndexStoreSamples {
  private static final Map<String, String> TYPES = Map.of("a", "integer", "b", "string");
  private static final Schema SCHEMA =
      Schema.newBuilder()
          .putVertices("v", VertexSchema.newBuilder().putAllProperties(TYPES).build())
          .putEdges("e", EdgeSchema.newBuilder().putAllProperties(TYPES).build())
          .setTraversalIndex(
              TraversalIndexSchema.newBuilder()
                  .putVertices("v", NameList.newBuilder().addAllNames(TYPES.keySet()).build())
                  .putEdges(
                      "e",
                      IndexedEdgeSchema.newBuilder()
                          .addDirections("in")
                          .addAllProperties(TYPES.keySet())
                          .setWholeEdges(true)
                          .build()))
          .build();

  private IndexStoreSamples() {}

  static void addTo(Samples samples) {
    Slice properties =
        Slice.of(
            PropertyMap.newBuilder()
                .addProperties(Property.newBuilder().setName("a").setIntegerValue(201))
                .addProperties(Property.newBuilder().setName("b").setStringValue("text"))
                .addProperties(Property.newBuilder().setName("c").setDoubleValue(202))
                .build()
                .toByteArray());
    try (TraversalIndex index = new TraversalIndex(new IndexLayout(SCHEMA), 1, Long.MAX_VALUE)) {
      PartWriter part = index.createPart(0);
      PartLoader loader = new PartLoader(part);
      Slice owner = encodeId("v", "owner");
      Slice neighbor = encodeId("w", "ab12");
      loader.addVertex(owner, 203, properties);
      loader.addEdge(
          owner, EdgeDirection.IN, Slice.of("e"), neighbor, Slice.of("k"), 204, 205, properties);
      loader.finish();
      part.publish(206, null);
      try (PartCheckpoint checkpoint = new PartCheckpoint(index, 0)) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        checkpoint.writeHeader(content, new byte[] {7});
        assertThat(checkpoint.writeBlock(content)).isTrue();
        samples.add("PartCheckpoint", content.toByteArray());
      }
    }
  }

  private static Slice encodeId(String label, String key) {
    return Slice.of(VertexId.newBuilder().setLabel(label).setKey(key).build().toByteArray());
  }
}
