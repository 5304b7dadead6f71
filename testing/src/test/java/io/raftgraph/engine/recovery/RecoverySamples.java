package io.raftgraph.engine.recovery;

import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;
import java.util.stream.Stream;

/** See {@link Samples}. */
public final class RecoverySamples {
  private RecoverySamples() {}

  public static void addTo(Samples samples) {
    LostGroup log = LostGroup.newBuilder().setShard(2).build();
    List<NodeReport.ReplicaReport> replicas =
        List.of(
            new NodeReport.ReplicaReport(log, Samples.CONFIGURATION, true, false, false, 3),
            new NodeReport.ReplicaReport(log, Samples.CONFIGURATION, false, true, false, 4));
    samples.add("NodeReport", new NodeReport(true, false, 7, 201, 202, 203, 204, replicas)::encode);
    List<RecoveryPlan> plans = List.of(RecoveryPlan.newBuilder().setId(201).build());
    samples.addFiles(
        "PlanFile",
        files -> Stream.of(PlanFile.values()).forEach(file -> file.writePlans(files, plans)));
  }
}
