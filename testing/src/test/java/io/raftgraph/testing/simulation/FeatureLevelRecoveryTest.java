package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FeatureLevelRecoveryTest {
  private static final int NEXT_LEVEL = FeatureRange.SUPPORTED.max() + 1;

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Profile(
              3,
              2,
              3,
              0,
              0,
              MILLISECOND_NS,
              MILLISECOND_NS,
              0,
              List.of(),
              Map.of("wal.file.size", "64KiB")),
          new Coverage());

  @Test
  void rebuildOfAllGroupsKeepsTheLevelAndThePromise() {
    for (Machine machine : cluster.getMachines()) {
      machine.featureRange = new FeatureRange(FeatureRange.SUPPORTED.min(), NEXT_LEVEL);
      cluster.crashNode(machine, 0);
    }
    scheduler.runFor(5 * SECOND_NS);
    List<Message> results = new ArrayList<>();
    ClientConnection.sendToRandomNode(
        cluster, FinalizeUpgradeRequest.getDefaultInstance(), results::add);
    scheduler.runFor(2 * SECOND_NS);
    assertThat(results)
        .containsExactly(FinalizeUpgradeResponse.newBuilder().setFeatureLevel(NEXT_LEVEL).build());

    Machine survivor = cluster.getMachine(1);
    cluster
        .getOtherMachines(survivor)
        .forEach(machine -> cluster.crashNode(machine, 3600 * SECOND_NS));
    scheduler.runFor(5 * SECOND_NS);
    ScriptedShard.forceLeader(cluster, survivor);

    BooleanSupplier leadsAllGroups =
        () ->
            IntStream.range(0, 3)
                .allMatch(group -> survivor.process.hasReplicaMatching(group, Replica::isLeader));
    assertThat(scheduler.runUntil(leadsAllGroups, 30 * SECOND_NS)).isTrue();
    scheduler.runFor(2 * SECOND_NS);
    assertThat(survivor.process.getTopology().getFeatureLevel()).isEqualTo(NEXT_LEVEL);
    survivor.process.forEachReplica(
        replica -> assertThat(replica.getState().getFeatureLevel()).isEqualTo(NEXT_LEVEL));

    List<RaftGraphException> refusals = new ArrayList<>();
    cluster.levelRefusalListener = (_, error) -> refusals.add(error);
    survivor.featureRange = FeatureRange.SUPPORTED;
    cluster.crashNode(survivor, 0);
    assertThat(scheduler.runUntil(() -> !refusals.isEmpty(), SECOND_NS)).isTrue();
    assertThat(refusals.getFirst())
        .hasMessageContaining("the data directory has feature level " + NEXT_LEVEL);
  }
}
