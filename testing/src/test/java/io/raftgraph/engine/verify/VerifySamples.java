package io.raftgraph.engine.verify;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.testing.upgrade.Samples;

/** See {@link Samples}. */
public final class VerifySamples {
  private VerifySamples() {}

  public static void addTo(Samples samples) {
    samples.add(
        "EdgeHalf",
        new EdgeHalf(
                EdgeDirection.OUT,
                Slice.of("source"),
                Slice.of("label"),
                Slice.of("target"),
                Slice.of("key"),
                201)
            ::encode);
  }
}
