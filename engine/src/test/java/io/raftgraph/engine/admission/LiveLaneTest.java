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

  private final LiveWindow window = new LiveWindow(3 * MILLISECOND_NS, MAX_WINDOW);
  private final LiveLane lane = new LiveLane(window);
  private final List<FakeRequest> activeRequests = new ArrayList<>();
  private long nowNs;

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
  @CsvSource({"20, 0", "20, 2", "3, 8"})
  void windowStaysUnlessTheLoopIsSaturatedForLong(int periodCount, int delayMs) {
    runPeriods(periodCount, delayMs);

    assertThat(window.getSize()).isEqualTo(MAX_WINDOW);
  }

  @Test
  void windowShrinksInAnOverloadAndReturnsAfterIt() {
    runPeriods(40, 8);
    assertThat(window.getSize()).isEqualTo(LiveWindow.MIN_SIZE);

    runPeriods(6, 0);
    assertThat(window.getSize()).isEqualTo(MAX_WINDOW);
  }

  @Test
  void overloadedLaneStartsTheHighestRanksOfReadsAndWritesAndSomeRetries() {
    runPeriods(40, 8);
    submitReads(window.getSize() + 1);
    advanceTime(LiveLane.MAX_LIVE_WAIT_NS + 1);
    // These use up the least rate of writes.
    for (int count = 0; count < LiveLane.WRITE_BURST_COUNT; count++) {
      submitRequest(LIVE, 1, true);
    }
    for (int rank = 1; rank <= 63; rank++) {
      submitRequest(LIVE, rank, false);
      submitRequest(LIVE, rank, true);
      submitRequest(DEFERRED, 63, false);
    }
    finishRequests();

    lane.startRequests();

    assertThat(lane.isOverloaded()).isTrue();
    assertThat(activeRequests).hasSize(window.getSize()).allMatch(request -> request.rank > 35);
    assertThat(activeRequests).filteredOn(request -> request.isWrite).hasSizeBetween(7, 8);
    assertThat(activeRequests).filteredOn(request -> request.priority == DEFERRED).hasSize(2);
  }

  @Test
  void leastWindowStartsAThousandSlowWritesPerSecondButNotTenThousand() {
    runPeriods(40, 8);
    for (int millisecond = 0; millisecond < 1000; millisecond++) {
      advanceTime(MILLISECOND_NS);
      assertThat(lane.tryActivate(createWrite())).isTrue();
    }

    int startCount = 0;
    for (int count = 0; count < 10_000; count++) {
      advanceTime(count % 10 == 0 ? MILLISECOND_NS : 0);
      startCount += lane.tryActivate(createWrite()) ? 1 : 0;
    }
    assertThat(startCount).isBetween(1500, 2200);
  }

  @Test
  void lateRequestsYieldToNewOnesAndThenGetTheWholeWindow() {
    runPeriods(40, 2);
    submitReads(MAX_WINDOW);
    submitReads(MAX_WINDOW);
    advanceTime(LiveLane.MAX_LIVE_WAIT_NS + 1);
    FakeRequest recent = submitRequest(LIVE, 1, false);
    finishRequests();

    lane.startRequests();

    assertThat(activeRequests).startsWith(recent).hasSize(MAX_WINDOW);
    assertThat(lane.isOverloaded()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "2, 16"})
  void retriesUseOnlySpareCapacity(int delayMs, int expectedCount) {
    runPeriods(40, delayMs);
    for (int count = 0; count < MAX_WINDOW; count++) {
      submitRequest(DEFERRED, 1, false);
    }

    lane.startRequests();

    assertThat(activeRequests).hasSize(expectedCount);
  }

  @Test
  void retriesAreRefusedAtOnceBeyondTheirLimitAndOtherwiseAfterTheirTimeout() {
    List<FakeRequest> requests =
        IntStream.range(0, LiveLane.MAX_DEFERRED_COUNT + 10)
            .mapToObj(_ -> submitRequest(DEFERRED, 1, false))
            .toList();
    assertThat(requests).filteredOn(request -> request.isRefused).hasSize(10);

    advanceTime(LiveLane.MAX_DEFERRED_WAIT_NS + 1);
    lane.startRequests();

    assertThat(requests).allMatch(request -> request.isRefused);
    assertThat(lane.hasQueuedRequest()).isFalse();
  }

  private void runPeriods(int periodCount, int saturatedDelayMs) {
    for (int period = 0; period < periodCount; period++) {
      submitReads(window.getSize());
      advanceTime(ClusterLoad.PERIOD_NS);
      finishRequests();
      window.endPeriod(saturatedDelayMs * MILLISECOND_NS);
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

  private FakeRequest createWrite() {
    FakeRequest write = new FakeRequest(activeRequests, LIVE, 1, nowNs);
    write.isWrite = true;
    return write;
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
