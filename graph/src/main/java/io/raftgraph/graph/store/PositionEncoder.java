package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/** Encodes the positions of {@link EdgeRecord}. A result is valid until the next call. */
final class PositionEncoder {
  private final EdgeRecord position = new EdgeRecord();
  private final WireWriter output = new WireWriter();
  private final Slice label = new Slice();

  /** Returns the position before all records with {@code timestampMs}. */
  EdgeRecord encodeTimestamp(long timestampMs) {
    return finishPosition(EdgeRecord.beginRecord(timestampMs, output.clear()));
  }

  EdgeRecord encodePosition(GraphView view, long timestampMs, Slice neighbor, Slice key) {
    int bodyOffset = EdgeRecord.beginRecord(timestampMs, output.clear());
    EdgeRecord.writeIdentity(
        view.labels.findId(VertexIds.getLabel(neighbor, label)), label, neighbor, key, output);
    return finishPosition(bodyOffset);
  }

  private EdgeRecord finishPosition(int bodyOffset) {
    output.endDelimited(bodyOffset);
    return position.wrap(output.array(), 0);
  }
}
