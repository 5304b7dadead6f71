package io.raftgraph.engine.clock;

import io.raftgraph.testing.upgrade.Samples;

/** See {@link Samples}. */
public final class ClockSamples {
  private ClockSamples() {}

  public static void addTo(Samples samples) {
    samples.addFiles(
        "ClockFile",
        files -> new ClockFile(files).writeTimes(new ClockFile.Times(201, 202, 203, 204)));
  }
}
