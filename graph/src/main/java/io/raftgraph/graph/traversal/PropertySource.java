package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;

/** The properties of one vertex or edge. */
public interface PropertySource {
  /** Positions {@code reader} at the property {@code name}, or returns false if there is none. */
  boolean findProperty(Slice name, PropertyReader reader);
}
