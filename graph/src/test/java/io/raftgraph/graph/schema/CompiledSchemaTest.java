package io.raftgraph.graph.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CompiledSchemaTest {
  private static final List<Map<String, String>> DECLARATIONS =
      List.of(
          Map.of(),
          Map.of("p", "integer"),
          Map.of("p", "double"),
          Map.of("p", "integer", "q", "integer"));

  /** A change that {@code implies} accepts is not validated, so it must never err that way. */
  @Test
  void schemaImpliesExactlyThoseThatPermitAllItsElements() {
    List<CompiledSchema> schemas = createSchemas();
    for (CompiledSchema schema : schemas) {
      for (CompiledSchema other : schemas) {
        BitSet newlyRefused = findPermittedElements(schema);
        newlyRefused.andNot(findPermittedElements(other));
        assertThat(schema.implies(other))
            .as("%s implies %s", schema.getMessage(), other.getMessage())
            .isEqualTo(newlyRefused.isEmpty());
      }
    }
  }

  private static List<CompiledSchema> createSchemas() {
    List<CompiledSchema> schemas = new ArrayList<>();
    for (boolean isStrict : List.of(false, true)) {
      for (int vertexIndex = -1; vertexIndex < DECLARATIONS.size(); vertexIndex++) {
        for (int edgeIndex = -1; edgeIndex < DECLARATIONS.size(); edgeIndex++) {
          Schema.Builder schema = Schema.newBuilder().setStrict(isStrict);
          schema.putVertices("endpoint", VertexSchema.getDefaultInstance());
          if (vertexIndex >= 0) {
            schema.putVertices(
                "a",
                VertexSchema.newBuilder().putAllProperties(DECLARATIONS.get(vertexIndex)).build());
          }
          if (edgeIndex >= 0) {
            schema.putEdges(
                "a", EdgeSchema.newBuilder().putAllProperties(DECLARATIONS.get(edgeIndex)).build());
          }
          schemas.add(new CompiledSchema(schema.build()));
        }
      }
    }
    return schemas;
  }

  private static BitSet findPermittedElements(CompiledSchema schema) {
    List<Slice> propertyMaps = new ArrayList<>(List.of(new Slice()));
    for (String name : List.of("p", "q", "undeclared")) {
      for (Property.Builder value :
          List.of(
              Property.newBuilder().setIntegerValue(1),
              Property.newBuilder().setDoubleValue(1),
              Property.newBuilder().setStringValue("1"))) {
        propertyMaps.add(
            Slice.of(
                PropertyMap.newBuilder().addProperties(value.setName(name)).build().toByteArray()));
      }
    }
    ElementChecker checker = new ElementChecker(schema);
    Slice endpoint = encodeVertex("endpoint");
    BitSet permitted = new BitSet();
    int index = 0;
    for (String label : List.of("a", "undeclared")) {
      for (Slice properties : propertyMaps) {
        permitted.set(index++, checker.checkVertex(encodeVertex(label), properties) == null);
        permitted.set(
            index++, checker.checkEdge(endpoint, Slice.of(label), endpoint, properties) == null);
      }
    }
    return permitted;
  }

  private static Slice encodeVertex(String label) {
    return Slice.of(VertexId.newBuilder().setLabel(label).setKey("k").build().toByteArray());
  }
}
