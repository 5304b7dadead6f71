package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The retention floor rises exactly if no replica holds older entries, however slow backfills are.
 */
class HistoryLossTest {
  private final ScriptedShard shard =
      new ScriptedShard(
          Map.of(
              "log.segment.size",
              "4KiB",
              "checkpoint.log.size",
              "2KiB",
              "repair.backfill.rate",
              "8KiB"));
  private final Machine leader = shard.findLeader();
  private final Machine follower = shard.cluster.getOtherMachines(leader).getFirst();
  private final Machine otherFollower = shard.cluster.getOtherMachines(leader).getLast();

  @Test
  void followerReportsLostEntriesWhileLeaderStillBackfills() {
    shard.installSnapshot(follower, true);
    shard.scheduler.runFor(3 * SECOND_NS);
    shard.installSnapshot(otherFollower, true);
    shard.installSnapshot(leader, true);
    shard.simulation.clients.stopLoad();
    shard.runUntil(() -> shard.getReplica(leader).isLeader());
    assertThat(shard.getFloorIndex(leader)).isEqualTo(1);

    shard.runUntil(() -> shard.getFloorIndex(leader) > 1);

    assertThat(shard.getFloorIndex(leader))
        .isEqualTo(getFirstIndex(follower))
        .isLessThan(getFirstIndex(leader));
    shard.healAndCheck();
  }

  @Test
  void entriesInQuarantinedSegmentsOfBackfillingPeerAreNotGivenUp() {
    shard.installSnapshot(leader, true);
    shard.installSnapshot(follower, true);
    shard.scheduler.runFor(2 * SECOND_NS);
    shard.installSnapshot(otherFollower, false);
    shard.simulation.clients.stopLoad();
    assertThat(shard.cluster.getMachines()).allMatch(machine -> getFirstIndex(machine) > 1);

    shard.runUntil(() -> getFirstIndex(leader) <= shard.getFloorIndex(leader));

    assertThat(shard.getFloorIndex(leader)).isEqualTo(1);
    shard.healAndCheck();
  }

  @Test
  void survivorOfARebuildGivesUpEntriesWithoutTheDeadMembers() {
    shard.installSnapshot(follower, true);
    shard.stopNode(leader);
    shard.stopNode(otherFollower);
    shard.forceLeader(follower);

    try (Simulation _ = shard.simulation) {
      shard.runUntil(() -> shard.getFloorIndex(follower) > 1);
      assertThat(shard.getFloorIndex(follower)).isEqualTo(getFirstIndex(follower));
    }
  }

  private long getFirstIndex(Machine machine) {
    return shard.getReplica(machine).getLog().getFirstIndex();
  }
}
