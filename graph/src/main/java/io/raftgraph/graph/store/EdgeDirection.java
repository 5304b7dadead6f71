package io.raftgraph.graph.store;

/** Selects a half of an edge: {@code OUT} is stored at its source, {@code IN} at its target. */
public enum EdgeDirection {
  OUT,
  IN;

  public EdgeDirection reverse() {
    return this == OUT ? IN : OUT;
  }
}
