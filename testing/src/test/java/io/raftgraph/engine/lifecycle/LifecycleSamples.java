package io.raftgraph.engine.lifecycle;

import io.raftgraph.protocol.v1.RestoreState;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;

/** See {@link Samples}. */
public final class LifecycleSamples {
  private LifecycleSamples() {}

  public static void addTo(Samples samples) {
    samples.add(
        "ImportBatches", new ImportBatches.LabelRecord(201, List.of("first", "second")).encode());
    samples.add(
        "RestoreStates",
        RestoreStates.encodeState(
            RestoreState.newBuilder().setBackupId(201).setEpoch(202).setComplete(true).build()));
  }
}
