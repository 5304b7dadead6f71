package io.raftgraph.engine.verify;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/**
 * The identity of an edge, and a hash of one half's version, timestamp and properties.
 *
 * @param direction which half was read
 */
record EdgeHalf(
    EdgeDirection direction, Slice source, Slice label, Slice target, Slice key, long contentHash) {
  static EdgeHalf copyOf(RowCursor row) {
    return new EdgeHalf(
        row.direction(),
        row.source().copy(),
        row.label().copy(),
        row.target().copy(),
        row.key().copy(),
        hashContent(row.version(), row.timestampMs(), row.properties()));
  }

  static EdgeHalf decode(WireReader input) {
    return new EdgeHalf(
        input.readBoolean() ? EdgeDirection.OUT : EdgeDirection.IN,
        Slice.of(input.readBytes()),
        Slice.of(input.readBytes()),
        Slice.of(input.readBytes()),
        Slice.of(input.readBytes()),
        input.readLong());
  }

  void encode(WireWriter output) {
    output.writeBoolean(direction == EdgeDirection.OUT);
    List.of(source, label, target, key).forEach(part -> part.writeDelimited(output));
    output.writeLong(contentHash);
  }

  /** Returns whether {@code graph} has an equal half of this edge in {@code halfDirection}. */
  boolean existsIn(GraphView graph, EdgeDirection halfDirection, EdgeCursor cursor) {
    boolean isOut = halfDirection == EdgeDirection.OUT;
    return cursor.find(
            graph, isOut ? source : target, halfDirection, label, isOut ? target : source, key)
        && hashContent(cursor.version(), cursor.timestampMs(), cursor.properties()) == contentHash;
  }

  Edge toEdge() {
    return Edge.newBuilder()
        .setSource(source.parseMessage(VertexId.parser()))
        .setLabel(label.toUtf8String())
        .setTarget(target.parseMessage(VertexId.parser()))
        .setKey(key.toUtf8String())
        .build();
  }

  private static long hashContent(long version, long timestampMs, Slice properties) {
    WireWriter content = new WireWriter(3 * Long.BYTES);
    return new Slice()
        .wrap(content.writeLong(version).writeLong(timestampMs).writeLong(properties.hash64()))
        .hash64();
  }
}
