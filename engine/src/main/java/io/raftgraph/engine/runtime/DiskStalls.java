package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.v1.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The writes to a node's disk that do not end. Owned by the control loop. */
public final class DiskStalls {
  private static final long MIN_STALL_DURATION_NS = TimeUnit.SECONDS.toNanos(5);

  private final int nodeId;
  private final List<LongSupplier> sources = new ArrayList<>();

  DiskStalls(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Adds a supplier of the duration of a pending write, or of 0. Called before the loops run. */
  public void addSource(LongSupplier pendingDurationNs) {
    sources.add(pendingDurationNs);
  }

  /** Returns the duration of the oldest pending write if it counts as stalled, and otherwise 0. */
  public long getStallDurationNs() {
    long durationNs = sources.stream().mapToLong(LongSupplier::getAsLong).max().orElse(0);
    return durationNs < MIN_STALL_DURATION_NS ? 0 : durationNs;
  }

  List<Problem> listProblems() {
    long stallDurationNs = getStallDurationNs();
    if (stallDurationNs == 0) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.CRITICAL)
            .setDescription(
                "The disk of node %d has not completed a write for %d s, so its replicas save nothing."
                    .formatted(nodeId, TimeUnit.NANOSECONDS.toSeconds(stallDurationNs)))
            .setRemedy(
                "Check the disk; a shard needs working disks on a majority of its nodes. If it is failing, run `raftgraph admin drain` through another node.")
            .build());
  }
}
