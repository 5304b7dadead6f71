package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Overrides and membership changes that meet a live leader, another override or a delay. */
class OverridePreconditionTest {
  private static final int FORCE_LEADER_TYPE_ID = 123;
  private static final int CHANGE_MEMBERSHIP_TYPE_ID = 40;
  private static final int MESSAGE_PREFIX_BYTES = 8;

  private final ScriptedShard shard = new ScriptedShard(Map.of());
  @AutoClose private final SimulatedCluster cluster = shard.cluster;

  @Test
  void overrideIsRefusedWhileAReachableReplicaHasALeader() {
    cluster.network.cutReplication((senderId, receiverId) -> senderId == 3 || receiverId == 3);
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThatThrownBy(
            () ->
                shard.call(3, OverrideSimulation.createRequest(3, 0), ForceLeaderResponse.parser()))
        .hasMessageContaining("needs no override");
  }

  @Test
  void lateCopyOfAnOverrideIsRefused() {
    Machine target = cluster.getMachine(3);
    shard.stopNode(cluster.getMachine(2));
    cluster.network.cutReplication((_, _) -> true);
    shard.scheduler.runFor(5 * SECOND_NS);
    List<Runnable> lateCopies = holdCalls(1, 3, FORCE_LEADER_TYPE_ID);
    assertThatThrownBy(
            () ->
                shard.call(1, OverrideSimulation.createRequest(3, 0), ForceLeaderResponse.parser()))
        .isNotNull();

    assertThat(lateCopies).isNotEmpty();
    lateCopies.forEach(Runnable::run);
    shard.scheduler.runFor(SECOND_NS);

    assertThat(getEpoch(target)).isZero();
  }

  @Test
  void lateCopyOfAMembershipChangeUndoesNoLaterOne() {
    int leaderId = shard.getReplica(cluster.getMachine(1)).getLoop().getTopology().getLeader(1);
    int otherId = leaderId % 3 + 1;
    List<Runnable> lateCopies = holdCalls(otherId, leaderId, CHANGE_MEMBERSHIP_TYPE_ID);
    assertThatThrownBy(() -> preferLeader(otherId, 2)).isNotNull();
    preferLeader(leaderId, 3);

    assertThat(lateCopies).isNotEmpty();
    lateCopies.forEach(Runnable::run);
    shard.scheduler.runFor(SECOND_NS);

    assertThat(cluster.findNewestTopology().orElseThrow().getPreferredLeader(0)).isEqualTo(3);
  }

  @Test
  @ExpectedFailure("of two overrides that no running node connects, the earlier can win")
  void laterOfTwoIndependentOverridesWins() {
    Machine first = cluster.getMachine(3);
    Machine second = cluster.getMachine(1);
    cluster.getOtherMachines(first).forEach(shard::stopNode);
    shard.forceLeader(first, 0);
    shard.stopNode(first);
    shard.startNode(second);
    shard.forceLeader(second, 0);
    int laterEpoch = getEpoch(second);

    shard.startNode(first);
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(getEpoch(second)).isEqualTo(laterEpoch);
  }

  @Test
  @ExpectedFailure("an override discards the writes of a majority that is only cut off")
  void majorityThatIsCutOffKeepsItsHistory() {
    Runnable healNetwork = cluster.network.isolateMachine(cluster.getMachine(3));
    shard.scheduler.runFor(5 * SECOND_NS);
    var _ =
        BlockingCluster.send(cluster.getMachine(3), OverrideSimulation.createRequest(3, 0), false);
    shard.scheduler.runFor(10 * SECOND_NS);

    healNetwork.run();
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(getEpoch(cluster.getMachine(1))).isZero();
  }

  /** Drops the calls with {@code callTypeId}, and collects actions that deliver them. */
  private List<Runnable> holdCalls(int senderId, int receiverId, int callTypeId) {
    List<Runnable> deliveries = new ArrayList<>();
    SimulatedProcess receiver = cluster.getMachine(receiverId).process;
    EngineLoop loop = receiver.getLoops().getFirst();
    cluster.network.observer =
        (nodeId, typeId, body) -> {
          if (nodeId != senderId || typeId != MessageType.CALL.id()) {
            return;
          }
          byte[] batch =
              Arrays.copyOfRange(
                  body.array(),
                  body.position() - MESSAGE_PREFIX_BYTES,
                  body.position() + body.remaining());
          body.readLong();
          body.readVarint();
          if (body.readByte() == callTypeId) {
            shard.scheduler.schedule(0, cluster.network.cutLink(senderId, receiverId));
            deliveries.add(
                () ->
                    receiver.runOnLoop(loop, () -> loop.receive(senderId, batch, 0, batch.length)));
          }
        };
    return deliveries;
  }

  @Test
  @ExpectedFailure("two histories can share the epoch of their bookmarks and versions")
  void replicasWithOneResidueAndDifferentMembersStartDifferentEpochs() {
    long firstTerm = HistoryEpochs.selectOverrideTerm(1, List.of(2, 3), 0);
    long secondTerm = HistoryEpochs.selectOverrideTerm(129, List.of(2, 3), 0);

    assertThat(HistoryEpochs.getEpoch(firstTerm)).isNotEqualTo(HistoryEpochs.getEpoch(secondTerm));
  }

  private int getEpoch(Machine machine) {
    return HistoryEpochs.getEpoch(shard.getReplica(machine).getTerm());
  }

  private void preferLeader(int nodeId, int preferredId) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getPreferLeaderBuilder().setNode(preferredId);
    shard.call(nodeId, change.build(), ClusterMap.parser());
  }
}
