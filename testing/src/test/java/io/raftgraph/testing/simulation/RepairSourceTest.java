package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The files and the sources that a lagging replica chooses if its peers are healthy. */
class RepairSourceTest {
  @Test
  void laggingReplicaCopiesSegmentsMostlyFromTheFollowerUnderLoad() {
    ScriptedShard shard =
        new ScriptedShard(Map.of("repair.chunk.size", "1KiB", "repair.compression", "none"));
    Machine leader = shard.findLeader();
    Machine receiver = shard.cluster.getOtherMachines(leader).getLast();
    shard.stopNode(receiver);
    // After a longer outage, the load's deletes have caused a snapshot that is cheaper to copy.
    shard.scheduler.runFor(SECOND_NS);
    shard.startNode(receiver);

    shard.runUntil(
        () ->
            getCounter(receiver, "received.bytes") > 0
                && !shard.getReplica(receiver).getRaft().isRepairing());

    assertThat(getCounter(receiver, "snapshots")).isZero();
    assertThat(getCounter(leader, "sent.bytes"))
        .isLessThan(getCounter(receiver, "received.bytes") / 2);
    shard.healAndCheck();
  }

  private static double getCounter(Machine machine, String name) {
    return machine.process.getMeterRegistry().counter("raftgraph.repair." + name).count();
  }
}
