package io.raftgraph.cypher.graph;

/** A declared property index. */
public record NamedIndex(String name, IndexedProperty target) {}
