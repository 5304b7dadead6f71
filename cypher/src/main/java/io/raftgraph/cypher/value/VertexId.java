package io.raftgraph.cypher.value;

/** A vertex as a value. Its properties are read through the transaction, when they are needed. */
public record VertexId(String label, String key) implements Comparable<VertexId> {
  @Override
  public int compareTo(VertexId other) {
    int order = Comparisons.compareStrings(label, other.label);
    return order != 0 ? order : Comparisons.compareStrings(key, other.key);
  }
}
