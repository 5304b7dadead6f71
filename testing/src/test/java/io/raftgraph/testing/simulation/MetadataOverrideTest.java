package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.v1.ListGroupsRequest;
import io.raftgraph.protocol.v1.ListGroupsResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Overrides the metadata group on node 3, which has missed changes. */
class MetadataOverrideTest {
  private static final int METADATA_SHARD = 1;
  private static final String KEY = "credential/operator";

  private final ScriptedShard shard = new ScriptedShard(Map.of());
  @AutoClose private final SimulatedCluster cluster = shard.cluster;
  private final Machine survivor = cluster.getMachine(3);

  @Test
  void ttlIsSuspendedUntilItIsSetAgain() {
    setTtl(100_000);
    stopSurvivor();
    setTtl(0);
    overrideSurvivor();

    assertThat(listTtls()).isEmpty();
    shard.scheduler.runFor(SECOND_NS);
    assertThat(shard.describeProblems(3)).contains("edge label 'login' (100s) is suspended");

    startNodes(1, 2);
    setTtl(200_000);
    shard.scheduler.runFor(SECOND_NS);
    assertThat(listTtls()).extracting(EdgeTtl::getTtlMs).containsExactly(200_000L);
    assertThat(shard.describeProblems(3)).doesNotContain("suspended");
  }

  @Test
  void credentialChangeSurvivesInTheCacheOfARunningNode() {
    ScriptedShard.callSuccessfully(
        cluster, survivor, MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    storeValue(1, KEY, "valid");
    stopSurvivor();
    storeValue(1, KEY, "revoked");
    overrideSurvivor();

    for (int step = 0; step < 1000; step++) {
      assertThat(readCache(4, KEY)).isEqualTo("revoked");
      shard.scheduler.runFor(SECOND_NS / 200);
    }
    assertThat(readCache(3, KEY)).isEqualTo("revoked");
  }

  @Test
  void returningNodeRestoresLostChangesButUndoesNoLaterOne() {
    String otherKey = "credential/other";
    storeValue(1, KEY, "valid");
    stopSurvivor();
    storeValue(1, KEY, "revoked");
    storeValue(1, otherKey, "lost");
    overrideSurvivor();
    storeValue(3, otherKey, "later");

    startNodes(1, 2);

    for (int nodeId : List.of(1, 2, 3)) {
      assertThat(readCache(nodeId, KEY)).isEqualTo("revoked");
      assertThat(readCache(nodeId, otherKey)).isEqualTo("later");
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
    overrideSurvivor();

    assertThat(joinAndLeave(3, "existing")).isGreaterThan(lostEpoch);
    assertThat(joinAndLeave(3, "lost")).isGreaterThan(lostEpoch);
  }

  @Test
  void groupThatTheSurvivorMissedKeepsItsMemberAndStart() {
    ScriptedShard.callSuccessfully(
        cluster, survivor, MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    stopSurvivor();
    JoinGroupRequest heartbeat = joinLatestGroup();
    String startTokens = readCache(4, "group-start/missed");

    overrideSurvivor();

    assertThat(shard.call(3, heartbeat, JoinGroupResponse.parser()).getAssignmentsList())
        .hasSize(1);
    shard.scheduler.runFor(SECOND_NS);
    assertThat(readCache(3, "group-start/missed")).isEqualTo(startTokens);
  }

  @Test
  void returningNodeRestoresAGroupWhoseSessionsThenExpire() {
    stopSurvivor();
    joinLatestGroup();
    overrideSurvivor();
    assertThat(listGroups()).isEmpty();

    startNodes(1);
    shard.scheduler.runFor(30 * SECOND_NS);

    assertThat(listGroups()).containsExactly("missed:0");
  }

  @Test
  void returningNodeRestoresNoGroupThatWasDeletedSinceTheOverride() {
    joinAndLeave(1, "deleted");
    stopSurvivor();
    joinAndLeave(1, "deleted");
    overrideSurvivor();
    shard.call(3, DeleteGroupRequest.newBuilder().setGroup("deleted").build(), Empty.parser());

    startNodes(1, 2);

    assertThat(listGroups()).isEmpty();
  }

  @Test
  @ExpectedFailure(
      "an override of the metadata group undoes a revocation that only lost nodes knew")
  void revocationThatOnlyLostNodesKnewStaysInEffect() {
    storeValue(1, KEY, "valid");
    stopSurvivor();
    storeValue(1, KEY, "revoked");

    overrideSurvivor();
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(readCache(3, KEY)).isNotEqualTo("valid");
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

  /** Returns "name:member count" for each group. */
  private List<String> listGroups() {
    return shard
        .call(3, ListGroupsRequest.getDefaultInstance(), ListGroupsResponse.parser())
        .getGroupsList()
        .stream()
        .map(group -> group.getGroup() + ":" + group.getMemberCount())
        .toList();
  }

  private void stopSurvivor() {
    shard.scheduler.runFor(SECOND_NS);
    shard.stopNode(survivor);
    shard.scheduler.runFor(2 * SECOND_NS);
  }

  private void overrideSurvivor() {
    shard.scheduler.runFor(SECOND_NS);
    shard.stopNode(cluster.getMachine(1));
    shard.stopNode(cluster.getMachine(2));
    shard.startNode(survivor);
    shard.call(
        3, OverrideSimulation.createRequest(3, METADATA_SHARD), ForceLeaderResponse.parser());
  }

  private void startNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      shard.startNode(cluster.getMachine(nodeId));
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

  private void storeValue(int nodeId, String key, String value) {
    shard.scheduler.runFor(SECOND_NS);
    SimulatedProcess process = cluster.getMachine(nodeId).process;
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
                value.getBytes(UTF_8),
                () -> isCommitted.set(true),
                _ -> {}));
    shard.runUntil(isCommitted::get);
  }

  private String readCache(int nodeId, String key) {
    SimulatedProcess process = cluster.getMachine(nodeId).process;
    return new String(
        process.getEngine().getMetadataStore(process.getLoops().getFirst()).get(key).bytes(),
        UTF_8);
  }
}
