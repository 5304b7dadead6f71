package io.raftgraph.engine.rebuild;

import io.raftgraph.graph.state.EdgeImage;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;

/** See {@link Samples}. */
public final class RebuildSamples {
  private RebuildSamples() {}

  public static void addTo(Samples samples) {
    for (RebuildRecord.Stage stage : RebuildRecord.Stage.values()) {
      samples.add(
          "RebuildRecord " + stage,
          new RebuildRecord(7, stage, 201, List.of(new RebuildRecord.LinkVersions(202, 203)))
              .encode(stage));
    }
    EdgeImage.Identity identity =
        new EdgeImage.Identity(
            Slice.of("source"), Slice.of("label"), Slice.of("target"), Slice.of("key"));
    EdgeImage half = new EdgeImage(EdgeDirection.OUT, identity, 201, 202, Slice.of("properties"));
    samples.add("EdgeImage", half::encode);
    samples.add("EdgeImage deleted", half.toOtherHalf().toDeleted()::encode);
  }
}
