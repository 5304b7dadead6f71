package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullFollowerTest {
  @Test
  void statusNamesANodeWhileItIsBelowItsDiskReserve() {
    ScriptedShard shard = new ScriptedShard(Map.of("disk.reserve", "8MiB"));
    try (SimulatedCluster cluster = shard.cluster) {
      Machine follower = cluster.getMachine(3);
      follower.disk.setCapacityBytes(follower.disk.getUsedBytes() + (4 << 20));
      shard.scheduler.runFor(2 * SECOND_NS);
      assertThat(shard.describeProblems(1)).containsOnlyOnce("Node 3").contains("disk.reserve");

      follower.disk.setCapacityBytes(1L << 30);
      shard.scheduler.runFor(2 * SECOND_NS);
      assertThat(shard.describeProblems(1)).isEmpty();
    }
  }

  @Test
  void statusNamesANodeAboveItsMemoryLimit() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.sendWrite(shard.findLeader());
      Machine follower = cluster.getMachine(3);
      follower.settings = new Settings(Map.of("memory.limit", "1B"), Engine.SETTINGS);
      cluster.crashNode(follower, SECOND_NS);
      shard.scheduler.runFor(5 * SECOND_NS);

      assertThat(shard.describeProblems(1)).containsOnlyOnce("Node 3").contains("memory.limit");
    }
  }

  @Test
  void healthyMajoritySavesPuts() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      Machine follower = cluster.getMachine(3);
      follower.settings = new Settings(Map.of("disk.reserve", "100000GiB"), Engine.SETTINGS);
      cluster.crashNode(follower, SECOND_NS);
      shard.scheduler.runFor(5 * SECOND_NS);

      assertThatNoException()
          .isThrownBy(
              () ->
                  shard.call(
                      1,
                      shard.simulation.clients.workload.createWritesOfAllVertices().getFirst(),
                      WriteResponse.parser()));
    }
  }
}
