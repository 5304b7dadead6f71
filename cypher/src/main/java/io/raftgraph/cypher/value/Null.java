package io.raftgraph.cypher.value;

/** Cypher's {@code null}. */
public enum Null {
  NULL;

  @Override
  public String toString() {
    return "null";
  }
}
