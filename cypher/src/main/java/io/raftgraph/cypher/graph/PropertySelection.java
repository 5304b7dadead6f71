package io.raftgraph.cypher.graph;

import java.util.Set;

/** The stored properties that a read needs: all, or those in {@code names}. */
public record PropertySelection(boolean isAll, Set<String> names) {
  public static final PropertySelection ALL = new PropertySelection(true, Set.of());
  public static final PropertySelection NONE = new PropertySelection(false, Set.of());

  public boolean contains(String name) {
    return isAll || names.contains(name);
  }

  public boolean containsAll(PropertySelection other) {
    return isAll || (!other.isAll && names.containsAll(other.names));
  }

  public boolean isEmpty() {
    return !isAll && names.isEmpty();
  }
}
