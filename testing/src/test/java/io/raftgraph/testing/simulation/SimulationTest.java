package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.wire.MessageType;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulationTest {
  /** The envelopes of calls, and the types that only scripted tests or servers send to a peer. */
  private static final EnumSet<MessageType> UNSIMULATED_TYPES =
      EnumSet.of(
          MessageType.CALL,
          MessageType.REPLY,
          MessageType.MEMBERS_QUERY,
          MessageType.MEMBERS_REPORT,
          MessageType.DISK_STALL,
          MessageType.RECLAIM_MEMORY,
          MessageType.BULK_SHARD_READ,
          MessageType.FIND_TIME,
          MessageType.AWAIT_MIRRORS,
          MessageType.GET_GROUP,
          MessageType.LIST_GROUPS,
          MessageType.LOSS_REPORT,
          MessageType.START_PLAN,
          MessageType.SET_GROUP_FILTER,
          MessageType.LIST_READS,
          MessageType.CANCEL_READS,
          MessageType.GET_LOAD,
          MessageType.SEARCH_EDGES,
          // Only release 0.4.0 and earlier send the rest.
          MessageType.FLOOR_REQUEST,
          MessageType.WITNESS_CLAIM,
          MessageType.CLAIM_VOTE,
          MessageType.LIST_HELD_CLAIMS,
          MessageType.START_CLAIM_ROUND);

  private static final int SEED_COUNT = 1000;

  @Test
  void promisesHoldUnderRandomFaultsThatReachEveryPath() {
    SeedRunner runner = new SeedRunner(Focus.MIXED, (_, _) -> {});
    runner.runSeeds(1, SEED_COUNT, Runtime.getRuntime().availableProcessors(), 3);

    assertThat(runner.getFailures()).as("replay with bin/simulate --seed SEED").isEmpty();
    Map<String, Long> coverage = runner.getCoverage();
    coverage.values().removeIf(count -> count == 0);
    for (MessageType type : EnumSet.complementOf(UNSIMULATED_TYPES)) {
      assertThat(coverage).containsKey("format." + type);
    }
    for (Fault fault : Fault.values()) {
      assertThat(coverage).containsKey("fault." + fault);
    }
    assertThat(coverage)
        .containsKeys(
            "credentials.emptied_node_in_partition",
            "credentials.revoked",
            "expiry.edge_was_due",
            "expiry.floor_was_due",
            "fault.after_promotion",
            "fault.in_idle_cluster",
            "founding.RESUME_CREATION.replicas.1",
            "founding.interrupted_file_operation",
            "group.acknowledged",
            "group.created_again",
            "confirmation.confirmed",
            "group.delete_refused",
            "index.compared_rows",
            "index.keys_covered",
            "index.shared_round_reads",
            "membership.disk_replaced",
            "membership.node_removed",
            "recovery.plans",
            "UpdateRetentionRequest.ok",
            "upgrade.finalized_under_faults",
            "upgrade.outdated_node_stopped",
            "upgrade.rollback_refused",
            "upgrade.snapshots_compared",
            "FindPathsRequest.ok",
            "VerifyEdgesRequest.ok",
            "probe.succeeded_within_seconds.1",
            "raftgraph.expiry.edges",
            "raftgraph.page.waits",
            "read.later_page.ok",
            "read.multi_hop.ok",
            "raft.configuration_changes",
            "raftgraph.checkpoints.recycled.files",
            "raftgraph.index.checkpoint.loads",
            "raftgraph.query.index.answers",
            "raftgraph.repair.backfilled.segments",
            "raftgraph.repair.replaced.segments",
            "raftgraph.repair.snapshots",
            "raftgraph.repair.source.failures",
            "raftgraph.repairs",
            "raftgraph.replica.moves",
            "raftgraph.replica.suspensions",
            "raftgraph.replicas.quarantined",
            "raftgraph.retention.truncations",
            "replica.state_replaced",
            "stream.SNAPSHOT_END",
            "stream.TOKEN_EXPIRED",
            "write.duplicate",
            "write.OUTCOME_UNKNOWN",
            "write.STORAGE_FULL");
  }

  @Test
  void seedDeterminesRun() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(Simulation.runSeed(seed, new Coverage(), false, List.of(), 0.5))
          .as("the trace hash of seed %d", seed)
          .isEqualTo(Simulation.runSeed(seed, new Coverage(), false, List.of(), 0.5));
    }
  }
}
