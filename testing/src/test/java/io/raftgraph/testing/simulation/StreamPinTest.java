package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.createClaim;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What retention keeps for a consumer that is starting, and when it stops keeping it. */
class StreamPinTest {
  private static final long LEASE_NS = 12 * SECOND_NS;
  private static final long MAX_TIME_NS = 180 * SECOND_NS;

  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          3,
          Map.of(
              "log.retention.time", "4s",
              "log.segment.size", "1KiB",
              "stream.batch.size", "1KiB",
              "stream.snapshot.time.max", "180s",
              "stream.snapshot.lease", "12s"));

  private final Scheduler scheduler = streams.scheduler;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startAtEarliestHoldsTheFloorUntilItCatchesUp(boolean hasGroup) {
    writeChanges(20);
    RecordingSubscriber subscriber =
        subscribeUntil(
            hasGroup
                ? createClaim("risk", streams.joinGroup("risk", "member", From.EARLIEST))
                : createRequest(From.EARLIEST),
            StreamBatch.Type.HEARTBEAT);
    scheduler.runFor(8 * SECOND_NS);

    subscriber.setStalled(false);

    streams.runUntil(() -> subscriber.isClosed || subscriber.getSequence() == 20);
    assertThat(getKeys(subscriber)).hasSize(20);
    scheduler.runFor(hasGroup ? LEASE_NS : 2 * SECOND_NS);
    assertThat(getFloorSequence()).isEqualTo(21);
  }

  @Test
  void uncommittedPinHoldsTheFloor() {
    writeChanges(5);
    scheduler.runFor(3 * SECOND_NS);
    streams.cluster.getMachines().forEach(machine -> machine.stallsWalSyncs = true);
    RecordingSubscriber subscriber =
        new RecordingSubscriber(
            streams.findLeader(0), createRequest(From.EARLIEST).setFollow(false));
    scheduler.runFor(2 * SECOND_NS);

    streams.cluster.getMachines().forEach(machine -> machine.stallsWalSyncs = false);

    streams.runUntil(() -> subscriber.isClosed);
    assertThat(getKeys(subscriber)).hasSize(5);
  }

  @Test
  void chainOfAbandonedStartsAtEarliestDoesNotStopRetention() {
    writeChanges(20);
    for (int second = 0; second < 70; second++) {
      subscribeUntil(createRequest(From.EARLIEST), StreamBatch.Type.HEARTBEAT).disconnect();
      scheduler.runFor(SECOND_NS);
    }
    assertThat(getFloorSequence()).isEqualTo(21);
  }

  @Test
  void bootstrapThatReconnectsAfterItsRowsKeepsTheLog() {
    RecordingSubscriber first =
        subscribeUntil(createRequest(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_END);
    writeChanges(20);
    first.disconnect();
    RecordingSubscriber second =
        subscribeUntil(createResumeRequest(first.getToken()), StreamBatch.Type.HEARTBEAT);
    scheduler.runFor(3 * LEASE_NS);

    second.setStalled(false);

    streams.runUntil(() -> second.isClosed || second.getSequence() == 20);
    assertThat(getKeys(second)).hasSize(20);
    scheduler.runFor(LEASE_NS + 2 * SECOND_NS);
    assertThat(second.batches.getLast().getHoldsSnapshot()).isFalse();
    assertThat(getFloorSequence()).isEqualTo(21);
  }

  @Test
  void snapshotTokenExpiresAlthoughAnotherConsumerKeepsItsRows() {
    writeChanges(5);
    subscribeUntil(createRequest(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_BEGIN);
    RecordingSubscriber stopped =
        subscribeUntil(createRequest(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_ROWS);
    stopped.disconnect();
    streams.readToEnd(createResumeRequest(stopped.getToken()));
    scheduler.runFor(2 * LEASE_NS);

    assertThat(streams.readToEnd(createResumeRequest(stopped.getToken())).error.getCode())
        .isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_BEGIN", "SNAPSHOT_END"})
  void groupStoresTheTokenOfASnapshotThatRestartedOnAnOlderView(StreamBatch.Type type) {
    writeChanges(5);
    streams.readToEnd(createRequest(From.SNAPSHOT).setExplicitRelease(true));
    streams.putVertex("later");
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.LATEST));
    StreamBatch former = streams.readToEnd(claim).batches.getLast();
    streams.acknowledgeToken(claim, former.getToken());
    StreamBatch older =
        subscribeUntil(claim.clone().setFrom(From.SNAPSHOT), type).batches.stream()
            .filter(batch -> batch.getType() == type)
            .findFirst()
            .orElseThrow();
    assertThat(older.getLastSequence()).isLessThan(former.getLastSequence());
    String olderToken = older.getToken();

    streams.acknowledgeToken(claim, olderToken);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(olderToken);
  }

  @Test
  void lateRowTokenOfAnEarlierBootstrapIsIgnored() {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.SNAPSHOT));
    String lateToken = subscribeUntil(claim.clone(), StreamBatch.Type.SNAPSHOT_ROWS).getToken();
    String token =
        subscribeUntil(claim.clone().setFrom(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_BEGIN)
            .batches
            .getFirst()
            .getToken();
    streams.acknowledgeToken(claim, token);

    streams.acknowledgeToken(claim, lateToken);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @Test
  void repeatedAcknowledgementsOfAnEarlierBootstrapSkipNoRows() {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.SNAPSHOT));
    List<StreamBatch> lateBatches =
        subscribeUntil(claim.clone(), StreamBatch.Type.SNAPSHOT_END).batches.stream()
            .filter(batch -> batch.getType() != StreamBatch.Type.HEARTBEAT)
            .toList();
    streams.acknowledgeToken(claim, beginSnapshot(claim));

    lateBatches.forEach(batch -> streams.acknowledgeToken(claim, batch.getToken()));

    assertThat(streams.readToEnd(claim).batches.getFirst().getType())
        .isEqualTo(StreamBatch.Type.SNAPSHOT_BEGIN);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "LATEST"})
  void newBootstrapReplacesTheTokenOfAMemberThatHadCaughtUp(From from) {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", from));
    streams.acknowledgeToken(claim, streams.readToEnd(claim).getToken());
    String token = beginSnapshot(claim);

    streams.acknowledgeToken(claim, token);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newBootstrapReplacesAPositionThatWasWrittenAfterItsPin(boolean reconnects) {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.LATEST));
    String formerToken = streams.readToEnd(claim).getToken();
    String token = beginSnapshot(claim);
    if (reconnects) {
      streams.readToEnd(claim);
    } else {
      streams.acknowledgeToken(claim, formerToken);
    }

    streams.acknowledgeToken(claim, token);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupStoresTheTokenAfterANewBootstrapOnASharedView(boolean follows) {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.SNAPSHOT));
    streams.acknowledgeToken(claim, streams.readToEnd(claim).getToken());
    RecordingSubscriber member =
        streams.subscribe(
            streams.findFollower(), claim.clone().setFrom(From.SNAPSHOT).setFollow(follows));
    streams.runUntil(() -> !member.batches.getLast().getHoldsSnapshot());
    String token = member.getToken();
    streams.acknowledgeToken(claim, member.batches.getFirst().getToken());

    streams.acknowledgeToken(claim, token);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @Test
  void lateTokenOfAConcurrentStreamDoesNotReplaceANewBootstrap() {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.LATEST));
    String token = beginSnapshot(claim);
    streams.putVertex("later");
    String lateToken = streams.readToEnd(claim).getToken();
    streams.acknowledgeToken(claim, token);

    streams.acknowledgeToken(claim, lateToken);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @Test
  void lateStartOfANewBootstrapDoesNotReplaceTheTokenAfterIt() {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.LATEST));
    RecordingSubscriber member =
        streams.subscribe(streams.findFollower(), claim.clone().setFrom(From.SNAPSHOT));
    streams.runUntil(() -> !member.batches.getLast().getHoldsSnapshot());
    String token = member.getToken();
    streams.acknowledgeToken(claim, token);

    streams.acknowledgeToken(claim, member.batches.getFirst().getToken());

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @Test
  void lateTokenWithoutAPinDoesNotReplaceANewBootstrap() {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.LATEST));
    String lateToken = streams.readToEnd(claim).getToken();
    String token = beginSnapshot(claim);
    streams.acknowledgeToken(claim, token);

    streams.acknowledgeToken(claim, lateToken);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @Test
  void expiredLogTokenOfAGroupDoesNotResumeOnALaggingReplica() {
    var oldClaim = createClaim("risk", streams.joinGroup("risk", "old", From.LATEST));
    streams.readToEnd(oldClaim);
    streams.putVertex("expired");
    scheduler.runFor(7 * SECOND_NS / 2);
    Machine follower = streams.findFollower();
    follower.stallsWalSyncs = true;
    streams.runUntil(() -> getFloorSequence() == 2);
    assertThat(streams.readToEnd(oldClaim).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
    streams.leaveGroup("risk", "old");
    var claim = createClaim("risk", streams.joinGroup("risk", "new", From.LATEST));

    RecordingSubscriber nextOwner = streams.subscribe(follower, claim);

    assertThat(RetentionFloor.read(follower.process.findReplica(0).getState()).sequence()).isOne();
    assertThat(nextOwner.error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  /** Returns the token of the SNAPSHOT_BEGIN of a new bootstrap. */
  private String beginSnapshot(SubscribeRequest.Builder claim) {
    return subscribeUntil(claim.clone().setFrom(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_BEGIN)
        .batches
        .getFirst()
        .getToken();
  }

  @Test
  void groupStoresTheTokensOfARestartedSnapshot() {
    writeChanges(5);
    var claim = createClaim("risk", streams.joinGroup("risk", "member", From.SNAPSHOT));
    RecordingSubscriber first = subscribeUntil(claim.clone(), StreamBatch.Type.SNAPSHOT_ROWS);
    streams.acknowledgeToken(claim, first.getToken());
    first.disconnect();

    String token =
        subscribeUntil(claim.clone().setFrom(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_BEGIN)
            .batches
            .getFirst()
            .getToken();
    streams.acknowledgeToken(claim, token);

    assertThat(streams.describeGroup("risk").getShards(0).getToken()).isEqualTo(token);
  }

  @Test
  void snapshotOutlastsAPauseWithinOneTerm() {
    try (ScriptedStreams single = new ScriptedStreams(1, Map.of("stream.snapshot.lease", "12s"))) {
      single.putVertex("row");
      String token =
          single
              .readToEnd(createRequest(From.SNAPSHOT).setExplicitRelease(true))
              .batches
              .getFirst()
              .getToken();
      single.scheduler.runFor(2 * SECOND_NS);
      single.findLeader(0).process.pause(2 * LEASE_NS);
      single.scheduler.runFor(2 * LEASE_NS + LEASE_NS / 2);

      assertThat(single.readToEnd(createResumeRequest(token)).error.getCode())
          .isNotEqualTo(ErrorCode.TOKEN_EXPIRED);
    }
  }

  @Test
  void repeatedPausesDoNotKeepAnAbandonedSnapshot() {
    streams.putVertex("row");
    streams.readToEnd(createRequest(From.SNAPSHOT));
    streams.putVertex("change");
    for (int count = 0; count < 6; count++) {
      streams.findLeader(0).process.pause(4 * SECOND_NS);
      scheduler.runFor(8 * SECOND_NS);
    }

    assertThat(getFloorSequence()).isEqualTo(3);
  }

  @Test
  void completedSnapshotHoldsTheLogForOneDefaultLease() {
    try (ScriptedStreams sizeLimited =
        new ScriptedStreams(3, Map.of("log.retention.size", "4KiB", "log.segment.size", "1KiB"))) {
      sizeLimited.putVertex("row");
      sizeLimited.readToEnd(createRequest(From.SNAPSHOT));
      long leaseEndNs = sizeLimited.scheduler.getNowNs() + 60 * SECOND_NS;
      for (int index = 0; index < 20; index++) {
        sizeLimited.putVertex("k" + index, "x".repeat(1000));
      }

      sizeLimited.scheduler.runFor(leaseEndNs - SECOND_NS - sizeLimited.scheduler.getNowNs());
      assertThat(getFloorSequence(sizeLimited)).isLessThanOrEqualTo(2);
      sizeLimited.scheduler.runFor(3 * SECOND_NS);
      assertThat(getFloorSequence(sizeLimited)).isGreaterThan(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotOutlastsAnOutageOfItsShard(boolean disconnectsDuringOutage) {
    writeChanges(5);
    RecordingSubscriber consumer =
        subscribeUntil(createRequest(From.SNAPSHOT), StreamBatch.Type.SNAPSHOT_ROWS);
    if (!disconnectsDuringOutage) {
      consumer.disconnect();
    }
    writeChanges(10);
    List<Runnable> healers =
        streams.cluster.getMachines().stream()
            .map(streams.cluster.network::isolateMachine)
            .toList();
    scheduler.runFor(3 * LEASE_NS);
    if (disconnectsDuringOutage) {
      consumer.disconnect();
    }
    scheduler.runFor(LEASE_NS);
    healers.forEach(Runnable::run);
    scheduler.runFor(LEASE_NS * 11 / 12);

    assertThat(getFloorSequence()).as("the changes after the snapshot").isLessThanOrEqualTo(6);
    assertThat(streams.readToEnd(createResumeRequest(consumer.getToken())).error.getCode())
        .isNotEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void leaseFromClocksThatWereAheadEndsAfterTheirCorrection() {
    streams.putVertex("row");
    setClockOffsets(86_400_000);
    scheduler.runFor(70 * SECOND_NS);
    String token = streams.readToEnd(createRequest(From.SNAPSHOT)).batches.getFirst().getToken();
    setClockOffsets(0);
    scheduler.runFor(70 * SECOND_NS + 3 * LEASE_NS);

    assertThat(streams.readToEnd(createResumeRequest(token)).error.getCode())
        .isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void logPinFromClocksThatWereAheadEndsAfterTheirCorrection() {
    setClockOffsets(86_400_000);
    scheduler.runFor(70 * SECOND_NS);
    writeChanges(20);
    subscribeUntil(createRequest(From.EARLIEST), StreamBatch.Type.HEARTBEAT).disconnect();
    setClockOffsets(0);
    scheduler.runFor(70 * SECOND_NS + 3 * LEASE_NS);

    assertThat(getFloorSequence()).isEqualTo(21);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatMissedABackwardClockStepEndsNoLease(boolean startsBeforeTheStep) {
    Machine pausedMachine = streams.findFollower();
    streams.putVertex("row");
    RecordingSubscriber consumer = startsBeforeTheStep ? startSnapshotAtLeader() : null;
    pausedMachine.process.pause(80 * SECOND_NS);
    setClockOffsets(-86_400_000);
    scheduler.runFor(68 * SECOND_NS);
    if (consumer == null) {
      consumer = startSnapshotAtLeader();
    }
    setClockOffsets(0);
    scheduler.runFor(30 * SECOND_NS);

    assertThat(streams.readToEnd(createResumeRequest(consumer.getToken())).error.getCode())
        .isNotEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void maximumTimeAppliesToASnapshotFromClocksThatWereAhead() {
    setClockOffsets(86_400_000);
    scheduler.runFor(70 * SECOND_NS);
    streams.putVertex("row");
    startSnapshotAtLeader();
    streams.putVertex("change");
    setClockOffsets(0);
    scheduler.runFor(MAX_TIME_NS - LEASE_NS);
    assertThat(getFloorSequence()).isEqualTo(2);

    scheduler.runFor(2 * LEASE_NS);
    assertThat(getFloorSequence()).isEqualTo(3);
  }

  @Test
  void laterConsumersDoNotEvictASnapshotThatWasSentCompletely() {
    List<String> tokens = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      streams.putVertex("k" + index);
      RecordingSubscriber subscriber =
          streams.subscribe(streams.findFollower(), createRequest(From.SNAPSHOT));
      tokens.add(subscriber.batches.getFirst().getToken());
      scheduler.runFor(SECOND_NS / 2);
    }

    assertThat(getKeys(streams.readToEnd(createResumeRequest(tokens.getFirst())))).contains("k5");
  }

  /** Returns a subscriber that has stalled after the first batch of {@code type}. */
  private RecordingSubscriber subscribeUntil(
      SubscribeRequest.Builder request, StreamBatch.Type type) {
    RecordingSubscriber subscriber = new RecordingSubscriber(streams.findFollower(), request);
    subscriber.afterBatch =
        () -> {
          if (subscriber.batches.getLast().getType() == type) {
            subscriber.afterBatch = () -> {};
            subscriber.setStalled(true);
          }
        };
    streams.runUntil(() -> subscriber.batches.stream().anyMatch(batch -> batch.getType() == type));
    return subscriber;
  }

  private RecordingSubscriber startSnapshotAtLeader() {
    RecordingSubscriber subscriber =
        new RecordingSubscriber(streams.findLeader(0), createRequest(From.SNAPSHOT));
    subscriber.afterBatch = () -> subscriber.setStalled(true);
    streams.runUntil(() -> !subscriber.batches.isEmpty());
    return subscriber;
  }

  private void setClockOffsets(long offsetMs) {
    streams.cluster.getMachines().forEach(machine -> machine.wallClockOffsetMs = offsetMs);
  }

  private void writeChanges(int count) {
    for (int index = 0; index < count; index++) {
      streams.putVertex("k" + index, "x".repeat(1000));
    }
  }

  private long getFloorSequence() {
    return getFloorSequence(streams);
  }

  private static long getFloorSequence(ScriptedStreams streams) {
    return RetentionFloor.read(streams.findLeader(0).process.findReplica(0).getState()).sequence();
  }

  private static SubscribeRequest.Builder createRequest(From from) {
    return SubscribeRequest.newBuilder().setFrom(from);
  }

  private static SubscribeRequest.Builder createResumeRequest(String token) {
    return SubscribeRequest.newBuilder().setToken(token);
  }
}
