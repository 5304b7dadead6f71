package io.raftgraph.engine.index.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The header of a page of the snapshot at {@code position}. Consecutive rows follow it, as {@link
 * ProjectedChanges}.
 *
 * @param nextRowPosition empty in the last page
 */
public record SnapshotPage(PartPosition position, byte[] nextRowPosition) {
  public boolean isLast() {
    return nextRowPosition.length == 0;
  }

  public void writeTo(WireWriter output) {
    position.writeTo(output);
    output.writeBytes(nextRowPosition);
  }

  public static SnapshotPage readFrom(WireReader input) {
    return new SnapshotPage(PartPosition.readFrom(input), input.readBytes());
  }
}
