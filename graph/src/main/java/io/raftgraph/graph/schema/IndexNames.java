package io.raftgraph.graph.schema;

import io.raftgraph.protocol.v1.VertexSchema;

/** The names of property indexes, which are unique in a schema. */
public final class IndexNames {
  private IndexNames() {}

  public static String getName(String label, VertexSchema vertex, String property) {
    return vertex.getIndexNamesOrDefault(property, getDefaultName(label, property));
  }

  public static String getDefaultName(String label, String property) {
    return label + "_" + property;
  }
}
