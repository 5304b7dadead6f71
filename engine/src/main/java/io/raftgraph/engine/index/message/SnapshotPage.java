package io.raftgraph.engine.index.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Consecutive rows of the snapshot at {@code position}.
 *
 * @param nextRowPosition empty after the last page
 * @param rows {@link ProjectedChanges}
 */
public record SnapshotPage(PartPosition position, byte[] nextRowPosition, byte[] rows) {
  public void writeTo(WireWriter output) {
    position.writeTo(output);
    output.writeBytes(nextRowPosition).writeBytes(rows);
  }

  public static SnapshotPage readFrom(WireReader input) {
    return new SnapshotPage(PartPosition.readFrom(input), input.readBytes(), input.readBytes());
  }
}
