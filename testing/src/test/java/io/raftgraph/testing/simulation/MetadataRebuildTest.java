package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.Credential;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds the metadata group on node 3, which has missed changes. */
class MetadataRebuildTest {
  private final ScriptedShard shard = new ScriptedShard(Map.of());
  @AutoClose private final SimulatedCluster cluster = shard.cluster;
  private final Machine survivor = cluster.getMachine(3);

  @Test
  void ttlIsSuspendedUntilItIsSetAgain() {
    setTtl(100_000);
    stopSurvivor();
    setTtl(0);
    rebuildOnSurvivor();

    assertThat(listTtls()).isEmpty();
    shard.scheduler.runFor(SECOND_NS);
    assertThat(shard.describeProblems(3)).contains("edge label 'login' (100s) is suspended");

    wipeNodes(1, 2);
    setTtl(200_000);
    shard.scheduler.runFor(SECOND_NS);
    assertThat(listTtls()).extracting(EdgeTtl::getTtlMs).containsExactly(200_000L);
    assertThat(shard.describeProblems(3)).doesNotContain("TTL");
  }

  @Test
  void halfOfTheNodesKeepTheNewestCredentialsOfAnyCache() {
    ScriptedShard.callSuccessfully(
        cluster, survivor, MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    storeCredential("kept", false);
    storeCredential("revoked", false);
    stopSurvivor();
    storeCredential("revoked", true);
    rebuildOnSurvivor();
    shard.scheduler.runFor(2 * SECOND_NS);

    for (int nodeId : List.of(3, 4)) {
      assertThat(isRevoked(nodeId, "revoked")).isTrue();
      assertThat(isRevoked(nodeId, "kept")).isFalse();
    }
  }

  @Test
  void groupEpochsExceedThoseOfTheLostHistory() {
    joinAndLeave(1, "existing");
    stopSurvivor();
    long lostEpoch = 0;
    for (int round = 0; round < 5; round++) {
      lostEpoch = Math.max(joinAndLeave(1, "existing"), joinAndLeave(1, "lost"));
    }
    rebuildOnSurvivor();

    assertThat(joinAndLeave(3, "existing")).isGreaterThan(lostEpoch);
    assertThat(joinAndLeave(3, "lost")).isGreaterThan(lostEpoch);
  }

  @Test
  void groupThatTheSurvivorMissedKeepsItsMemberAndStart() {
    ScriptedShard.callSuccessfully(
        cluster, survivor, MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    stopSurvivor();
    JoinGroupRequest heartbeat = joinLatestGroup();
    byte[] startTokens = readCache(4, "group-start/missed");

    rebuildOnSurvivor();

    assertThat(shard.call(3, heartbeat, JoinGroupResponse.parser()).getAssignmentsList())
        .hasSize(1);
    shard.scheduler.runFor(SECOND_NS);
    assertThat(readCache(3, "group-start/missed")).isEqualTo(startTokens);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationThatOnlyLostNodesKnewStaysInEffect(boolean hasEmptiedMember) {
    // The principal of the simulated requests has an empty name.
    storeCredential("", false);
    storeCredential("revoked", false);
    stopSurvivor();
    storeCredential("revoked", true);
    loseMajority();
    if (hasEmptiedMember) {
      wipeNodes(1);
    }
    shard.forceLeader(survivor);
    shard.scheduler.runFor(2 * SECOND_NS);

    assertThat(isRevoked(3, "revoked")).isTrue();
    assertThat(isRevoked(3, "")).isFalse();
  }

  /** Creates the group "missed", and returns its member's next heartbeat. */
  private JoinGroupRequest joinLatestGroup() {
    JoinGroupRequest.Builder join =
        JoinGroupRequest.newBuilder()
            .setGroup("missed")
            .setMemberId("member")
            .setFrom(SubscribeRequest.From.LATEST);
    long generation = shard.call(1, join.build(), JoinGroupResponse.parser()).getGeneration();
    shard.scheduler.runFor(SECOND_NS);
    return join.setAppliedGeneration(generation).build();
  }

  private void stopSurvivor() {
    shard.scheduler.runFor(SECOND_NS);
    shard.stopNode(survivor);
    shard.scheduler.runFor(2 * SECOND_NS);
  }

  private void rebuildOnSurvivor() {
    loseMajority();
    shard.forceLeader(survivor);
  }

  private void loseMajority() {
    shard.scheduler.runFor(SECOND_NS);
    shard.stopNode(cluster.getMachine(1));
    shard.stopNode(cluster.getMachine(2));
    shard.startNode(survivor);
  }

  private void wipeNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      ScriptedShard.wipeNode(cluster, cluster.getMachine(nodeId));
    }
    shard.scheduler.runFor(10 * SECOND_NS);
  }

  private void setTtl(long ttlMs) {
    shard.call(1, EdgeTtl.newBuilder().setLabel("login").setTtlMs(ttlMs).build(), EdgeTtl.parser());
  }

  private List<EdgeTtl> listTtls() {
    return shard
        .call(3, ListEdgeTtlsRequest.getDefaultInstance(), ListEdgeTtlsResponse.parser())
        .getTtlsList();
  }

  private long joinAndLeave(int nodeId, String group) {
    JoinGroupResponse response =
        shard.call(
            nodeId,
            JoinGroupRequest.newBuilder()
                .setGroup(group)
                .setMemberId("member")
                .setFrom(SubscribeRequest.From.EARLIEST)
                .build(),
            JoinGroupResponse.parser());
    ScriptedShard.callSuccessfully(
        cluster,
        cluster.getMachine(nodeId),
        LeaveGroupRequest.newBuilder().setGroup(group).setMemberId("member").build());
    return response.getAssignments(0).getEpoch();
  }

  private void storeCredential(String name, boolean isRevoked) {
    String key = SystemKeys.CREDENTIAL_PREFIX + name;
    shard.scheduler.runFor(SECOND_NS);
    SimulatedProcess process = cluster.getMachine(1).process;
    EngineLoop loop = process.getLoops().getFirst();
    MetadataStore store = process.getEngine().getMetadataStore(loop);
    SystemValue previous = store.get(key);
    AtomicBoolean isCommitted = new AtomicBoolean();
    process.runOnLoop(
        loop,
        () ->
            store.compareAndSet(
                key,
                previous == null ? 0 : previous.version(),
                Credential.newBuilder().setName(name).setRevoked(isRevoked).build().toByteArray(),
                () -> isCommitted.set(true),
                _ -> {}));
    shard.runUntil(isCommitted::get);
  }

  private boolean isRevoked(int nodeId, String name) {
    return ClientConnection.parseMessage(
            Credential.parser(), readCache(nodeId, SystemKeys.CREDENTIAL_PREFIX + name))
        .getRevoked();
  }

  private byte[] readCache(int nodeId, String key) {
    SimulatedProcess process = cluster.getMachine(nodeId).process;
    return process.getEngine().getMetadataStore(process.getLoops().getFirst()).get(key).bytes();
  }
}
