package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Derives clock errors from a cluster's status. */
public final class ClockProblems {
  private static final long MAX_DELETION_LAG_MS = TimeUnit.HOURS.toMillis(1);

  private ClockProblems() {}

  /** Reports a deletion limit that is far behind cluster time. */
  static List<Problem> findDeletionLag(int nodeId, ClusterClock clock) {
    long limitMs = clock.getDeletionLimitMs();
    long lagMs = clock.getTimeMs() - limitMs;
    if (limitMs == 0 || lagMs <= MAX_DELETION_LAG_MS) {
      return List.of();
    }
    return List.of(
        createWarning(
            "Node %d applies TTLs %s late, because all nodes were down or most clocks jumped ahead."
                .formatted(nodeId, formatSeconds(lagMs)),
            "Check the clocks. The lag falls by 6 minutes per hour; docs/operating/clocks.md describes how to end it."));
  }

  public static List<Problem> findProblems(StatusResponse status) {
    List<Problem> problems = new ArrayList<>();
    for (NodeStatus node : status.getNodesList()) {
      long errorMs = node.getClockErrorMs();
      if (Math.abs(errorMs) > ClusterClock.TOLERANCE_MS) {
        problems.add(
            createWarning(
                "The clock of node %d is %s %s cluster time."
                    .formatted(
                        node.getId(),
                        formatSeconds(Math.abs(errorMs)),
                        errorMs > 0 ? "ahead of" : "behind"),
                "Check its time synchronization. Cluster time follows the majority of the clocks after "
                    + formatSeconds(ClusterClock.STEP_DELAY_MS)
                    + "."));
      }
    }
    return problems;
  }

  private static String formatSeconds(long durationMs) {
    return Setting.formatDuration(Math.round(durationMs / 1000.0) * 1000);
  }

  private static Problem createWarning(String description, String remedy) {
    return Problem.newBuilder()
        .setSeverity(Problem.Severity.WARNING)
        .setDescription(description)
        .setRemedy(remedy)
        .build();
  }
}
