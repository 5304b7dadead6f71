package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
  @Test
  void clusterConvergesAfterPauseLongerThanProgressTimeout() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    assertThat(
            shard.simulation.faults.injectFault(
                Fault.PAUSE, shard.findLeader(), 100 * Scheduler.SECOND_NS))
        .isTrue();
    shard.healAndCheck();
  }
}
