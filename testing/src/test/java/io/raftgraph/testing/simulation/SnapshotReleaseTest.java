package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

      Machine follower = sizeLimited.findFollower();
      follower.disk.setCapacityBytes(follower.disk.getUsedBytes() + (64 << 10));
      sizeLimited.scheduler.runFor(10 * SECOND_NS);

      assertThat(RetentionFloor.read(getState(sizeLimited)).sequence()).isGreaterThan(15);
    }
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
