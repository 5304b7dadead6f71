package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** After {@code force-leader}, the survivor holds the only copy of each new entry. */
class OnlyVoterRollbackTest {
  @Test
  void rolledBackSurvivorLeadsOnlyInANewHistory() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine survivor = cluster.getMachine(1);
      cluster.getOtherMachines(survivor).forEach(shard::stopNode);
      shard.scheduler.runFor(3 * SECOND_NS);
      shard.forceLeader(survivor);
      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      long historyId = shard.getReplica(survivor).getHistoryId();
      long backupIndex = shard.getReplica(survivor).getRaft().lastIndex();
      SimulatedFileSystem.Image backup = survivor.disk.captureImage();
      shard.sendWrite(survivor);
      shard.scheduler.runFor(SECOND_NS);
      assertThat(shard.getReplica(survivor).getAppliedIndex()).isGreaterThan(backupIndex);

      shard.stopNode(survivor);
      survivor.disk.restoreImage(backup);
      shard.startNode(survivor);
      shard.scheduler.runFor(10 * SECOND_NS);
      assertThat(shard.getReplica(survivor).getRaft().isLeader()).isFalse();

      shard.forceLeader(survivor);
      shard.runUntil(() -> shard.getReplica(survivor).isWritable());
      assertThat(shard.getReplica(survivor).getHistoryId()).isNotEqualTo(historyId);
    }
  }
}
