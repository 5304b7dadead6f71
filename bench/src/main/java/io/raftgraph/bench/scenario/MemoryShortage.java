package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.MemoryGroup;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.protocol.v1.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** For a third of the run, each node's page cache holds only a share of its snapshots. */
public final class MemoryShortage extends Disturbance {
  /** The limit follows the rest of a node's memory, which grows with its deltas. */
  private static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(250);

  /** The kernel kills a node whose other memory grows by more than its cache in one interval. */
  private static final long MIN_CACHE_BYTES = 64 << 20;

  private final double cachedShare;
  private final List<MemoryGroup> groups = new ArrayList<>();

  public MemoryShortage(double cachedShare) {
    this.cachedShare = cachedShare;
  }

  /** A page counts for the group of the process that first reads or writes it. */
  @Override
  public void prepareCluster(BenchmarkSession session) throws IOException {
    groups.clear();
    for (NodeInfo node : session.getAdminClient().getTopology().getNodes()) {
      groups.add(session.getControl().createMemoryGroup(node.getId()));
    }
  }

  @Override
  void runActivity(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    session.reportProgress(
        "Limiting the page cache to %.0f%% of the snapshots, which have %,d MiB on the first node"
            .formatted(100 * cachedShare, groups.getFirst().measureSnapshotBytes() >> 20));
    Duration endTime =
        run.getSchedule().getMeasuredTime().plus(run.getSchedule().getDuration().dividedBy(3));
    while (run.getSchedule().getMeasuredTime().compareTo(endTime) < 0) {
      for (MemoryGroup group : groups) {
        limitPageCache(group);
      }
      Thread.sleep(ADJUSTMENT_INTERVAL);
    }
    for (MemoryGroup group : groups) {
      group.removeLimit();
    }
  }

  private void limitPageCache(MemoryGroup group) throws IOException {
    long cacheBytes = (long) (cachedShare * group.measureSnapshotBytes());
    if (cacheBytes < MIN_CACHE_BYTES) {
      throw new IOException(
          "a node would have only %d MiB of page cache, and needs %d; raise --scale, or lower checkpoint.log.size"
              .formatted(cacheBytes >> 20, MIN_CACHE_BYTES >> 20));
    }
    group.limitPageCache(cacheBytes);
  }

  @Override
  boolean isBackgroundWork() {
    return false;
  }
}
