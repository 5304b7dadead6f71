package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one half of an edge.
 *
 * @param direction which half it is
 * @param properties null if the half is deleted
 */
public record EdgeImage(
    EdgeDirection direction,
    Identity identity,
    long version,
    long timestampMs,
    @Nullable Slice properties) {
  /** What the two halves of an edge are found by. */
  public record Identity(Slice source, Slice label, Slice target, Slice key) {
    public Slice getOwner(EdgeDirection direction) {
      return direction == EdgeDirection.OUT ? source : target;
    }

    public Slice getNeighbor(EdgeDirection direction) {
      return getOwner(direction.reverse());
    }
  }

  public static EdgeImage copyOf(RowCursor row) {
    return new EdgeImage(
        row.direction(),
        new Identity(
            row.source().copy(), row.label().copy(), row.target().copy(), row.key().copy()),
        row.version(),
        row.timestampMs(),
        row.properties().copy());
  }

  /** Returns the out half after {@code mirror}, whose buffer must not change. */
  public static EdgeImage ofMirror(Slice mirror) {
    ChangeView change = new ChangeView().decode(mirror);
    return new EdgeImage(
        EdgeDirection.OUT,
        new Identity(change.source, change.label, change.target, change.key),
        change.edgeVersion,
        change.timestampMs,
        change.isPut() ? change.after : null);
  }

  /** Returns the remaining halves of {@code input}. */
  public static List<EdgeImage> decodeAll(WireReader input) {
    List<EdgeImage> halves = new ArrayList<>();
    while (input.hasRemaining()) {
      halves.add(
          new EdgeImage(
              input.readBoolean() ? EdgeDirection.OUT : EdgeDirection.IN,
              new Identity(readSlice(input), readSlice(input), readSlice(input), readSlice(input)),
              input.readVarint(),
              input.readLong(),
              input.readBoolean() ? readSlice(input) : null));
    }
    return halves;
  }

  public void encode(WireWriter output) {
    output.writeBoolean(direction == EdgeDirection.OUT);
    List.of(identity.source, identity.label, identity.target, identity.key)
        .forEach(part -> part.writeDelimited(output));
    output.writeVarint(version).writeLong(timestampMs).writeBoolean(properties != null);
    if (properties != null) {
      properties.writeDelimited(output);
    }
  }

  public EdgeImage toOtherHalf() {
    return new EdgeImage(direction.reverse(), identity, version, timestampMs, properties);
  }

  public EdgeImage toDeleted() {
    return new EdgeImage(direction, identity, version, timestampMs, null);
  }

  /** Returns whether {@code graph} has this half in any version. {@code cursor} is then on it. */
  public boolean findIn(GraphView graph, EdgeCursor cursor) {
    return cursor.find(
        graph,
        identity.getOwner(direction),
        direction,
        identity.label,
        identity.getNeighbor(direction),
        identity.key);
  }

  private static Slice readSlice(WireReader input) {
    return Slice.of(input.readBytes());
  }
}
