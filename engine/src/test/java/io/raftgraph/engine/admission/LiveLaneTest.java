package io.raftgraph.engine.admission;

import static io.raftgraph.engine.admission.RequestPriority.DEFERRED;
import static io.raftgraph.engine.admission.RequestPriority.LIVE;
import static io.raftgraph.engine.admission.StartBudget.INITIAL_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveLaneTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long TARGET_NS = 3 * MILLISECOND_NS;
  private static final int WINDOW = 1000;

  private final StartBudget budget = new StartBudget(TARGET_NS);
  private final LiveLane lane = new LiveLane(budget, WINDOW);
  private final List<FakeRequest> activeRequests = new ArrayList<>();
  private long nowNs;

  @Test
  void burstIsServedInArrivalOrderInTheNextRound() {
    submitReads(INITIAL_SIZE);
    FakeRequest first = submitRequest(LIVE, 1, false);
    advanceTime(1);
    FakeRequest second = submitRequest(LIVE, 63, false);
    assertThat(activeRequests).hasSize(INITIAL_SIZE);
    assertThat(lane.needsNextRound()).isTrue();

    endRound(TARGET_NS);

    assertThat(activeRequests).endsWith(first, second);
    assertThat(budget.isOverloaded()).isFalse();
  }

  @Test
  void fullWindowOfReadsDelaysNoWriteAndIsNoOverload() {
    for (int round = 0; round < 80; round++) {
      submitReads(WINDOW / 20);
      endRound(MILLISECOND_NS);
    }

    assertThat(activeRequests).hasSize(WINDOW);
    assertThat(activeRequests).contains(submitRequest(LIVE, 1, true));
    assertThat(lane.needsNextRound()).isFalse();
    assertThat(budget.getSize()).isEqualTo(INITIAL_SIZE);
  }

  @Test
  void stalledRequestsLeaveTheWindow() {
    for (int round = 0; round < 10; round++) {
      submitReads(WINDOW / 10);
      endRound(MILLISECOND_NS);
    }
    advanceTime(2 * ActiveCount.EPOCH_NS);

    assertThat(activeRequests).contains(submitRequest(LIVE, 1, false));
  }

  @ParameterizedTest
  @CsvSource({"5, 550, 650", "100, 28, 36", "1000, 8, 8"})
  void budgetOfASaturatedLoopFollowsTheCostOfARequest(int costUs, int minSize, int maxSize) {
    for (int round = 0; round < 100; round++) {
      submitReads(WINDOW);
      long roundNs = activeRequests.size() * 1000L * costUs;
      finishRequests();
      endRound(roundNs);
    }

    assertThat(budget.getSize()).isBetween(minSize, maxSize);
    assertThat(budget.isOverloaded()).isTrue();
  }

  @Test
  void budgetReturnsWithinMillisecondsAfterPausesOfTheLoop() {
    for (int round = 0; round < 100; round++) {
      endRound(10 * TARGET_NS);
    }
    assertThat(budget.isOverloaded()).isFalse();

    submitReads(WINDOW);
    for (int round = 0; round < 15; round++) {
      endRound(TARGET_NS / 10);
    }

    assertThat(activeRequests).hasSize(WINDOW);
  }

  @Test
  void overloadedLaneStartsTheHighestRanksOfReadsAndWritesAndOneRetry() {
    submitReads(INITIAL_SIZE + 1);
    advanceTime(LiveLane.MAX_LIVE_WAIT_NS);
    finishRequests();
    for (int index = 0; index < 63 * 4; index++) {
      submitRequest(LIVE, 1 + index % 63, false);
      submitRequest(LIVE, 1 + index % 63, true);
      submitRequest(DEFERRED, 63, false);
    }

    endRound(TARGET_NS);

    assertThat(activeRequests).hasSize(budget.getSize() + 1).allMatch(request -> request.rank > 35);
    assertThat(activeRequests).filteredOn(request -> request.isWrite).hasSize(budget.getSize() / 4);
    assertThat(activeRequests).filteredOn(request -> request.priority == DEFERRED).hasSize(1);
  }

  @Test
  void lateRequestsYieldToNewOnesAndGetTheRestOfTheBudget() {
    submitReads(INITIAL_SIZE);
    List<FakeRequest> lateRequests = submitReads(2);
    advanceTime(LiveLane.MAX_LIVE_WAIT_NS);
    FakeRequest recent = submitRequest(LIVE, 1, false);
    finishRequests();

    endRound(TARGET_NS);

    assertThat(activeRequests).containsExactly(recent, lateRequests.get(0), lateRequests.get(1));
  }

  @Test
  void retriesAreRefusedAtOnceBeyondTheirLimitAndOtherwiseAfterTheirTimeout() {
    List<FakeRequest> requests =
        IntStream.range(0, LiveLane.MAX_DEFERRED_COUNT + 10)
            .mapToObj(_ -> submitRequest(DEFERRED, 1, false))
            .toList();
    assertThat(requests).filteredOn(request -> request.isRefused).hasSize(10);

    endRound(LiveLane.MAX_DEFERRED_WAIT_NS + 1);

    assertThat(requests).allMatch(request -> request.isRefused);
    assertThat(lane.hasQueuedRequest()).isFalse();
  }

  private void endRound(long roundNs) {
    advanceTime(roundNs);
    lane.endRound(roundNs);
    lane.startRequests();
  }

  @CanIgnoreReturnValue
  private List<FakeRequest> submitReads(int count) {
    return IntStream.range(0, count).mapToObj(_ -> submitRequest(LIVE, 1, false)).toList();
  }

  @CanIgnoreReturnValue
  private FakeRequest submitRequest(RequestPriority priority, int rank, boolean isWrite) {
    FakeRequest request = new FakeRequest(activeRequests, priority, rank, nowNs);
    request.isWrite = isWrite;
    if (lane.tryActivate(request)) {
      activeRequests.add(request);
    } else {
      lane.addRequest(request);
    }
    return request;
  }

  private void finishRequests() {
    activeRequests.forEach(request -> request.activeCount.removeRequest(request));
    activeRequests.clear();
  }

  private void advanceTime(long durationNs) {
    nowNs += durationNs;
    lane.setTime(nowNs);
  }
}
