package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Node;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reports a WAL write that does not end. Runs on the control loop. */
public final class WalStallMonitor {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final int nodeId;
  private long sampledWriteId;

  /** Counted in samples, because a pause of the process says nothing about its disk. */
  private long stallDurationNs;

  private WalStallMonitor(int nodeId) {
    this.nodeId = nodeId;
  }

  static void install(Node node, WriteAheadLog wal) {
    WalStallMonitor monitor = new WalStallMonitor(node.getConfig().nodeId());
    node.getControlLoop()
        .scheduleRepeating(SAMPLE_INTERVAL_NS, () -> monitor.recordSample(wal.getPendingWriteId()));
    node.addProblemSource(monitor::listProblems);
  }

  private void recordSample(long writeId) {
    stallDurationNs =
        writeId != 0 && writeId == sampledWriteId ? stallDurationNs + SAMPLE_INTERVAL_NS : 0;
    sampledWriteId = writeId;
  }

  private List<Problem> listProblems() {
    return listStallProblems(nodeId, stallDurationNs);
  }

  /**
   * Returns the problem of a node whose disk write has been pending for {@code stallDurationNs}, if
   * any.
   */
  public static List<Problem> listStallProblems(int nodeId, long stallDurationNs) {
    if (stallDurationNs < REPORT_DELAY_NS) {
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
