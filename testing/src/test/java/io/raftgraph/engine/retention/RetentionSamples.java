package io.raftgraph.engine.retention;

import io.raftgraph.testing.upgrade.Samples;

/** See {@link Samples}. */
public final class RetentionSamples {
  private RetentionSamples() {}

  public static void addTo(Samples samples) {
    samples.add("RetentionFloor", new RetentionFloor(201, 202, 203).encode());
  }
}
