package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Node;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.util.concurrent.TimeUnit;

/** Reports a WAL write that does not end. Runs on the control loop. */
public final class WalStallMonitor {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private long sampledWriteId;

  /** Counted in samples, because a pause of the process says nothing about its disk. */
  private long stallDurationNs;

  private WalStallMonitor() {}

  static void install(Node node, WriteAheadLog wal) {
    WalStallMonitor monitor = new WalStallMonitor();
    node.getControlLoop()
        .scheduleRepeating(SAMPLE_INTERVAL_NS, () -> monitor.recordSample(wal.getPendingWriteId()));
    node.getDiskStalls().addSource(() -> monitor.stallDurationNs);
  }

  private void recordSample(long writeId) {
    stallDurationNs =
        writeId != 0 && writeId == sampledWriteId ? stallDurationNs + SAMPLE_INTERVAL_NS : 0;
    sampledWriteId = writeId;
  }
}
