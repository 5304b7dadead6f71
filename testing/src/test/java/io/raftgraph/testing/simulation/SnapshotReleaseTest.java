package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.createClaim;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.storage.SnapshotFiles;
import io.raftgraph.storage.SnapshotId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the pin of a snapshot ends. */
class SnapshotReleaseTest {
  private static final long LEASE_NS = 5 * SECOND_NS;
  private static final long MAX_TIME_NS = 90 * SECOND_NS;

  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          3,
          Map.of(
              "log.retention.time", "4s",
              "log.segment.size", "1KiB",
              "stream.snapshot.time.max", "90s",
              "stream.snapshot.lease", "5s"));

  private final Scheduler scheduler = streams.scheduler;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreleasedSnapshotLastsForItsMaximumTime(boolean isResumedRepeatedly) {
    streams.putVertex("row");
    String token = abandonSnapshot(streams);
    long endNs = scheduler.getNowNs() + MAX_TIME_NS;
    streams.putVertex("change");
    while (scheduler.getNowNs() < endNs - 3 * SECOND_NS) {
      scheduler.runFor(SECOND_NS);
      if (isResumedRepeatedly) {
        readUnreleased(token);
      }
    }
    assertThat(getKeys(readUnreleased(token))).containsExactly("change");

    scheduler.runFor(7 * SECOND_NS);

    assertThat(readUnreleased(token).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
    assertThat(RetentionFloor.read(getState(streams)).sequence()).isEqualTo(3);
  }

  @Test
  void rollingRestartsAndSlowClocksDoNotExtendASnapshot() {
    streams.putVertex("row");
    String token = abandonSnapshot(streams);
    streams.cluster.getMachines().forEach(machine -> machine.wallClockOffsetMs = -86_400_000);
    scheduler.runFor(MAX_TIME_NS - 15 * SECOND_NS);
    for (Machine machine : streams.cluster.getMachines()) {
      streams.cluster.crashNode(machine, SECOND_NS / 10);
      scheduler.runFor(4 * SECOND_NS);
    }
    assertThat(getKeys(readUnreleased(token))).isEmpty();

    scheduler.runFor(6 * SECOND_NS);

    assertThat(readUnreleased(token).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void readsAfterTheReleaseDoNotExtendASnapshot() {
    streams.putVertex("row");
    String token = abandonSnapshot(streams);
    SubscribeRequest.Builder resume = SubscribeRequest.newBuilder().setToken(token);

    for (int second = 0; second < 5; second++) {
      assertThat(getKeys(streams.readToEnd(resume))).isEmpty();
      scheduler.runFor(SECOND_NS);
    }
    scheduler.runFor(2 * SECOND_NS);

    assertThat(streams.readToEnd(resume).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void readerThatLeavesBeforeItsFirstTokenLeavesNoPin() {
    streams.cluster.getMachines().forEach(machine -> machine.stallsWalSyncs = true);
    RecordingSubscriber reader = new RecordingSubscriber(streams.findFollower(), createRequest());
    scheduler.runFor(SECOND_NS / 2);
    reader.disconnect();
    streams.cluster.getMachines().forEach(machine -> machine.stallsWalSyncs = false);
    streams.runUntil(() -> !PinnedCheckpoints.listIndexes(getState(streams)).isEmpty());

    scheduler.runFor(LEASE_NS + 3 * SECOND_NS);

    assertThat(PinnedCheckpoints.listIndexes(getState(streams))).isEmpty();
  }

  @Test
  void fifthSnapshotEvictsOnlyOneThatNobodyReads() {
    List<String> tokens = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      streams.putVertex("row" + index);
      tokens.add(abandonSnapshot(streams));
    }
    streams.putVertex("last");
    for (int attempt = 0; attempt < 8; attempt++) {
      tokens.forEach(token -> assertThat(getKeys(readUnreleased(token))).contains("last"));
      assertThat(streams.readToEnd(createRequest()).error.getCode())
          .isEqualTo(ErrorCode.OVERLOADED);
      scheduler.runFor(SECOND_NS);
    }
    scheduler.runFor(LEASE_NS + SECOND_NS);
    readUnreleased(tokens.getFirst());

    streams.readToEnd(createRequest());
    scheduler.runFor(SECOND_NS);

    assertThat(getKeys(streams.readToEnd(createRequest()))).isEmpty();
    assertThat(tokens.stream().map(token -> readUnreleased(token).error.getCode()))
        .containsExactly(
            ErrorCode.ERROR_CODE_UNSPECIFIED,
            ErrorCode.TOKEN_EXPIRED,
            ErrorCode.ERROR_CODE_UNSPECIFIED,
            ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  @Test
  void formerOwnerOnALaggingReplicaIsFencedInsteadOfExpired() {
    streams.putVertex("row");
    Machine follower = streams.findFollower();
    RecordingSubscriber former =
        new RecordingSubscriber(
            follower, createClaim("risk", streams.joinGroup("risk", "old", From.SNAPSHOT)));
    former.afterBatch = () -> former.setStalled(true);
    streams.runUntil(() -> !former.batches.isEmpty());
    scheduler.runFor(MAX_TIME_NS + 3 * SECOND_NS);
    SubscribeRequest.Builder claim =
        createClaim("risk", streams.joinGroup("risk", "new", From.SNAPSHOT));
    follower.extraNetworkDelayNs = SECOND_NS / 20;
    streams.subscribe(streams.findLeader(0), claim.setFrom(From.LATEST));

    former.setStalled(false);
    streams.runUntil(() -> former.isClosed);

    // After TOKEN_EXPIRED, its reset handler could discard the state of the new owner.
    assertThat(former.error.getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void abandonedSnapshotDoesNotKeepADiskFull() {
    try (ScriptedStreams sizeLimited =
        new ScriptedStreams(3, Map.of("log.retention.size", "4KiB", "log.segment.size", "1KiB"))) {
      sizeLimited.putVertex("row");
      abandonSnapshot(sizeLimited);
      for (int index = 0; index < 20; index++) {
        sizeLimited.putVertex("history", "x".repeat(1000 + index));
      }
      sizeLimited.scheduler.runFor(5 * SECOND_NS);
      assertThat(RetentionFloor.read(getState(sizeLimited)).sequence()).isEqualTo(2);

      // A single full follower would be suspended instead. The leader has room.
      for (Machine machine : sizeLimited.cluster.getOtherMachines(sizeLimited.findLeader(0))) {
        machine.disk.setCapacityBytes(machine.disk.getUsedBytes() + (64 << 10));
      }
      sizeLimited.scheduler.runFor(10 * SECOND_NS);

      assertThat(RetentionFloor.read(getState(sizeLimited)).sequence()).isGreaterThan(15);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_BEGIN", "SNAPSHOT_END"})
  void abandonedSnapshotsDoNotEvictASlowReader(StreamBatch.Type lastType) {
    streams.putVertex("row");
    RecordingSubscriber slow = stallSnapshotAfter(streams, lastType);
    for (int index = 0; index < 3; index++) {
      streams.putVertex("change" + index);
      abandonSnapshot(streams);
    }
    streams.putVertex("last");
    scheduler.runFor(3 * LEASE_NS);

    assertThat(streams.readToEnd(createRequest()).error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    scheduler.runFor(SECOND_NS);
    assertThat(getKeys(streams.readToEnd(createRequest()))).isEmpty();
    scheduler.runFor(LEASE_NS);

    slow.setStalled(false);
    streams.runUntil(() -> slow.isClosed || slow.changes.size() == 4);
    assertThat(getKeys(slow)).containsExactly("change0", "change1", "change2", "last");
  }

  @Test
  void fullDiskDeletesTheSupersededFilesThatNobodyReads() {
    try (ScriptedStreams full =
        new ScriptedStreams(
            3, Map.of("log.retention.size", "1GiB", "stream.snapshot.lease", "5s"))) {
      full.putVertex("row");
      RecordingSubscriber slow = stallSnapshotAfter(full, StreamBatch.Type.SNAPSHOT_BEGIN);
      for (int index = 0; index < 3; index++) {
        full.putVertex("change" + index);
        abandonSnapshot(full);
      }
      full.scheduler.runFor(3 * LEASE_NS);
      Machine follower = full.findFollower();
      SnapshotFiles files = follower.process.findReplica(0).getShardLog().getSnapshots();
      List<SnapshotId> ids = files.list();
      assertThat(ids).hasSize(4);

      follower.disk.setCapacityBytes(follower.disk.getUsedBytes() + (64 << 10));
      full.scheduler.runFor(10 * SECOND_NS);

      assertThat(files.list()).containsExactlyInAnyOrder(ids.getFirst(), ids.getLast());
      slow.setStalled(false);
      full.runUntil(() -> slow.isClosed || slow.changes.size() == 3);
      assertThat(getKeys(slow)).hasSize(3);
    }
  }

  /** Returns an open stream whose transport takes nothing after a batch of {@code lastType}. */
  private static RecordingSubscriber stallSnapshotAfter(
      ScriptedStreams streams, StreamBatch.Type lastType) {
    RecordingSubscriber reader =
        new RecordingSubscriber(streams.findFollower(), createRequest().setFollow(true));
    reader.afterBatch =
        () -> {
          if (reader.batches.getLast().getType() == lastType) {
            reader.setStalled(true);
          }
        };
    streams.runUntil(() -> reader.batches.stream().anyMatch(batch -> batch.getType() == lastType));
    return reader;
  }

  private RecordingSubscriber readUnreleased(String token) {
    return streams.readToEnd(
        SubscribeRequest.newBuilder().setToken(token).setExplicitRelease(true));
  }

  /** Returns the first token of a snapshot whose reader has disconnected. */
  private static String abandonSnapshot(ScriptedStreams streams) {
    return streams
        .readToEnd(createRequest().setExplicitRelease(true))
        .batches
        .getFirst()
        .getToken();
  }

  private static SubscribeRequest.Builder createRequest() {
    return SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT).setFollow(false);
  }

  private static ShardState getState(ScriptedStreams streams) {
    return streams.findLeader(0).process.findReplica(0).getState();
  }
}
