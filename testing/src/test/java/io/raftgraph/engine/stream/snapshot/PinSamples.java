package io.raftgraph.engine.stream.snapshot;

import io.raftgraph.testing.upgrade.Samples;

/** See {@link Samples}. */
public final class PinSamples {
  private PinSamples() {}

  public static void addTo(Samples samples) {
    samples.add("SnapshotPin", new SnapshotPin(201, 202, 203, true).encode());
  }
}
