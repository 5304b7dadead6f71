package io.raftgraph.cypher.graph;

/** A vertex label and property by which {@link Graph#scanVertices} finds matches directly. */
public record IndexedProperty(String label, String property) {}
