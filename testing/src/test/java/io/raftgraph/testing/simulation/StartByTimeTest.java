package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StartByTimeTest {
  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  /** A bare majority cannot tell one slow clock from one fast clock, so both may start early. */
  @ParameterizedTest
  @ValueSource(ints = {-25, 25, 86_400})
  void wrongClockInABareMajorityHidesNoChange(int errorSeconds) {
    cluster.runFor(Duration.ofSeconds(5));
    putVertex("before");
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(1, Duration.ofSeconds(30));
    cluster.crashNode(2, Duration.ofSeconds(30));
    cluster.crashNode(3, Duration.ofSeconds(90));
    cluster.setClockError(2, Duration.ofSeconds(errorSeconds));
    cluster.runFor(Duration.ofSeconds(45));

    long heldBackTimeMs = putVertex("held-back");
    assertThat(readLabels(heldBackTimeMs)).containsExactly("held-back");

    cluster.runFor(Duration.ofSeconds(60));
    long confirmedTimeMs = putVertex("confirmed");
    assertThat(readLabels(heldBackTimeMs)).containsExactly("held-back", "confirmed");
    assertThat(readLabels(confirmedTimeMs)).containsExactly("confirmed");
  }

  @Test
  @ExpectedFailure("commit times follow a majority of slow clocks, which no node can detect")
  void majorityOfSlowClocksHidesNoChange() {
    cluster.setClockError(1, Duration.ofSeconds(-25));
    cluster.setClockError(2, Duration.ofSeconds(-25));
    cluster.runFor(Duration.ofSeconds(70));

    assertThat(readLabels(putVertex("early"))).containsExactly("early");
  }

  /** The wall clocks also jump ahead of cluster time when all machines resume from a suspension. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 5000})
  void forwardJumpOfAllClocksHidesNoChange(int writeDelayMs) {
    cluster.runFor(Duration.ofSeconds(10));
    setClockErrors(Duration.ofSeconds(-40));
    cluster.runFor(Duration.ofMinutes(2));
    setClockErrors(Duration.ZERO);
    cluster.runFor(Duration.ofMillis(writeDelayMs));

    long heldBackTimeMs = putVertex("held-back");
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(readLabels(heldBackTimeMs)).containsExactly("held-back");

    cluster.runFor(Duration.ofSeconds(70));
    long confirmedTimeMs = putVertex("confirmed");
    assertThat(readLabels(heldBackTimeMs)).containsExactly("held-back", "confirmed");
    assertThat(readLabels(confirmedTimeMs)).containsExactly("confirmed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1200, 1500})
  void startDirectlyAfterAForwardJumpHidesNoChange(int writeDelayMs) {
    cluster.runFor(Duration.ofSeconds(10));
    setClockErrors(Duration.ofSeconds(-40));
    cluster.runFor(Duration.ofMinutes(2));
    setClockErrors(Duration.ZERO);
    cluster.runFor(Duration.ofMillis(writeDelayMs));

    assertThat(readLabels(putVertex("held-back"))).containsExactly("held-back");
  }

  @Test
  void nodeWhoseClockDidNotJumpHidesNoChange() {
    cluster.runFor(Duration.ofSeconds(10));
    setClockErrors(Duration.ofSeconds(-40));
    cluster.runFor(Duration.ofMinutes(2));
    setClockErrors(Duration.ZERO);
    cluster.setClockError(1, Duration.ofSeconds(-40));

    assertThat(readLabels(putVertex("held-back"))).containsExactly("held-back");
  }

  @Test
  void oneFastClockDeliversNoEarlierChange() {
    cluster.setClockError(1, Duration.ofSeconds(10));
    cluster.setClockError(2, Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(70));
    putVertex("before");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(readLabels(putVertex("after"))).containsExactly("after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void futureTimeDeliversNoEarlierChange(boolean usesGroup) {
    cluster.runFor(Duration.ofSeconds(10));
    long timeMs = cluster.getTrueTimeMs() + 50_000;
    SubscribeRequest.Builder request = SubscribeRequest.newBuilder();
    if (usesGroup) {
      JoinGroupRequest join =
          JoinGroupRequest.newBuilder()
              .setGroup("g")
              .setMemberId("m")
              .setFromTimeMs(timeMs)
              .build();
      JoinGroupResponse response = cluster.call(1, join, JoinGroupResponse.parser());
      request.setGroup("g").setEpoch(response.getAssignments(0).getEpoch());
    } else {
      request.setFromTimeMs(timeMs);
    }
    var subscriber = cluster.subscribe(1, request);

    for (int second = 0; second < 5; second++) {
      putVertex("before" + second);
      cluster.runFor(Duration.ofSeconds(10));
    }
    putVertex("after");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(subscriber.changes)
        .map(change -> change.getVertex().getLabel())
        .containsExactly("after");
  }

  @Test
  void startIsExactAgainAfterAllClocksWereAhead() {
    cluster.runFor(Duration.ofSeconds(10));
    setClockErrors(Duration.ofDays(1));
    cluster.runFor(Duration.ofSeconds(10));
    putVertex("before");
    cluster.runFor(Duration.ofSeconds(70));
    setClockErrors(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(80));

    assertThat(readLabels(putVertex("after"))).endsWith("after").doesNotContain("before");
  }

  @Test
  void nodeWithAnUnconfirmedSlowClockDoesNotTakeThePresentForTheFuture() {
    cluster.runFor(Duration.ofSeconds(10));
    cluster.setClockError(1, Duration.ofHours(-1));
    cluster.crashNode(1, Duration.ofMinutes(2));
    cluster.isolateNode(1);
    cluster.runFor(Duration.ofSeconds(123));

    var subscriber =
        cluster.subscribe(1, SubscribeRequest.newBuilder().setFromTimeMs(cluster.getTrueTimeMs()));
    cluster.runUntil(() -> subscriber.isClosed);

    assertThat(subscriber.error.getCode()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.NO_QUORUM);
  }

  @Test
  void nodeWithAnUnconfirmedClockRefusesATimeInMicroseconds() {
    cluster.runFor(Duration.ofSeconds(10));
    cluster.crashNode(1, Duration.ofMinutes(2));
    cluster.isolateNode(1);
    cluster.runFor(Duration.ofSeconds(123));

    var subscriber =
        cluster.subscribe(
            1, SubscribeRequest.newBuilder().setFromTimeMs(1000 * cluster.getTrueTimeMs()));
    cluster.runUntil(() -> subscriber.isClosed);

    assertThat(subscriber.error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void presentIsAcceptedAfterAForwardJumpOfOverAMinute() {
    cluster.runFor(Duration.ofSeconds(10));
    setClockErrors(Duration.ofMinutes(-5));
    cluster.runFor(Duration.ofMinutes(2));
    setClockErrors(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readLabels(putVertex("held-back"))).containsExactly("held-back");
  }

  @Test
  void timeInSecondsIsRefused() {
    var subscriber =
        cluster.subscribe(1, SubscribeRequest.newBuilder().setFromTimeMs(1_799_537_251));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(subscriber.error.getMessage()).contains("from_time_ms", "seconds");
  }

  private void setClockErrors(Duration error) {
    for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
      cluster.setClockError(nodeId, error);
    }
  }

  /** Returns a true time shortly before the write. */
  private long putVertex(String label) {
    long timeMs = cluster.getTrueTimeMs();
    cluster.runFor(Duration.ofMillis(100));
    cluster.call(
        1,
        Mutations.createRequest(
            Mutations.putVertex(BlockingCluster.findVertex(label, 0), Map.of())),
        WriteResponse.parser());
    return timeMs;
  }

  private List<String> readLabels(long fromTimeMs) {
    var subscriber = cluster.subscribe(1, SubscribeRequest.newBuilder().setFromTimeMs(fromTimeMs));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(subscriber.error.getMessage()).isEmpty();
    return subscriber.changes.stream().map(Change::getVertex).map(id -> id.getLabel()).toList();
  }
}
