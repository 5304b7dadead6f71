package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullFollowerTest {
  @Test
  @ExpectedFailure("one follower below disk.reserve refuses the puts of its shards")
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
