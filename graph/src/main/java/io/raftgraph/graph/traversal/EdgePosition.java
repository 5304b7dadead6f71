package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** A position in the edge order of one vertex. Its slices must not change. */
public record EdgePosition(
    long timestampMs, EdgeDirection direction, Slice label, Slice neighbor, Slice key)
    implements Comparable<EdgePosition> {

  /** Reads the output of {@link #writeTo}, and views the bytes of {@code input}. */
  public static EdgePosition readFrom(WireReader input) {
    return new EdgePosition(
        input.readLong(),
        input.readBoolean() ? EdgeDirection.IN : EdgeDirection.OUT,
        new Slice().readDelimited(input),
        new Slice().readDelimited(input),
        new Slice().readDelimited(input));
  }

  public void writeTo(WireWriter output) {
    output.writeLong(timestampMs).writeBoolean(direction == EdgeDirection.IN);
    label.writeDelimited(output);
    neighbor.writeDelimited(output);
    key.writeDelimited(output);
  }

  EdgePosition copy() {
    return new EdgePosition(timestampMs, direction, label.copy(), neighbor.copy(), key.copy());
  }

  @Override
  public int compareTo(EdgePosition other) {
    int order = Long.compare(other.timestampMs, timestampMs);
    if (order == 0) {
      order = compareList(other.direction, other.label);
    }
    if (order == 0) {
      order = VertexIds.compare(neighbor, other.neighbor);
    }
    return order != 0 ? order : key.compareTo(other.key);
  }

  /** Compares the edge list of this position with another list of the same vertex. */
  int compareList(EdgeDirection otherDirection, Slice otherLabel) {
    int order = direction.compareTo(otherDirection);
    return order != 0 ? order : label.compareTo(otherLabel);
  }
}
