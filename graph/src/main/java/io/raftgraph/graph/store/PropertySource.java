package io.raftgraph.graph.store;

/** The properties of one vertex or edge. */
public interface PropertySource {
  /**
   * Loads the value of the property {@code name} into {@code reader}, if there is one. A cursor of
   * the store does not set the reader's name and encoded message.
   */
  boolean findProperty(Slice name, PropertyReader reader);
}
