package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ClockErrorTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration RESTART_TIME = Duration.ofSeconds(3);
  private static final VertexId PAYER = BlockingCluster.findVertex("account", 0);

  private final BlockingCluster cluster =
      new BlockingCluster(1, Map.of("log.retention.time", "20m"));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, 9, 0",
    "3, 1, 9, 0",
    "2, -1, 9, 0",
    "3, -1, 9, 3",
    "2, 1, 9, 2",
    "3, 1, 9, 3",
    "2, 1, 100, 0",
    "2, -1, 100, 0"
  })
  void temporaryErrorStopsNoWriteAndExpiresNothing(
      int wrongNodeCount, int errorDays, int durationSeconds, int restartedNodeCount) {
    cluster.call(
        EdgeTtl.newBuilder().setLabel("paid").setTtlMs(60 * 60_000).build(), EdgeTtl.parser());
    cluster.call(
        EdgeTtl.newBuilder().setLabel("scanned-every-second").setTtlMs(1000).build(),
        EdgeTtl.parser());
    WriteRequest payment = createPayment("first");
    cluster.call(payment, WriteResponse.parser());

    setClockErrors(wrongNodeCount, DAY.multipliedBy(errorDays));
    for (int restart = 0; restart < 2; restart++) {
      restartNodes(restartedNodeCount);
      writeFor(1, 3);
    }
    writeFor(durationSeconds, 3);
    setClockErrors(wrongNodeCount, Duration.ZERO);
    writeFor(70, 3);

    assertThat(cluster.call(payment, WriteResponse.parser()).getDuplicate()).isTrue();
    assertThat(cluster.getChanges(0)).noneMatch(change -> change.getCause() == Change.Cause.EXPIRY);
    assertThat(RetentionFloor.read(getLeaderState()).sequence()).isEqualTo(1);
    assertCommitTimeIsCorrect();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void oneWrongClockWithANodeDownHasNoEffectAndIsReported(int errorHours) {
    cluster.crashNode(3, DAY);
    cluster.setClockError(1, Duration.ofHours(errorHours));
    cluster.runFor(RESTART_TIME);
    writeFor(70, 2);
    restartNodes(2);
    writeFor(3, 2);

    assertCommitTimeIsCorrect();
    assertThat(listProblems())
        .contains(
            "The clock of node 1 is 1h "
                + (errorHours > 0 ? "ahead of" : "behind")
                + " cluster time.");
  }

  @Test
  void shardWhoseTimesAreInTheFutureAcceptsWritesAndStillRefusesOldRetries() {
    setClockErrors(3, DAY);
    cluster.runFor(Duration.ofMinutes(12));
    WriteRequest forgotten =
        createPayment("forgotten").toBuilder()
            .setFirstAttemptTimeMs(cluster.getTrueTimeMs() + DAY.toMillis())
            .build();
    cluster.call(forgotten, WriteResponse.parser());
    cluster.runFor(Duration.ofMinutes(6));
    WriteRequest remembered = createPayment("remembered");
    cluster.call(remembered, WriteResponse.parser());
    assertThat(getLeaderState().getOutcomesExpiredThroughMs())
        .isGreaterThan(cluster.getTrueTimeMs());

    setClockErrors(3, Duration.ZERO);
    writeFor(70, 3);
    assertThatThrownBy(() -> cluster.call(forgotten, WriteResponse.parser()))
        .hasMessageContaining("older than write.deduplication.window");
    restartNodes(3);
    writeFor(1, 3);

    assertCommitTimeIsCorrect();

    assertThat(cluster.call(remembered, WriteResponse.parser()).getDuplicate()).isTrue();
    cluster.runFor(Duration.ofMinutes(6));
    assertThat(cluster.call(remembered, WriteResponse.parser()).getDuplicate()).isFalse();
  }

  @Test
  void restartWithCorrectedClocksResetsFutureTimesAtOnce() {
    setClockErrors(3, DAY);
    writeFor(1, 3);
    cluster.runFor(Duration.ofMinutes(12));
    writeFor(1, 3);
    cluster.runFor(Duration.ofMinutes(6));

    setClockErrors(3, Duration.ZERO);
    restartNodes(3);
    writeFor(1, 3);
    assertCommitTimeIsCorrect();

    int oldChangeCount = cluster.getChanges(0).size();
    cluster.runFor(Duration.ofMinutes(15));
    writeFor(1, 3);
    cluster.runFor(Duration.ofMinutes(7));
    assertThat(RetentionFloor.read(getLeaderState()).sequence()).isEqualTo(oldChangeCount + 1L);
  }

  @Test
  void outcomeThatWasLoggedWithTooEarlyATimeIsKept() {
    cluster.runFor(RESTART_TIME);
    int correctNode = cluster.findLeader(0).orElseThrow();
    List<Integer> wrongNodes = Stream.of(1, 2, 3).filter(node -> node != correctNode).toList();
    cluster.isolateNode(correctNode);
    wrongNodes.forEach(node -> cluster.setClockError(node, DAY.negated()));
    wrongNodes.forEach(node -> cluster.crashNode(node, Duration.ZERO));
    cluster.runFor(RESTART_TIME);
    WriteRequest payment = createPayment("first");
    cluster.call(wrongNodes.getFirst(), payment, WriteResponse.parser());

    setClockErrors(3, Duration.ZERO);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(cluster.findLeader(0)).contains(correctNode);
    assertThat(cluster.call(payment, WriteResponse.parser()).getDuplicate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void retryIsNeverAppliedAgainAfterABackwardStep(int restartedNodeCount) {
    cluster.runFor(RESTART_TIME);
    setClockErrors(3, Duration.ofMinutes(-2));
    writeFor(50, 1);
    WriteRequest payment = sendStampedPayment();
    writeFor(20, 1);
    restartNodes(restartedNodeCount);

    assertDuplicateAndThenRefused(payment, Duration.ofMinutes(8));
  }

  @Test
  void retryIsRefusedWhenClusterTimeReachesItsFirstAttemptAgain() {
    cluster.runFor(RESTART_TIME);
    WriteRequest payment = sendStampedPayment();
    cluster.runFor(Duration.ofMinutes(6));
    setClockErrors(3, Duration.ofMinutes(-10));
    cluster.runFor(Duration.ofMinutes(4));

    assertThatThrownBy(() -> cluster.call(payment, WriteResponse.parser()))
        .hasMessageContaining("older than write.deduplication.window");
  }

  @Test
  void idleShardKeepsAnOutcomeThatWasStampedBeforeABackwardStep() {
    cluster.runFor(Duration.ofMinutes(4));
    setClockErrors(3, Duration.ofMinutes(-2));
    cluster.runFor(Duration.ofSeconds(70));

    assertDuplicateAndThenRefused(sendStampedPayment(), Duration.ofMinutes(8));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void retryWhoseTimeIgnoredAnEarlierStepIsNeverAppliedAgain(int restartedNodeCount) {
    cluster.runFor(RESTART_TIME);
    setClockErrors(3, Duration.ofMinutes(-2));
    cluster.runFor(Duration.ofMinutes(5));
    WriteRequest payment = sendStampedPayment();
    restartNodes(restartedNodeCount);

    assertDuplicateAndThenRefused(payment, Duration.ofMinutes(8));
  }

  @Test
  void refusalOfAReusedIdOutlastsItsFutureAttemptTime() {
    cluster.runFor(RESTART_TIME);
    WriteRequest reuse =
        createPayment("other").toBuilder()
            .setRequestId(sendStampedPayment().getRequestId())
            .setFirstAttemptTimeMs(cluster.getTrueTimeMs() + 120_000)
            .build();
    for (int minuteCount : List.of(0, 6)) {
      cluster.runFor(Duration.ofMinutes(minuteCount));
      assertThatThrownBy(() -> cluster.call(reuse, WriteResponse.parser()))
          .hasMessageStartingWith("REQUEST_ID_REUSED");
    }
  }

  @Test
  void smallSkewDoesNotProlongALargeOne() {
    cluster.runFor(RESTART_TIME);
    sendStampedPayment("far ahead", 240_000);
    for (int minute = 0; minute < 11; minute++) {
      cluster.runFor(Duration.ofMinutes(1));
      sendStampedPayment("ahead-" + minute, 100);
    }
    WriteRequest payment = sendStampedPayment();
    cluster.runFor(Duration.ofSeconds(320));

    assertThatThrownBy(() -> cluster.call(payment, WriteResponse.parser()))
        .hasMessageContaining("older than write.deduplication.window");
  }

  @Test
  void attemptTimeThatIsOverOneWindowAheadIsRefused() {
    cluster.runFor(RESTART_TIME);

    assertThatThrownBy(() -> sendStampedPayment("far ahead", 360_000))
        .hasMessageStartingWith("UNAVAILABLE: first_attempt_time_ms");
    assertThat(cluster.getChanges(0)).isEmpty();
  }

  /** Release 0.3.0 logged such an outcome with the present time, and the later time separately. */
  @ParameterizedTest
  @ValueSource(strings = {"write/attempt-time-skew/262144", "write/repeated-times"})
  void outcomeOfAnEarlierReleaseStaysUntilItsFutureAttemptTimeIsRefused(String key) {
    cluster.runFor(RESTART_TIME);
    WriteRequest payment = sendStampedPayment();
    long attemptTimeMs = payment.getFirstAttemptTimeMs() + 120_000;
    WireWriter value = new WireWriter();
    if (key.endsWith("times")) {
      value.writeLong(payment.getFirstAttemptTimeMs());
    }
    cluster
        .getReplica(cluster.findLeader(0).orElseThrow(), 0)
        .getEvaluator()
        .setSystemValue(key, value.writeLong(attemptTimeMs).toByteArray());

    assertDuplicateAndThenRefused(
        payment.toBuilder().setFirstAttemptTimeMs(attemptTimeMs).build(), Duration.ofMinutes(8));
  }

  /** Resends {@code payment} every 5 s. It must be a duplicate for 4 minutes, and never applied. */
  private void assertDuplicateAndThenRefused(WriteRequest payment, Duration duration) {
    List<Boolean> refusals = new ArrayList<>();
    for (int second = 0; second < duration.toSeconds(); second += 5) {
      cluster.runFor(Duration.ofSeconds(5));
      try {
        assertThat(cluster.call(payment, WriteResponse.parser()).getDuplicate()).isTrue();
        refusals.add(false);
      } catch (RaftGraphException e) {
        assertThat(e).hasMessageContaining("older than write.deduplication.window");
        refusals.add(true);
      }
      // A client that is still ahead must not keep earlier outcomes for good.
      sendStampedPayment("later-" + second, 0);
    }
    assertThat(refusals).isSorted().endsWith(true);
    assertThat(refusals.indexOf(true)).isGreaterThan(240 / 5);
  }

  private WriteRequest sendStampedPayment() {
    return sendStampedPayment("stamped", 0);
  }

  private WriteRequest sendStampedPayment(String requestId, long skewMs) {
    WriteRequest payment =
        createPayment(requestId).toBuilder()
            .setFirstAttemptTimeMs(cluster.getTrueTimeMs() + skewMs)
            .build();
    cluster.call(payment, WriteResponse.parser());
    return payment;
  }

  private static WriteRequest createPayment(String requestId) {
    return WriteRequest.newBuilder()
        .setRequestId(requestId)
        .addMutations(Mutations.putEdge(PAYER, "paid", PAYER, requestId, Map.of()))
        .build();
  }

  private void setClockErrors(int nodeCount, Duration error) {
    IntStream.rangeClosed(1, nodeCount).forEach(node -> cluster.setClockError(node, error));
  }

  private void restartNodes(int nodeCount) {
    IntStream.rangeClosed(1, nodeCount).forEach(node -> cluster.crashNode(node, Duration.ZERO));
    cluster.runFor(RESTART_TIME);
  }

  /** Writes to every shard through each of the first {@code nodeCount} nodes, once per second. */
  private void writeFor(int durationSeconds, int nodeCount) {
    for (int second = 0; second < durationSeconds; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      for (int node = 1; node <= nodeCount; node++) {
        WriteRequest.Builder request = WriteRequest.newBuilder();
        for (int shard = 0; shard < BlockingCluster.SHARD_COUNT; shard++) {
          request.addMutations(
              Mutations.putVertex(
                  BlockingCluster.findVertex("probe", shard),
                  Map.of("time", cluster.getTrueTimeMs())));
        }
        cluster.call(node, request.build(), WriteResponse.parser());
      }
    }
  }

  private void assertCommitTimeIsCorrect() {
    assertThat(cluster.getChanges(0).getLast().getCommitTimeMs())
        .isBetween(cluster.getTrueTimeMs() - 1000, cluster.getTrueTimeMs() + 1000);
  }

  private ShardState getLeaderState() {
    return cluster.getReplica(cluster.findLeader(0).orElseThrow(), 0).getState();
  }

  private List<String> listProblems() {
    return cluster
        .call(1, StatusRequest.getDefaultInstance(), StatusResponse.parser())
        .getProblemsList()
        .stream()
        .map(Problem::getDescription)
        .toList();
  }
}
