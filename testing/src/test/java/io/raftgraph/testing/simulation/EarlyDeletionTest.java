package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong clocks, a low disk and late calls delete no live edge and no retained change. */
final class EarlyDeletionTest {
  private static final VertexId PAYER = BlockingCluster.findVertex("account", 0);
  private static final long RESERVE_BYTES = 8 << 20;

  private final BlockingCluster cluster =
      new BlockingCluster(1, Map.of("log.retention.size", "auto", "disk.reserve", "8MiB"));
  private int edgeCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clocksThatAreAheadForLongDeleteNothing(boolean restartsAllNodes) {
    cluster.call(createTtl(Duration.ofHours(1)), EdgeTtl.parser());
    writeFor(15);
    setClockErrors(Duration.ofDays(60));
    if (restartsAllNodes) {
      restartAllNodes();
    }
    cluster.runFor(Duration.ofMinutes(14));

    assertNothingIsDeleted();
  }

  @Test
  void clocksThatAreAheadAndThenBehindExpireNoChange() {
    writeFor(5);
    setClockErrors(Duration.ofHours(1));
    writeFor(65);
    setClockErrors(Duration.ofDays(-2));
    writeFor(200);
    setClockErrors(Duration.ZERO);
    cluster.runFor(Duration.ofMinutes(13));

    assertNothingIsDeleted();
  }

  @Test
  @ExpectedFailure(
      "an edge whose default timestamp came from clocks that were behind expires early")
  void edgeThatWasStampedWhileAllClocksWereBehindIsKept() {
    cluster.call(createTtl(Duration.ofHours(1)), EdgeTtl.parser());
    setClockErrors(Duration.ofDays(-2));
    writeFor(70);
    setClockErrors(Duration.ZERO);
    cluster.runFor(Duration.ofMinutes(13));

    assertNothingIsDeleted();
  }

  @Test
  void briefLackOfSpaceExpiresNoChange() {
    writeFor(200);
    setFreeBytes(3, RESERVE_BYTES + 65_536);
    cluster.runFor(Duration.ofSeconds(2));
    writeFor(1);
    setFreeBytes(3, 1 << 30);
    cluster.runFor(Duration.ofSeconds(2));

    assertNothingIsDeleted();
  }

  @Test
  void writesThatUsedUpTheSpareSpaceExpireChangesOnceTheShortageHasLasted() {
    writeUntilDiskIsBelowItsReserve();
    cluster.runFor(Duration.ofMinutes(5));
    assertNothingIsDeleted();
    cluster.runFor(Duration.ofMinutes(6));

    assertThat(getFloorSequence()).isBetween(50L, 110L);
  }

  @Test
  void writesThatUsedUpTheSpareSpaceAlsoCountAfterAFailover() {
    writeUntilDiskIsBelowItsReserve();
    cluster.crashNode(cluster.findLeader(0).orElseThrow(), Duration.ofSeconds(5));
    cluster.runFor(Duration.ofMinutes(12));

    assertThat(getFloorSequence()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatUsedUpTheSpareSpaceAlsoCountIfTheLeaderFailsBeforeItLogsTheFloor(
      boolean restartsAllNodes) {
    writeUntilDiskIsBelowItsReserve();
    cluster.runFor(Duration.ofMinutes(9));
    int leaderId = cluster.findLeader(0).orElseThrow();
    Replica leader = cluster.getReplica(leaderId, 0);
    String countKey = "retention/deferred/3";
    requireNonNull(leader.getState().getSystemValue(countKey));
    // The followers receive the cleared count while the leader searches for the floor.
    cluster.runUntil(() -> leader.getEvaluator().getSystemValue(countKey) == null);
    cluster.crashNode(leaderId, Duration.ofSeconds(5));
    if (restartsAllNodes) {
      cluster.runFor(Duration.ofMillis(20));
      cluster.crashNode(leaderId % 3 + 1, Duration.ZERO);
      cluster.crashNode((leaderId + 1) % 3 + 1, Duration.ZERO);
    }
    cluster.runFor(Duration.ofMinutes(12));
    long floorSequence = getFloorSequence();
    assertThat(floorSequence).as("the floor's sequence").isBetween(50L, 110L);

    setFreeBytes(3, RESERVE_BYTES / 2);
    restartAllNodes();
    cluster.runFor(Duration.ofMinutes(11));
    assertThat(getFloorSequence()).isEqualTo(floorSequence);
  }

  @Test
  void writesThatUsedUpTheSpareSpaceCountOnceAcrossRestartsOfAllNodes() {
    writeUntilDiskIsBelowItsReserve();
    cluster.runFor(Duration.ofSeconds(2));
    restartAllNodes();
    cluster.runFor(Duration.ofMinutes(9));
    assertNothingIsDeleted();
    cluster.runFor(Duration.ofMinutes(2));
    long floorSequence = getFloorSequence();
    assertThat(floorSequence).isBetween(50L, 110L);

    setFreeBytes(3, RESERVE_BYTES / 2);
    restartAllNodes();
    cluster.runFor(Duration.ofMinutes(11));
    assertThat(getFloorSequence()).isEqualTo(floorSequence);
  }

  @Test
  void deletesAfterALastingShortageOnAFullDiskExpireNoChange() {
    for (int index = 0; index < 40; index++) {
      if (index == 39) {
        setFreeBytes(3, RESERVE_BYTES + (512 << 10));
        cluster.runFor(Duration.ofSeconds(2));
      }
      cluster.call(
          Mutations.createRequest(
              Mutations.putEdge(
                  PAYER, "paid", PAYER, "k" + index, Map.of("memo", "m".repeat(16_000)))),
          WriteResponse.parser());
      cluster.runFor(Duration.ofSeconds(1));
    }
    setFreeBytes(3, RESERVE_BYTES / 2);
    cluster.runFor(Duration.ofMinutes(11));
    long floorSequence = getFloorSequence();
    cluster.call(createTtl(Duration.ofSeconds(1)), EdgeTtl.parser());
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getChanges(0)).anyMatch(change -> change.getCause() == Change.Cause.EXPIRY);
    assertThat(getFloorSequence()).isEqualTo(floorSequence);
  }

  private void restartAllNodes() {
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.crashNode(nodeId, Duration.ZERO));
  }

  private void writeUntilDiskIsBelowItsReserve() {
    for (int index = 0; index < 300; index++) {
      if (index >= 250) {
        setFreeBytes(3, RESERVE_BYTES + (4 << 20));
      }
      cluster.call(
          Mutations.createRequest(
              Mutations.putVertex(PAYER, Map.of("memo", index + "m".repeat(16_000)))),
          WriteResponse.parser());
      cluster.runFor(Duration.ofMillis(500));
    }
    setFreeBytes(3, RESERVE_BYTES / 2);
  }

  @Test
  void writesDuringAndAfterABriefLackOfSpaceExpireNoChange() {
    writeFor(20);
    setFreeBytes(3, RESERVE_BYTES + 8192);
    writeFor(3);
    setFreeBytes(3, 1 << 30);
    writeFor(3);

    assertNothingIsDeleted();
  }

  @Test
  void nodeThatCatchesUpOnALowDiskExpiresNoChange() {
    cluster.runFor(Duration.ofSeconds(10));
    int nodeId = cluster.findLeader(0).orElseThrow();
    cluster.isolateNode(nodeId);
    cluster.runFor(Duration.ofSeconds(5));
    for (int count = 0; count < 100; count++) {
      putEdge(nodeId % 3 + 1);
    }
    cluster.runFor(Duration.ofSeconds(2));
    // Peers without twice their reserve consent to no suspension, so the node catches up at once.
    IntStream.rangeClosed(1, 3).forEach(peerId -> setFreeBytes(peerId, 2 * RESERVE_BYTES - 4096));
    cluster.runFor(Duration.ofSeconds(2));
    setFreeBytes(nodeId, RESERVE_BYTES / 2);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(10));
    setFreeBytes(nodeId, RESERVE_BYTES + 8192);
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(cluster.findLeader(0)).contains(nodeId);
    assertNothingIsDeleted();
  }

  @Test
  void restartDoesNotExpireChangesThatWereLoggedWhileAllClocksWereBehind() {
    RetentionPolicy.Builder policy =
        RetentionPolicy.newBuilder().setTimeMs(Duration.ofMinutes(14).toMillis());
    cluster.runFor(Duration.ofSeconds(10));
    cluster.call(
        UpdateRetentionRequest.newBuilder().setPolicy(policy).build(), RetentionPolicy.parser());
    // A segment records no time before that of its previous entry, which is now 5 minutes old.
    cluster.runFor(Duration.ofMinutes(5));
    for (Duration error : List.of(Duration.ofDays(-365), Duration.ZERO)) {
      setClockErrors(error);
      IntStream.rangeClosed(1, 3)
          .forEach(nodeId -> cluster.crashNode(nodeId, Duration.ofSeconds(1)));
      cluster.runFor(Duration.ofSeconds(10));
      writeFor(10);
      // Retention finds only the ends of segments and every 32 KiB.
      IntStream.rangeClosed(1, 3)
          .forEach(nodeId -> cluster.getReplica(nodeId, 0).getLog().sealActiveSegment());
    }
    cluster.runFor(Duration.ofMinutes(11));

    assertNothingIsDeleted();
  }

  @Test
  void deletesOnAFullDiskExpireNoChange() {
    writeFor(20);
    setFreeBytes(3, RESERVE_BYTES / 2);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.call(createTtl(Duration.ofSeconds(1)), EdgeTtl.parser());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getChanges(0)).anyMatch(change -> change.getCause() == Change.Cause.EXPIRY);
    assertThat(getFloorSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedCallOfAPausedNodeDoesNotReplaceALaterTtl(boolean isCancelled) {
    cluster.runFor(Duration.ofSeconds(10));
    int pausedNodeId = cluster.findLeader(BlockingCluster.SHARD_COUNT).orElseThrow() % 3 + 1;
    int otherNodeId = pausedNodeId % 3 + 1;
    // Only the cancellation reveals a short pause.
    Duration pause = Duration.ofMillis(isCancelled ? 900 : 20_000);
    requireNonNull(cluster.cluster.getMachine(pausedNodeId).process).pause(pause.toNanos());
    CompletableFuture<byte[]> abandoned =
        cluster.send(pausedNodeId, createTtl(Duration.ofSeconds(1)));
    if (isCancelled) {
      abandoned.cancel(false);
    }
    cluster.call(otherNodeId, createTtl(Duration.ofDays(365)), EdgeTtl.parser());
    cluster.runFor(pause.plusSeconds(5));

    assertThat(readTtl()).hasDays(365);
  }

  @Test
  @ExpectedFailure(
      "an admin call over HTTP without a deadline header runs although the network delayed it")
  void delayedCallDoesNotReplaceALaterTtl() {
    cluster.runFor(Duration.ofSeconds(10));
    cluster.cluster.scheduler.schedule(
        Duration.ofSeconds(20).toNanos(),
        () -> {
          var _ = cluster.send(1, createTtl(Duration.ofSeconds(1)));
        });
    cluster.runFor(Duration.ofSeconds(15));
    cluster.call(2, createTtl(Duration.ofDays(365)), EdgeTtl.parser());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readTtl()).hasDays(365);
  }

  @Test
  void groupResetThatIsCancelledAsItArrivesDoesNotRun() {
    JoinGroupRequest join =
        JoinGroupRequest.newBuilder().setGroup("g").setMemberId("m").setFrom(From.EARLIEST).build();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.call(join, JoinGroupResponse.parser());
    cluster.runFor(Duration.ofSeconds(30));
    cluster
        .send(1, ResetGroupRequest.newBuilder().setGroup("g").setFrom(From.LATEST).build())
        .cancel(false);
    cluster.runFor(Duration.ofSeconds(5));

    DescribeGroupRequest describe = DescribeGroupRequest.newBuilder().setGroup("g").build();
    assertThat(cluster.call(describe, DescribeGroupResponse.parser()).getShardsList())
        .isNotEmpty()
        .allMatch(shard -> shard.getToken().isEmpty());
  }

  private static EdgeTtl createTtl(Duration ttl) {
    return EdgeTtl.newBuilder()
        .setLabel("paid")
        .setTtlMs(ttl.toMillis())
        .setConfirmDeletes(true)
        .build();
  }

  private Duration readTtl() {
    return Duration.ofMillis(
        cluster
            .call(ListEdgeTtlsRequest.getDefaultInstance(), ListEdgeTtlsResponse.parser())
            .getTtls(0)
            .getTtlMs());
  }

  private void setClockErrors(Duration error) {
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.setClockError(nodeId, error));
  }

  private void setFreeBytes(int nodeId, long freeBytes) {
    Machine machine = cluster.cluster.getMachine(nodeId);
    machine.disk.setCapacityBytes(machine.disk.getUsedBytes() + freeBytes);
  }

  private void writeFor(int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      putEdge(1);
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private void putEdge(int nodeId) {
    cluster.call(
        nodeId,
        WriteRequest.newBuilder()
            .addMutations(
                Mutations.putEdge(
                    PAYER, "paid", PAYER, "k" + edgeCount++, Map.of("memo", "m".repeat(100))))
            .build(),
        WriteResponse.parser());
  }

  private long getFloorSequence() {
    int leaderId = cluster.findLeader(0).orElseThrow();
    return RetentionFloor.read(cluster.getReplica(leaderId, 0).getState()).sequence();
  }

  private void assertNothingIsDeleted() {
    assertThat(cluster.getChanges(0)).noneMatch(change -> change.getCause() == Change.Cause.EXPIRY);
    assertThat(getFloorSequence()).isEqualTo(1);
  }
}
