package io.raftgraph.cypher.graph;

/** A name in a statement that a strict schema must declare. */
public record SchemaName(Kind kind, String name) {
  public enum Kind {
    VERTEX_LABEL,
    EDGE_LABEL,
    VERTEX_PROPERTY,
    EDGE_PROPERTY
  }
}
