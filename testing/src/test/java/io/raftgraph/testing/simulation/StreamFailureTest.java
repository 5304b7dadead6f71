package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.RaftNode;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stream failures that were reported against similar systems, on one shard of three nodes. */
class StreamFailureTest {
  private static final long SECOND_NS = Scheduler.SECOND_NS;
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final long RETENTION_NS = 30 * SECOND_NS;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "raft.tail.size", "1KiB",
          "raft.replay.entries", "4",
          "log.segment.size", "4KiB",
          "log.retention.time", "30s",
          "wal.file.size", "64KiB",
          "wal.reuse.size", "128KiB",
          "checkpoint.log.size", "8KiB",
          "stream.cache.size", "16KiB",
          "stream.history.rate", "32KiB");

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private final Coverage coverage = new Coverage();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Profile(3, 1, 3, 1, 0, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), SETTINGS),
          coverage);
  private Machine leader;
  private Machine follower;

  @BeforeEach
  void findRoles() {
    scheduler.runFor(2 * SECOND_NS);
    leader =
        cluster.getMachines().stream()
            .filter(machine -> machine.process.findReplica(0).isLeader())
            .findFirst()
            .orElseThrow();
    follower = cluster.getOtherMachines(leader).getFirst();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void uncommittedEntryOfAnIsolatedLeaderIsNeverDelivered() {
    List<RecordingSubscriber> subscribers =
        Stream.generate(() -> subscribe(leader, From.LATEST)).limit(5).toList();
    putVertex("saved");
    scheduler.runFor(SECOND_NS);

    Runnable heal = cluster.network.isolateMachine(leader);
    assertThat(callNode(leader, createWrite("uncommitted", ""))).isInstanceOf(ErrorDetail.class);
    RaftNode raft = leader.process.findReplica(0).getRaft();
    assertThat(raft.lastIndex()).isGreaterThan(raft.commitIndex());
    runUntil(() -> subscribers.stream().allMatch(subscriber -> subscriber.isClosed));
    assertThat(callNode(follower, createWrite("later", ""))).isInstanceOf(WriteResponse.class);
    heal.run();

    for (RecordingSubscriber subscriber : subscribers) {
      assertThat(subscriber.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(getKeys(subscriber)).containsExactly("saved");
      for (Machine machine : cluster.getMachines()) {
        assertThat(getKeys(readToEnd(machine, createResumeRequest(subscriber.getToken()))))
            .containsExactly("later");
      }
    }
  }

  @Test
  void isolatedFollowerEndsItsStream() {
    RecordingSubscriber subscriber = subscribe(follower, From.LATEST);

    cluster.network.isolateMachine(follower);

    assertThat(scheduler.runUntil(() -> subscriber.isClosed, 6 * SECOND_NS)).isTrue();
    assertThat(subscriber.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedNodeNamesOthersWithinHalfASecond(boolean isLeader) {
    Machine isolated = isLeader ? leader : follower;
    RecordingSubscriber subscriber = subscribe(isolated, From.LATEST);
    RecordingSubscriber other = subscribe(cluster.getOtherMachines(leader).getLast(), From.LATEST);
    writeFor(3 * SECOND_NS);
    assertThat(getPreferredNodes(subscriber)).isEmpty();

    cluster.network.isolateMachine(isolated);
    scheduler.runFor(SECOND_NS / 2);

    assertThat(getPreferredNodes(subscriber)).isNotEmpty().doesNotContain(isolated.nodeId);
    assertThat(getPreferredNodes(other)).doesNotContain(isolated.nodeId);
    assertThat(subscriber.batches).anyMatch(batch -> batch.getIsolated());
    assertThat(other.batches).noneMatch(batch -> batch.getIsolated());
  }

  @Test
  void twoOfFiveReplicasNameTheUnreachableMajority() {
    Scheduler fiveScheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(5, 1, 5, 1, 0, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), SETTINGS);
    try (SimulatedCluster fiveNodes =
        new SimulatedCluster(fiveScheduler, profile, new Coverage())) {
      fiveScheduler.runFor(2 * SECOND_NS);
      RecordingSubscriber subscriber =
          new RecordingSubscriber(
              fiveNodes.getMachines().getFirst(),
              SubscribeRequest.newBuilder().setFrom(From.LATEST));
      fiveScheduler.runFor(SECOND_NS);

      fiveNodes.getMachines().subList(2, 5).forEach(fiveNodes.network::isolateMachine);
      fiveScheduler.runFor(2 * SECOND_NS);

      assertThat(subscriber.batches)
          .anyMatch(
              batch ->
                  batch.getIsolated()
                      && Set.copyOf(batch.getPreferredNodesList()).equals(Set.of(3, 4, 5)));
    }
  }

  @Test
  void healthyNodesNameNoOthersWhetherIdleOrBusy() {
    List<RecordingSubscriber> subscribers =
        cluster.getMachines().stream().map(machine -> subscribe(machine, From.LATEST)).toList();
    for (long pauseNs = SECOND_NS / 20; pauseNs < 30 * SECOND_NS; pauseNs = pauseNs * 3 / 2) {
      scheduler.runFor(pauseNs);
      putVertex("k" + pauseNs);
    }
    scheduler.runFor(3 * SECOND_NS);
    assertThat(subscribers).flatMap(StreamFailureTest::getPreferredNodes).isEmpty();
  }

  @Test
  void stalledConsumerThatRetentionPassesGetsTokenExpired() {
    RecordingSubscriber subscriber = subscribe(follower, From.LATEST);
    subscriber.setStalled(true);
    scheduler.runFor(2 * SECOND_NS);
    putVertex("expired");
    scheduler.runFor(2 * RETENTION_NS);
    putVertex("retained");

    subscriber.setStalled(false);

    runUntil(() -> subscriber.isClosed);
    assertThat(subscriber.error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
    assertThat(subscriber.changes).isEmpty();
    assertThat(getKeys(readToEnd(leader, createResumeRequest(subscriber.error.getEarliestToken()))))
        .containsExactly("retained");
  }

  @Test
  void resumeAroundTheRetentionFloorGivesTheDeleteOrARefusal() {
    String token = subscribe(leader, From.LATEST).getToken();
    putVertex("a");
    scheduler.runFor(RETENTION_NS * 2 / 3);
    WriteRequest.Builder delete = WriteRequest.newBuilder();
    delete
        .addMutationsBuilder()
        .getDeleteVertexBuilder()
        .getVertexBuilder()
        .setLabel("account")
        .setKey("a");
    callNode(leader, delete.build());
    scheduler.runFor(RETENTION_NS * 2 / 3);

    for (Machine machine : cluster.getMachines()) {
      assertThat(readToEnd(machine, createResumeRequest(token)).error.getCode())
          .isEqualTo(ErrorCode.TOKEN_EXPIRED);
      assertThat(readToEnd(machine, createResumeRequest(token).setAfterSequence(1)).changes)
          .map(Change::getOperation)
          .containsExactly(Change.Operation.DELETE_VERTEX);
      assertThat(readToEnd(machine, createResumeRequest(token).setAfterSequence(2)).batches)
          .map(StreamBatch::getType)
          .containsExactly(StreamBatch.Type.HEARTBEAT, StreamBatch.Type.END);
    }
  }

  @Test
  void startFromATimeIsExactOrRefused() {
    for (String key : List.of("a", "b", "c")) {
      putVertex(key);
      scheduler.runFor(RETENTION_NS / 4);
    }
    long timeMs =
        readToEnd(leader, SubscribeRequest.newBuilder().setFromTimeMs(0))
            .changes
            .getFirst()
            .getCommitTimeMs();
    assertThat(getKeys(readToEnd(follower, SubscribeRequest.newBuilder().setFromTimeMs(timeMs))))
        .containsExactly("a", "b", "c");

    runUntil(() -> RetentionFloor.read(follower.process.findReplica(0).getState()).sequence() == 2);
    scheduler.runFor(2 * SECOND_NS);

    assertThat(
            readToEnd(follower, SubscribeRequest.newBuilder().setFromTimeMs(timeMs))
                .error
                .getCode())
        .isEqualTo(ErrorCode.TOKEN_EXPIRED);
    assertThat(
            getKeys(readToEnd(follower, SubscribeRequest.newBuilder().setFromTimeMs(timeMs + 1))))
        .containsExactly("b", "c");
  }

  @Test
  void startFromATimeAfterTheLastExpiredChangeIsAccepted() {
    putVertex("a");
    long timeMs = scheduler.getTrueTimeMs() + 2000;
    scheduler.runFor(3 * RETENTION_NS);
    putVertex("b");

    assertThat(getKeys(readToEnd(leader, SubscribeRequest.newBuilder().setFromTimeMs(timeMs))))
        .containsExactly("b");
  }

  @Test
  void startFromATimeIsAcceptedAfterTheFloorHasPassedALaterEntryWithoutChanges() {
    putVertex("a");
    long timeMs = scheduler.getTrueTimeMs() + 2000;
    scheduler.runFor(5 * SECOND_NS);
    putVertex("a");
    scheduler.runFor(10 * SECOND_NS);
    callNode(
        leader,
        UpdateRetentionRequest.newBuilder()
            .setPolicy(RetentionPolicy.newBuilder().setTimeMs(5000))
            .build());
    scheduler.runFor(3 * SECOND_NS);
    putVertex("b");

    assertThat(getKeys(readToEnd(leader, SubscribeRequest.newBuilder().setFromTimeMs(timeMs))))
        .containsExactly("b");
  }

  @Test
  void filterThatMatchesNothingForLongerThanRetentionKeepsItsTokenValid() {
    RecordingSubscriber subscriber =
        new RecordingSubscriber(
            follower, SubscribeRequest.newBuilder().setFrom(From.EARLIEST).addLabels("absent"));
    for (int count = 0; count < 10; count++) {
      putVertex("k" + count);
      scheduler.runFor(RETENTION_NS / 4);
    }

    assertThat(subscriber.batches).allMatch(batch -> batch.getType() == StreamBatch.Type.HEARTBEAT);
    String firstToken = subscriber.batches.getFirst().getToken();
    assertThat(
            readToEnd(leader, createResumeRequest(firstToken).addLabels("absent")).error.getCode())
        .isEqualTo(ErrorCode.TOKEN_EXPIRED);
    assertThat(
            readToEnd(leader, createResumeRequest(subscriber.getToken()).addLabels("absent"))
                .getSequence())
        .isEqualTo(10);
  }

  @Test
  void heartbeatsNeverPassAnUndeliveredChange() {
    RecordingSubscriber subscriber = subscribe(follower, From.LATEST);
    // The writes sweep across the heartbeat's deadline. The subscriber checks each batch.
    for (int delayMs = 700; delayMs < 900; delayMs += 4) {
      putVertex("k" + delayMs);
      scheduler.runFor(delayMs * Scheduler.MILLISECOND_NS);
    }

    assertThat(subscriber.changes).hasSize(50);
    assertThat(subscriber.batches)
        .filteredOn(batch -> batch.getType() == StreamBatch.Type.HEARTBEAT)
        .hasSizeGreaterThan(10);
  }

  @Test
  void replicaThatIsBehindTheTokenSendsNothingOlder() {
    Runnable heal = cluster.network.cutLink(leader.nodeId, follower.nodeId);
    putVertex("older");
    String token = subscribe(leader, From.LATEST).getToken();
    RecordingSubscriber subscriber = new RecordingSubscriber(follower, createResumeRequest(token));
    scheduler.runFor(SECOND_NS / 10);
    assertThat(follower.process.findReplica(0).getState().getNextSequence()).isEqualTo(1);

    heal.run();
    putVertex("newer");

    runUntil(() -> subscriber.getSequence() == 2);
    assertThat(getKeys(subscriber)).containsExactly("newer");
  }

  @Test
  void streamContinuesWhileItsReplicaInstallsASnapshot() {
    RecordingSubscriber subscriber = subscribe(follower, From.LATEST);
    Runnable heal = cluster.network.isolateMachine(follower);
    writeHistory(40);
    scheduler.runFor(SECOND_NS / 2);

    heal.run();

    runUntil(() -> subscriber.getSequence() == 40 || subscriber.isClosed);
    assertThat(coverage.getCounts()).containsKey("replica.state_replaced");
    assertThat(subscriber.changes).hasSize(40);
  }

  @Test
  void tailCacheRestartsAfterASnapshotSkipsEntries() {
    RecordingSubscriber subscriber = subscribe(follower, From.LATEST);
    putVertex("before");
    runUntil(() -> subscriber.getSequence() == 1);
    String token = subscriber.getToken();
    Runnable heal = cluster.network.isolateMachine(follower);
    writeHistory(40);
    scheduler.runFor(SECOND_NS / 2);
    heal.run();
    runUntil(() -> follower.process.findReplica(0).getState().getNextSequence() == 42);
    putVertex("after");

    assertThat(coverage.getCounts()).containsKey("replica.state_replaced");
    assertThat(getKeys(readToEnd(follower, createResumeRequest(token))))
        .hasSize(41)
        .endsWith("after");
  }

  @Test
  void historyReadersShareABudgetAndDelayNeitherWritesNorLiveReaders() {
    writeHistory(60);
    subscribe(leader, From.EARLIEST).setStalled(true);
    RecordingSubscriber first = subscribe(leader, From.EARLIEST);
    RecordingSubscriber second = subscribe(leader, From.EARLIEST);
    RecordingSubscriber live = subscribe(leader, From.LATEST);
    scheduler.runFor(3 * SECOND_NS);

    long startNs = scheduler.getNowNs();
    List<Long> deliveryTimesNs = new ArrayList<>();
    live.afterBatch = () -> deliveryTimesNs.add(scheduler.getNowNs());
    putVertex("live");
    runUntil(() -> !live.changes.isEmpty());

    assertThat(deliveryTimesNs.getLast() - startNs).isLessThan(40 * DELAY_NS);
    assertThat(first.changes).hasSizeBetween(5, 55);
    assertThat(second.changes).hasSizeBetween(first.changes.size() - 8, first.changes.size() + 8);
    runUntil(() -> first.getSequence() == 61 && second.getSequence() == 61);
  }

  @Test
  void snapshotHoldsRetentionUntilItIsSentAndForOneLeaseAfterwards() {
    putVertex("row");
    RecordingSubscriber subscriber =
        new RecordingSubscriber(follower, SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT));
    subscriber.afterBatch = () -> subscriber.setStalled(true);
    runUntil(() -> !subscriber.batches.isEmpty());
    putVertex("change");
    scheduler.runFor(121 * SECOND_NS);
    subscriber.afterBatch = () -> {};
    subscriber.setStalled(false);

    scheduler.runFor(50 * SECOND_NS);
    assertThat(getKeys(readToEnd(leader, SubscribeRequest.newBuilder().setFrom(From.EARLIEST))))
        .containsExactly("change");
    scheduler.runFor(20 * SECOND_NS);

    assertThat(getKeys(readToEnd(leader, SubscribeRequest.newBuilder().setFrom(From.EARLIEST))))
        .isEmpty();
    assertThat(
            readToEnd(leader, createResumeRequest(subscriber.batches.getFirst().getToken()))
                .error
                .getCode())
        .isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void exceptionInAScanFailsOnlyTheStreamAndIsReported() throws ReflectiveOperationException {
    RecordingSubscriber subscriber = subscribe(follower, From.LATEST);
    for (Machine machine : cluster.getMachines()) {
      subscribe(machine, From.LATEST);
    }
    for (Machine machine : cluster.getMachines()) {
      // Only the tail cache gets the malformed entry.
      Replica replica = machine.process.findReplica(0);
      Field listeners = Replicas.class.getDeclaredField("listeners");
      listeners.setAccessible(true);
      Replicas replicas = machine.process.getEngine().getReplicas(replica.getLoop());
      Object fetchService =
          ((List<?>) listeners.get(replicas))
              .stream()
                  .filter(
                      Class.forName("io.raftgraph.engine.stream.fetch.FetchService")::isInstance)
                  .findAny()
                  .orElseThrow();
      Entry entry =
          new Entry(
              replica.getAppliedIndex() + 1, replica.getTerm(), Entry.COMMAND, new byte[] {1, -1});
      ((EntryListener) fetchService).onEntryApplied(replica, entry);
    }
    runUntil(() -> subscriber.isClosed);

    assertThat(subscriber.error.getCode()).isEqualTo(ErrorCode.INTERNAL);
    assertThat(follower.process.getLoops().getFirst().getNode().listProblems())
        .anyMatch(problem -> problem.getDescription().contains("a stream of shard 0"));
    putVertex("later");
  }

  @Test
  void silentGroupMemberLosesItsShardAndIsFenced() {
    JoinGroupRequest.Builder join =
        JoinGroupRequest.newBuilder().setGroup("risk").setFrom(From.LATEST);
    callNode(follower, join.setMemberId("silent").build());
    RecordingSubscriber formerOwner =
        new RecordingSubscriber(
            follower, SubscribeRequest.newBuilder().setGroup("risk").setEpoch(1));
    runUntil(() -> !formerOwner.batches.isEmpty());
    putVertex("unacknowledged");
    for (int second = 0; second < 13; second++) {
      callNode(follower, join.setMemberId("active").build());
      scheduler.runFor(SECOND_NS);
    }

    // The generations were: first join, second join, session timeout.
    assertThat(
            getKeys(readToEnd(leader, SubscribeRequest.newBuilder().setGroup("risk").setEpoch(3))))
        .containsExactly("unacknowledged");
    runUntil(() -> formerOwner.isClosed);
    assertThat(formerOwner.error.getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void silenceOfAGroupMemberAddsUpOverShortLivedCoordinators() throws IOException {
    JoinGroupRequest.Builder join =
        JoinGroupRequest.newBuilder().setGroup("risk").setFrom(From.EARLIEST);
    callNode(follower, join.setMemberId("silent").build());
    join.setMemberId("active");
    for (int leaderCount = 0; leaderCount < 5; leaderCount++) {
      Machine coordinator =
          cluster.getMachines().stream()
              .filter(machine -> machine.process.findReplica(1).isLeader())
              .findFirst()
              .orElseThrow();
      Runnable heal = cluster.network.isolateMachine(coordinator);
      runUntil(
          () ->
              cluster.getOtherMachines(coordinator).stream()
                  .anyMatch(machine -> machine.process.findReplica(1).isLeader()));
      heal.run();
      for (int second = 0; second < 4; second++) {
        scheduler.runFor(SECOND_NS);
        callNode(follower, join.build());
      }
    }

    JoinGroupResponse response =
        JoinGroupResponse.parseFrom(callNode(follower, join.build()).toByteString());
    assertThat(response.getAssignmentsList()).hasSize(1);
    // The generations were: first join, second join, session timeout.
    assertThat(response.getGeneration()).isEqualTo(3);
  }

  private RecordingSubscriber subscribe(Machine machine, From from) {
    RecordingSubscriber subscriber =
        new RecordingSubscriber(machine, SubscribeRequest.newBuilder().setFrom(from));
    runUntil(() -> !subscriber.batches.isEmpty());
    return subscriber;
  }

  private RecordingSubscriber readToEnd(Machine machine, SubscribeRequest.Builder request) {
    RecordingSubscriber subscriber = new RecordingSubscriber(machine, request.setFollow(false));
    runUntil(() -> subscriber.isClosed);
    return subscriber;
  }

  /** Updates one vertex, so that the log is much larger than the snapshot. */
  private void writeHistory(int changeCount) {
    for (int count = 0; count < changeCount; count++) {
      assertThat(callNode(leader, createWrite("history", "x".repeat(1000 + count))))
          .isInstanceOf(WriteResponse.class);
    }
  }

  private void writeFor(long durationNs) {
    for (long endNs = scheduler.getNowNs() + durationNs; scheduler.getNowNs() < endNs; ) {
      ClientConnection.sendRequest(
          cluster, leader.process, createWrite("k" + scheduler.getNowNs(), ""), _ -> {});
      scheduler.runFor(5 * Scheduler.MILLISECOND_NS);
    }
  }

  private static List<Integer> getPreferredNodes(RecordingSubscriber subscriber) {
    return subscriber.batches.stream()
        .flatMap(batch -> batch.getPreferredNodesList().stream())
        .toList();
  }

  private void putVertex(String key) {
    assertThat(callNode(leader, createWrite(key, ""))).isInstanceOf(WriteResponse.class);
  }

  private Message callNode(Machine machine, Message request) {
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(cluster, machine.process, request, results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60 * SECOND_NS)).isTrue();
  }

  private static WriteRequest createWrite(String key, String text) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setTimeoutMs(500);
    PutVertex.Builder put = request.addMutationsBuilder().getPutVertexBuilder();
    put.getVertexBuilder().setLabel("account").setKey(key);
    put.addPropertiesBuilder().setName("text").setStringValue(text);
    return request.build();
  }

  private static SubscribeRequest.Builder createResumeRequest(String token) {
    return SubscribeRequest.newBuilder().setToken(token);
  }

  private static List<String> getKeys(RecordingSubscriber subscriber) {
    return subscriber.changes.stream().map(change -> change.getVertex().getKey()).toList();
  }
}
