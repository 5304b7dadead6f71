package io.raftgraph.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkLaneTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final BulkLane lane = new BulkLane(MILLISECOND_NS, 4);
  private final List<FakeRequest> startedRequests = new ArrayList<>();

  @Test
  void withoutLiveTrafficTheDelayDoesNotMatter() {
    addRequests(5);
    lane.updateWindow(0, 8 * MILLISECOND_NS, false);

    lane.startRequests(0);

    assertThat(startedRequests).hasSize(4);
  }

  @Test
  void windowBelowOnePausesInProportionToTheLastRequest() {
    finishFirstRequestAtTheLeastWindow(10 * MILLISECOND_NS);

    lane.startRequests(319 * MILLISECOND_NS);
    assertThat(startedRequests).hasSize(1);
    lane.startRequests(321 * MILLISECOND_NS);
    assertThat(startedRequests).hasSize(2);
  }

  @Test
  void oldRequestSkipsThePauseAndAnOlderOneIsRefused() {
    List<FakeRequest> requests = finishFirstRequestAtTheLeastWindow(400 * MILLISECOND_NS);

    lane.startRequests(BulkLane.MAX_PAUSE_NS);
    assertThat(startedRequests).hasSize(2);
    lane.startRequests(BulkLane.MAX_WAIT_NS + 1);
    assertThat(requests).filteredOn(request -> request.isRefused).containsExactly(requests.get(2));
  }

  private List<FakeRequest> finishFirstRequestAtTheLeastWindow(long durationNs) {
    List<FakeRequest> requests = addRequests(3);
    for (int period = 0; period < 20; period++) {
      lane.updateWindow(0, 8 * MILLISECOND_NS, true);
    }
    lane.startRequests(0);
    FakeRequest first = startedRequests.getFirst();
    first.activeCount.removeRequest(first);
    lane.onRequestEnded(first, durationNs);
    return requests;
  }

  private List<FakeRequest> addRequests(int count) {
    List<FakeRequest> requests = new ArrayList<>();
    while (requests.size() < count) {
      requests.add(new FakeRequest(startedRequests, RequestPriority.BULK, 1, 0));
      lane.addRequest(requests.getLast());
    }
    return requests;
  }
}
