package io.raftgraph.engine.admission;

import java.util.List;

/** Appends itself to a list when it starts after a wait. */
final class FakeRequest extends ScheduledRequest {
  private final List<FakeRequest> startedRequests;
  boolean isRefused;

  FakeRequest(List<FakeRequest> startedRequests, RequestPriority priority, int rank, long nowNs) {
    this.startedRequests = startedRequests;
    setPriority(priority, rank);
    timeNs = nowNs;
  }

  @Override
  protected void startQueued() {
    startedRequests.add(this);
  }

  @Override
  protected void refuseQueued() {
    isRefused = true;
  }
}
