package io.raftgraph.cypher.graph;

import java.util.Set;
import java.util.TreeSet;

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

  public PropertySelection union(PropertySelection other) {
    Set<String> allNames = new TreeSet<>(names);
    allNames.addAll(other.names);
    return isAll || other.isAll ? ALL : new PropertySelection(false, allNames);
  }

  public boolean isEmpty() {
    return !isAll && names.isEmpty();
  }
}
