package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader expires the history that it lacks only after a lasting shortage on its disk. */
final class BackfillingLeaderTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int RESERVE_BYTES = 1 << 20;
  private static final int VALUE_BYTES = 16 << 10;

  private final ScriptedStreams streams =
      new ScriptedStreams(
          3,
          Map.of(
              "raft.tail.size", "1KiB",
              "raft.replay.entries", "4",
              "repair.compression", "none",
              "repair.backfill.rate", "8KiB",
              "wal.file.size", "64KiB",
              "wal.reuse.size", "128KiB",
              "log.segment.size", "64KiB",
              "log.retention.size", "auto",
              "disk.reserve", "1MiB"));
  private final Machine leader = streams.cluster.getMachine(3);
  private int writeCount;

  /** The whole log fits on the leader's disk, but exceeds a third of its space. */
  @BeforeEach
  void electBackfillingLeader() {
    streams.cluster.crashNode(leader, 3600 * SECOND_NS);
    runForSeconds(5);
    writeValues(300, VALUE_BYTES, 0);
    for (int nodeId : List.of(1, 2)) {
      Replica replica = getReplica(nodeId);
      streams
          .cluster
          .getMachine(nodeId)
          .process
          .runOnLoop(replica.getLoop(), replica::requestLocalCheckpoint);
    }
    runForSeconds(5);
    leader.downUntilNs = 0;
    runForSeconds(10);
    writeValues(300, VALUE_BYTES, 0);
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getPreferLeaderBuilder().setShard(0).setNode(3);
    streams.requireSuccess(change.build());
    streams.runUntil(() -> getReplica(3).isLeader());
    runForSeconds(5);
    setSpareBytes(14 << 20);
    assertThat(RetentionFloor.needsBackfill(getReplica(3))).isTrue();
  }

  @AfterEach
  void closeCluster() {
    streams.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES * 3 / 4, SEGMENT_BYTES * 5 / 2})
  void briefShortageExpiresNoChange(int spareBytes) {
    runForSeconds(660);
    assertThat(RetentionFloor.needsBackfill(getReplica(3))).isTrue();
    for (int second = 0; second < 30; second++) {
      setSpareBytes(spareBytes);
      streams.scheduler.runFor(SECOND_NS / 5);
      writeValues(1, 10, 1);
    }
    setSpareBytes(14 << 20);
    runForSeconds(5);

    assertThat(getFloorSequence()).isEqualTo(1);
  }

  @Test
  void lastingShortageWithoutEvictionExpiresChangesAtTheNextPut() {
    startShortageWithoutEviction();
    runForSeconds(660);
    assertThat(getFloorSequence()).isEqualTo(1);
    writeValues(1, 10, 5);

    assertThat(getFloorSequence()).isGreaterThan(1);
  }

  @Test
  void putsThatReachedTheReserveExpireChangesOnceTheShortageHasLasted() {
    long startNs = streams.scheduler.getNowNs();
    startShortageWithoutEviction();
    while (leader.disk.getFreeBytes() >= RESERVE_BYTES) {
      writeValues(1, 2048, 2);
    }
    streams.scheduler.runFor(startNs + 570 * SECOND_NS - streams.scheduler.getNowNs());
    assertThat(getFloorSequence()).isEqualTo(1);
    runForSeconds(120);

    assertThat(getFloorSequence()).isGreaterThan(1);
    writeValues(1, 10, 0);
  }

  /** A segment is evicted only while both followers report that they hold it. */
  private void startShortageWithoutEviction() {
    streams.cluster.crashNode(streams.cluster.getMachine(2), 3600 * SECOND_NS);
    // The copy that is in progress ends first.
    setSpareBytes(0);
    runForSeconds(30);
    setSpareBytes(SEGMENT_BYTES - 1);
    runForSeconds(2);
  }

  private void setSpareBytes(long spareBytes) {
    leader.disk.setCapacityBytes(leader.disk.getUsedBytes() + RESERVE_BYTES + spareBytes);
  }

  private void writeValues(int count, int valueBytes, int intervalSeconds) {
    for (int index = 0; index < count; index++) {
      streams.putVertex("v" + valueBytes, writeCount++ + "x".repeat(valueBytes));
      runForSeconds(intervalSeconds);
    }
  }

  private void runForSeconds(int seconds) {
    streams.scheduler.runFor(seconds * SECOND_NS);
  }

  private Replica getReplica(int nodeId) {
    return streams.cluster.getMachine(nodeId).process.findReplica(0);
  }

  private long getFloorSequence() {
    return RetentionFloor.read(getReplica(3).getState()).sequence();
  }
}
