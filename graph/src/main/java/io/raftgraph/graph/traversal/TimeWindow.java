package io.raftgraph.graph.traversal;

import io.raftgraph.protocol.v1.Step;

/** The timestamps from {@code fromMs} to before {@code toMs}. */
public record TimeWindow(long fromMs, long toMs) {
  public static final TimeWindow UNBOUNDED = new TimeWindow(Long.MIN_VALUE, Long.MAX_VALUE);

  public static TimeWindow of(Step step) {
    return new TimeWindow(
        step.hasFromMs() ? step.getFromMs() : UNBOUNDED.fromMs,
        step.hasToMs() ? step.getToMs() : UNBOUNDED.toMs);
  }
}
