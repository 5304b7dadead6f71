package io.raftgraph.cypher.value;

/**
 * A vertex as a value. Its properties are read through the transaction, when they are needed.
 *
 * @param incarnation separates a vertex from those with the same label and key that its transaction
 *     has deleted before; 0 outside a transaction
 */
public record VertexId(String label, String key, int incarnation) implements Comparable<VertexId> {
  public VertexId(String label, String key) {
    this(label, key, 0);
  }

  public VertexId withIncarnation(int newIncarnation) {
    return newIncarnation == incarnation ? this : new VertexId(label, key, newIncarnation);
  }

  @Override
  public int compareTo(VertexId other) {
    int order = Comparisons.compareStrings(label, other.label);
    order = order != 0 ? order : Comparisons.compareStrings(key, other.key);
    return order != 0 ? order : Integer.compare(incarnation, other.incarnation);
  }
}
