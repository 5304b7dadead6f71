package io.raftgraph.engine.stream.position;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.testing.upgrade.Samples;

/** See {@link Samples}. */
public final class PositionSamples {
  private PositionSamples() {}

  public static void addTo(Samples samples) {
    GroupPosition position = new GroupPosition();
    position.claim(201, 202, GroupPosition.createStart(Samples.TOKEN));
    position.beginRun(new SnapshotCursor(203, 0, ByteString.EMPTY).applyTo(Samples.TOKEN));
    samples.add("GroupPosition", position.encode());
  }
}
