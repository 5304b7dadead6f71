package io.raftgraph.engine.stream.fetch;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.wire.WireWriter;

/** Encodes the rows of a graph as {@link SnapshotRow}s. */
public final class SnapshotRows {
  private SnapshotRows() {}

  /** Writes all fields of the current row, except its token. */
  public static void writeFields(RowCursor row, WireWriter output) {
    output.writeVarintField(SnapshotRow.OPERATION_FIELD_NUMBER, getOperation(row).getNumber());
    if (row.isVertex()) {
      row.vertex().writeField(output, SnapshotRow.VERTEX_FIELD_NUMBER);
    } else {
      int edgeStart = output.beginDelimitedField(SnapshotRow.EDGE_FIELD_NUMBER);
      row.source().writeField(output, Edge.SOURCE_FIELD_NUMBER);
      row.label().writeField(output, Edge.LABEL_FIELD_NUMBER);
      row.target().writeField(output, Edge.TARGET_FIELD_NUMBER);
      row.key().writeField(output, Edge.KEY_FIELD_NUMBER);
      output.writeVarintField(Edge.TIMESTAMP_MS_FIELD_NUMBER, row.timestampMs());
      output.endDelimited(edgeStart);
    }
    row.properties().writeField(output, SnapshotRow.AFTER_FIELD_NUMBER);
    output.writeVarintField(SnapshotRow.VERSION_FIELD_NUMBER, row.version());
  }

  static Change.Operation getOperation(RowCursor row) {
    if (row.isVertex()) {
      return Change.Operation.PUT_VERTEX;
    }
    return row.direction() == EdgeDirection.OUT
        ? Change.Operation.PUT_OUT_EDGE
        : Change.Operation.PUT_IN_EDGE;
  }
}
