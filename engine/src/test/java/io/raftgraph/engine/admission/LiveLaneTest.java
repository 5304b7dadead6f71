package io.raftgraph.engine.admission;

import static io.raftgraph.engine.admission.RequestPriority.DEFERRED;
import static io.raftgraph.engine.admission.RequestPriority.LIVE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.engine.runtime.ClusterLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveLaneTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int MAX_WINDOW = 100;

  private final LiveLane lane = new LiveLane(new LiveWindow(18 * MILLISECOND_NS, MAX_WINDOW));
  private final List<FakeRequest> activeRequests = new ArrayList<>();
  private long nowNs;
  private int excessCountPerPeriod;

  @Test
  void burstIsServedInArrivalOrderAndWritesBypassIt() {
    submitReads(MAX_WINDOW);
    FakeRequest first = submitRequest(LIVE, 1, false);
    advanceTime(1);
    FakeRequest second = submitRequest(LIVE, 63, false);
    FakeRequest write = submitRequest(LIVE, 1, true);
    assertThat(activeRequests).contains(write).doesNotContain(first, second);

    finishRequests();
    lane.startRequests();

    assertThat(activeRequests).containsExactly(first, second);
  }

  @Test
  void stalledRequestsLeaveTheWindow() {
    submitReads(MAX_WINDOW);
    advanceTime(2 * ActiveCount.EPOCH_NS);

    assertThat(activeRequests).contains(submitRequest(LIVE, 1, false));
  }

  @ParameterizedTest
  @CsvSource({"20, 0, 20", "20, 5, 5", "5, 5, 20"})
  void windowStaysUnlessBothLatencyAndDelayAreHighForLong(
      int periodCount, int delayMs, int latencyMs) {
    runPeriods(periodCount, delayMs, latencyMs);

    assertThat(lane.getWindow()).isEqualTo(MAX_WINDOW);
  }

  @Test
  void windowShrinksInAnOverloadAndReturnsAfterIt() {
    runPeriods(60, 5, 21);
    assertThat(lane.getWindow()).isLessThan(MAX_WINDOW * 2 / 3);
    assertThat(lane.isOverloaded()).isTrue();

    runPeriods(10, 0, 5);
    assertThat(lane.getWindow()).isEqualTo(MAX_WINDOW);
    assertThat(lane.isOverloaded()).isFalse();
  }

  @Test
  void unreachableTargetKeepsALargerWindow() {
    runPeriods(60, 5, 21);
    int window = lane.getWindow();

    runPeriods(1, 5, 25);

    assertThat(lane.getWindow()).isGreaterThan(window);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "300, true"})
  void latencyBelowTheTargetIsLoweredOnlyIfManyRequestsAreShedAnyway(
      int excessCount, boolean isReduced) {
    runPeriods(10, 5, 24);
    excessCountPerPeriod = excessCount;

    runPeriods(60, 5, 15);

    assertThat(lane.getWindow() < MAX_WINDOW).isEqualTo(isReduced);
    assertThat(lane.getWindow()).isGreaterThan(MAX_WINDOW / 3);
  }

  @Test
  void overloadedLaneStartsTheHighestRanksOfReadsAndWritesAndSomeDeferredRequests() {
    runPeriods(60, 5, 21);
    for (int rank = 1; rank <= 63; rank++) {
      submitRequest(LIVE, rank, false);
      submitRequest(LIVE, rank, true);
      submitRequest(DEFERRED, 63, false);
    }

    lane.startRequests();

    assertThat(activeRequests).hasSize(lane.getWindow()).allMatch(request -> request.rank > 15);
    assertThat(activeRequests).filteredOn(request -> request.isWrite).hasSizeBetween(12, 16);
    assertThat(activeRequests)
        .filteredOn(request -> request.priority == DEFERRED)
        .hasSizeBetween(3, 4);
  }

  @Test
  void lateRequestYieldsToNewOnes() {
    submitReads(MAX_WINDOW);
    List<FakeRequest> lateRequests = submitReads(2);
    advanceTime(LiveLane.MAX_LIVE_WAIT_NS + 1);
    FakeRequest recent = submitRequest(LIVE, 1, false);

    finishRequests();
    lane.startRequests();

    // The first has the turn of deferred requests.
    assertThat(activeRequests).containsExactly(lateRequests.get(0), recent, lateRequests.get(1));
  }

  @Test
  void deferredRequestsAreRefusedAtOnceBeyondTheirLimitAndOtherwiseAfterTheirTimeout() {
    List<FakeRequest> requests =
        IntStream.range(0, 9 * MAX_WINDOW)
            .mapToObj(_ -> submitRequest(DEFERRED, 1, false))
            .toList();
    assertThat(requests).filteredOn(request -> request.isRefused).hasSize(MAX_WINDOW);

    advanceTime(LiveLane.MAX_DEFERRED_WAIT_NS + 1);
    lane.startRequests();

    assertThat(requests).allMatch(request -> request.isRefused);
    assertThat(lane.hasQueuedRequest()).isFalse();
  }

  private void runPeriods(int periodCount, int delayMs, int latencyMs) {
    for (int period = 0; period < periodCount; period++) {
      submitReads(lane.getWindow() + excessCountPerPeriod);
      lane.startRequests();
      advanceTime(latencyMs * MILLISECOND_NS);
      finishRequests();
      advanceTime(ClusterLoad.PERIOD_NS - latencyMs * MILLISECOND_NS);
      lane.endPeriod(delayMs * MILLISECOND_NS, true);
    }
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
    for (FakeRequest request : activeRequests) {
      request.activeCount.removeRequest(request);
      lane.onRequestEnded(request);
    }
    activeRequests.clear();
  }

  private void advanceTime(long durationNs) {
    nowNs += durationNs;
    lane.setTime(nowNs);
  }
}
