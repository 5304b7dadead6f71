package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overrides the shards of edges whose mirrors are delivered but not yet trimmed. */
class MirrorOverrideTest {
  private static final int SOURCE_SHARD = 0;
  private static final int TARGET_SHARD = 1;

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void repeatedOverridesRepeatNoInHalf(boolean overridesSource, boolean overridesTarget) {
    for (int round = 0; round < 3; round++) {
      putUntrimmedEdge("saved" + round);
      int survivor =
          cluster.findLeader(SOURCE_SHARD).orElseThrow() % BlockingCluster.NODE_COUNT + 1;
      cluster.isolateNode(survivor);
      putEdgeWithout(survivor, "lost" + round);

      if (overridesSource) {
        cluster.forceLeader(survivor, SOURCE_SHARD);
      }
      if (overridesTarget) {
        cluster.forceLeader(survivor, TARGET_SHARD);
      }
      healAndPutEdge("later" + round);

      // The repair of a lost out half deletes its in half once.
      assertThat(readInHalfChanges())
          .extracting(change -> change.getEdge().getKey(), Change::hasAfter)
          .contains(tuple("saved" + round, true), tuple("later" + round, true))
          .doesNotContain(tuple("saved" + round, false), tuple("later" + round, false))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void edgeThatOnlyTheOverrideCommitsIsDeliveredAlthoughItsVersionWasUsed() {
    putUntrimmedEdge("saved");
    int survivor = cluster.findLeader(SOURCE_SHARD).orElseThrow();
    cluster.isolateNode(survivor);
    assertThatThrownBy(() -> putEdge(survivor, "uncommitted"))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
    WriteResponse lost = putEdgeWithout(survivor, "lost");

    cluster.forceLeader(survivor, SOURCE_SHARD);
    WriteResponse retry = healAndPutEdge("uncommitted");

    assertThat(retry.getDuplicate()).isTrue();
    assertThat(retry.getResultsList()).isEqualTo(lost.getResultsList());
    // The second change of "lost" is the repair's delete.
    assertThat(readInHalfChanges())
        .extracting(change -> change.getEdge().getKey(), Change::hasAfter)
        .containsExactly(
            tuple("before-saved", true),
            tuple("saved", true),
            tuple("lost", true),
            tuple("uncommitted", true),
            tuple("lost", false));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1"})
  void halfThatAnOverrideLosesIsRepaired(int overriddenShard, int expectedEdgeCount) {
    cluster.isolateNode(3);
    putEdgeWithout(3, "lost");
    cluster.forceLeader(3, overriddenShard);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(15));

    for (int shard : List.of(SOURCE_SHARD, TARGET_SHARD)) {
      VerifyEdgesResponse page =
          cluster.call(
              VerifyEdgesRequest.newBuilder().setShard(shard).build(),
              VerifyEdgesResponse.parser());
      assertThat(page.getMismatchesList()).isEmpty();
      assertThat(page.getCheckedCount()).isEqualTo(expectedEdgeCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void verifyReportsALostHalfUntilARequestRepairsIt(int overriddenShard, int intactShard) {
    cluster.runFor(Duration.ofSeconds(5));
    cluster.isolateNode(3);
    putEdgeWithout(3, "lost");
    cluster.forceLeader(3, overriddenShard);
    disableAutomaticRepair(intactShard, overriddenShard);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(listMismatchedKeys(intactShard, false)).containsExactly("lost");
    assertThat(listMismatchedKeys(intactShard, true)).containsExactly("lost");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(listMismatchedKeys(SOURCE_SHARD, false)).isEmpty();
    assertThat(listMismatchedKeys(TARGET_SHARD, false)).isEmpty();
  }

  @Test
  void versionOfALostWriteIsNotRepeated() {
    cluster.isolateNode(3);
    long lostVersion = putEdgeWithout(3, "edge").getResults(0).getVersion();
    cluster.forceLeader(3, SOURCE_SHARD);
    cluster.forceLeader(3, TARGET_SHARD);

    assertThat(putEdge(3, "edge").getResults(0).getVersion()).isNotEqualTo(lostVersion);
  }

  @Test
  void versionOfALostVertexWriteFailsTheCondition() {
    cluster.isolateNode(3);
    cluster.runFor(Duration.ofSeconds(5));
    long lostVersion = putVertex(1, 0);
    cluster.forceLeader(3, SOURCE_SHARD);
    long version = putVertex(3, 0);
    cluster.healNetwork();
    cluster.restartNode(3);
    cluster.runFor(Duration.ofSeconds(15));

    assertThatThrownBy(() -> putVertex(1, lostVersion)).hasMessageStartingWith("CONDITION_FAILED");
    long nextVersion = putVertex(1, version);
    assertThat(cluster.getChanges(SOURCE_SHARD))
        .extracting(Change::getSequence, Change::getVersion)
        .containsExactly(tuple(1L, version), tuple(2L, nextVersion));
  }

  @Test
  @ExpectedFailure("an entry that only an override commits keeps a version of the old epoch")
  void entryThatOnlyTheOverrideCommitsHasANewVersion() {
    putUntrimmedEdge("saved");
    int survivor = cluster.findLeader(SOURCE_SHARD).orElseThrow();
    cluster.isolateNode(survivor);
    assertThatThrownBy(() -> putEdge(survivor, "uncommitted"))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
    long lostVersion = putEdgeWithout(survivor, "lost").getResults(0).getVersion();
    cluster.forceLeader(survivor, SOURCE_SHARD);

    assertThat(healAndPutEdge("uncommitted").getResults(0).getVersion()).isNotEqualTo(lostVersion);
  }

  /** Returns the new version. */
  private long putVertex(int nodeId, long expectedVersion) {
    Mutation.Builder put =
        Mutations.putVertex(
            BlockingCluster.findVertex("account", SOURCE_SHARD), Map.of("node", nodeId))
            .toBuilder();
    put.getPutVertexBuilder().setExpectedVersion(expectedVersion);
    return cluster
        .call(nodeId, Mutations.createRequest(put.build()), WriteResponse.parser())
        .getResults(0)
        .getVersion();
  }

  /** Records in {@code shard} that it has repaired every epoch of {@code overriddenShard}. */
  private void disableAutomaticRepair(int shard, int overriddenShard) {
    Replica leader = cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard);
    byte[] epoch = new WireWriter().writeVarint(Short.MAX_VALUE).toByteArray();
    Runnable storeEpoch =
        () -> leader.getEvaluator().setSystemValue("repaired-epoch/" + overriddenShard, epoch);
    leader.getLoop().execute(() -> leader.awaitWritable(Waiter.of(storeEpoch, () -> {})));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private List<String> listMismatchedKeys(int shard, boolean isRepair) {
    return cluster
        .call(
            VerifyEdgesRequest.newBuilder().setShard(shard).setRepair(isRepair).build(),
            VerifyEdgesResponse.parser())
        .getMismatchesList()
        .stream()
        .map(Edge::getKey)
        .toList();
  }

  /** Writes just after a trim, so that the next one is not yet due. */
  private void putUntrimmedEdge(String key) {
    putEdge(1, "before-" + key);
    cluster.runUntil(() -> countReplicasWithMirrors() == 0);
    putEdge(1, key);
    cluster.runUntil(() -> countReplicasWithMirrors() == BlockingCluster.NODE_COUNT);
  }

  private long countReplicasWithMirrors() {
    return IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
        .mapToObj(
            nodeId -> cluster.getReplica(nodeId, SOURCE_SHARD).getState().getLink(TARGET_SHARD))
        .filter(link -> link.getTrimmedVersion() < link.getTailVersion())
        .count();
  }

  private WriteResponse putEdgeWithout(int isolatedNode, String key) {
    cluster.runFor(Duration.ofSeconds(5));
    return putEdge(isolatedNode % BlockingCluster.NODE_COUNT + 1, key);
  }

  private WriteResponse healAndPutEdge(String key) {
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(10));
    return putEdge(1, key);
  }

  private WriteResponse putEdge(int nodeId, String key) {
    Mutation put =
        Mutations.putEdge(
            BlockingCluster.findVertex("account", SOURCE_SHARD),
            "paid",
            BlockingCluster.findVertex("account", TARGET_SHARD),
            key,
            Map.of());
    return cluster.call(
        nodeId,
        WriteRequest.newBuilder()
            .setRequestId(key)
            .setRequestIdIsUnique(true)
            .addMutations(put)
            .build(),
        WriteResponse.parser());
  }

  private List<Change> readInHalfChanges() {
    return cluster.getChanges(TARGET_SHARD).stream().filter(Change::hasEdge).toList();
  }
}
