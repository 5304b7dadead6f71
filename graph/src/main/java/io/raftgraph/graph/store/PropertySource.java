package io.raftgraph.graph.store;

/** The properties of one vertex or edge. */
public interface PropertySource {
  /** Positions {@code reader} at the property {@code name}, or returns false if there is none. */
  boolean findProperty(Slice name, PropertyReader reader);
}
