package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.MembershipChange;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node stops while it holds the only copy of a shard's oldest entries. */
class DeadHistoryHolderTest {
  private static final int DEAD_TIMEOUT_S = 120;

  private ScriptedShard shard;
  private Machine holder;
  private Machine survivor;
  private Machine replacement;

  @BeforeEach
  void stopLastHolder() {
    Map<String, String> settings = new HashMap<>(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    settings.put("node.dead.timeout", DEAD_TIMEOUT_S + "s");
    shard = new ScriptedShard(settings);
    holder = shard.cluster.getMachine(1);
    shard.scheduler.runFor(10 * SECOND_NS);
    shard.simulation.clients.stopLoad();
    for (Machine machine : shard.cluster.getOtherMachines(holder)) {
      shard.installSnapshot(machine, true);
      survivor = machine;
    }
    shard.scheduler.runFor(SECOND_NS);
    shard.stopNode(holder);
    shard.scheduler.runFor(3 * SECOND_NS);
    changeMembership(MembershipChange.newBuilder().setAddNode(shard.cluster.addMachine()));
    replacement = shard.cluster.getMachines().getLast();
  }

  @AfterEach
  void closeCluster() {
    shard.cluster.close();
  }

  @Test
  void replacementEndsAfterTheDeadTimeout() {
    changeMembership(MembershipChange.newBuilder().setDrainNode(holder.nodeId));
    shard.scheduler.runFor((DEAD_TIMEOUT_S - 10) * SECOND_NS);
    assertThat(shard.getFloorIndex(survivor)).isEqualTo(1);

    // The checker allows the loss only because the machine never returns.
    shard.cluster.logCopies.recordDamage(holder);
    shard.runUntil(this::isReplaced);

    assertThat(shard.getFloorIndex(survivor)).isGreaterThan(1);
  }

  @Test
  void automaticRebuildKeepsTheEntriesOfANodeThatReturns() {
    shard.scheduler.runFor(2 * DEAD_TIMEOUT_S * SECOND_NS);
    assertThat(isReplaced()).isFalse();

    shard.startNode(holder);
    shard.runUntil(this::isReplaced);

    assertThat(shard.getFloorIndex(survivor)).isEqualTo(1);
  }

  private void changeMembership(MembershipChange.Builder change) {
    ScriptedShard.callSuccessfully(shard.cluster, survivor, change.build());
  }

  private boolean isReplaced() {
    return shard.getReplica(survivor).getRaft().configuration().isVoter(replacement.nodeId);
  }
}
