package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.upgrade.PromiseFile;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Loses the majority at each stage of a finalization, and recovers with {@code force-leader}. */
class InterruptedFinalizationTest {
  private static final int NEXT_LEVEL = FeatureRange.SUPPORTED.max() + 1;
  private static final int SHARD_COUNT = 2;
  private static final int MAX_DELAY_MS = 30;

  /** The levels of the survivor after {@code force-leader}. */
  private record Stage(int promisedLevel, int mapLevel) {}

  @Test
  void repeatedFinalizationCompletesAfterForceLeader() {
    List<Stage> stages = new ArrayList<>();
    for (int delayMs = 0; delayMs < MAX_DELAY_MS; delayMs++) {
      Scheduler scheduler = new Scheduler(new SplittableRandom(delayMs));
      Profile profile =
          new Profile(
              3,
              SHARD_COUNT,
              3,
              0,
              0,
              MILLISECOND_NS,
              MILLISECOND_NS,
              0,
              List.of(),
              Map.of("wal.file.size", "64KiB"));
      try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, new Coverage())) {
        stages.add(
            interruptAndRepeat(
                cluster, cluster.getMachine(1 + delayMs % 3), delayMs * MILLISECOND_NS));
      }
    }
    assertThat(stages)
        .contains(
            new Stage(0, NEXT_LEVEL - 1),
            new Stage(NEXT_LEVEL, NEXT_LEVEL - 1),
            new Stage(NEXT_LEVEL, NEXT_LEVEL));
  }

  private static Stage interruptAndRepeat(
      SimulatedCluster cluster, Machine survivor, long delayNs) {
    Scheduler scheduler = cluster.scheduler;
    for (Machine machine : cluster.getMachines()) {
      machine.featureRange = new FeatureRange(FeatureRange.SUPPORTED.min(), NEXT_LEVEL);
      cluster.crashNode(machine, 0);
    }
    scheduler.runFor(5 * SECOND_NS);
    var _ = requestFinalization(cluster);
    scheduler.runFor(delayNs);
    List<Machine> lostMachines = cluster.getOtherMachines(survivor);
    lostMachines.forEach(machine -> cluster.crashNode(machine, 3600 * SECOND_NS));
    scheduler.runFor(5 * SECOND_NS);

    var _ = ScriptedShard.forceLeader(cluster, survivor);
    scheduler.runFor(3 * SECOND_NS);
    List<Integer> levels = new ArrayList<>();
    survivor.process.forEachReplica(replica -> levels.add(replica.getState().getFeatureLevel()));
    int promisedLevel = PromiseFile.readLevel(survivor.disk);
    Stage stage = new Stage(promisedLevel, survivor.process.getTopology().getFeatureLevel());
    if (levels.contains(NEXT_LEVEL)) {
      assertThat(promisedLevel).isEqualTo(NEXT_LEVEL);
    }
    for (Machine machine : lostMachines) {
      machine.disk.wipe();
      machine.downUntilNs = 0;
    }
    scheduler.runFor(20 * SECOND_NS);
    List<Message> results = requestFinalization(cluster);
    scheduler.runFor(5 * SECOND_NS);

    assertThat(results)
        .as("the results after %s", stage)
        .containsExactly(FinalizeUpgradeResponse.newBuilder().setFeatureLevel(NEXT_LEVEL).build());
    for (Machine machine : cluster.getMachines()) {
      for (int group = 0; group <= SHARD_COUNT; group++) {
        assertThat(
                machine.process.hasReplicaMatching(
                    group, replica -> replica.getState().getFeatureLevel() == NEXT_LEVEL))
            .as("the level of group %d on %s after %s", group, machine, stage)
            .isTrue();
      }
    }
    return stage;
  }

  private static List<Message> requestFinalization(SimulatedCluster cluster) {
    List<Message> results = new ArrayList<>();
    ClientConnection.sendToRandomNode(
        cluster, FinalizeUpgradeRequest.getDefaultInstance(), results::add);
    return results;
  }
}
