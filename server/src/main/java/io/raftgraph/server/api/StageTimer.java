package io.raftgraph.server.api;

import io.raftgraph.engine.runtime.RequestStage;

/** Divides the latency of one request among its stages. */
final class StageTimer {
  private final long[] nsByStage = new long[RequestStage.values().length];
  private RequestStage stage = RequestStage.QUEUE;
  private long stageStartNs;

  StageTimer(long arrivalNs) {
    stageStartNs = arrivalNs;
  }

  void beginStage(RequestStage next, long nowNs) {
    nsByStage[stage.ordinal()] += nowNs - stageStartNs;
    stage = next;
    stageStartNs = nowNs;
  }

  /** The parts of a write wait at the same time, so only the longest {@code durationNs} counts. */
  void attributeTime(RequestStage other, long durationNs) {
    long addedNs = Math.max(0, durationNs - nsByStage[other.ordinal()]);
    nsByStage[other.ordinal()] += addedNs;
    nsByStage[stage.ordinal()] -= addedNs;
  }

  /** Ends the current stage, and returns the times by {@link RequestStage#ordinal}. */
  long[] finishStages(long nowNs) {
    beginStage(stage, nowNs);
    return nsByStage;
  }
}
