package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.storage.segment.LogEntry;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the backlogs of one loop's replicas into their deltas, in slices. It yields to loading and
 * copying, which decide when the replicas are current.
 */
final class BacklogApplier implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogApplier.class);
  private static final int SLICES_PER_CHUNK = 2;
  private static final int MAX_LIVE_LAG_ENTRIES = 200;

  /** Leaves the loop's CPU to the compiler and the background pools for a part of the time. */
  private static final long SLICE_PAUSE_NS = TimeUnit.MICROSECONDS.toNanos(300);

  private static final long YIELD_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Longer than the pauses of a transfer that waits for the disk or a CPU. */
  private static final long MIN_IDLE_NS = TimeUnit.MILLISECONDS.toNanos(30);

  private final EngineLoop loop;
  private final Replicas replicas;
  private final long sliceBytes;

  /** When a loop of the node last loaded or copied entries. */
  private final AtomicLong lastBusyNs;

  private boolean isRunning;

  BacklogApplier(EngineLoop loop, AtomicLong lastBusyNs) {
    this.lastBusyNs = lastBusyNs;
    this.loop = loop;
    replicas = loop.getServices().get(Replicas.class);
    sliceBytes = Math.ceilDiv(RecordTransfer.getChunkSize(loop), SLICES_PER_CHUNK);
    replicas.addListener(this);
  }

  @Override
  public void onOpened(Replica replica) {
    startIfIdle();
  }

  @Override
  public void onStateReplaced(Replica replica) {
    startIfIdle();
  }

  @Override
  public void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {
    lastBusyNs.set(loop.getNowNs());
    startIfIdle();
  }

  private void startIfIdle() {
    if (!isRunning && chooseReplica() != null) {
      isRunning = true;
      loop.getMeterRegistry().counter("raftgraph.backlogs.started").increment();
      loop.schedule(YIELD_NS, this::applySlice);
    }
  }

  private void applySlice() {
    Replica replica = chooseReplica();
    if (replicas.isLoading() || replicas.getAll().stream().anyMatch(BacklogApplier::isReplaying)) {
      lastBusyNs.set(loop.getNowNs());
    }
    if (replica == null) {
      isRunning = false;
      if (replicas.getAll().stream().noneMatch(open -> open.getRaft().isRepairing())) {
        LOG.info("Applied the backlogs of this loop's replicas");
      }
      loop.getMeterRegistry().counter("raftgraph.backlogs.finished").increment();
    } else if (loop.getNowNs() - lastBusyNs.get() < MIN_IDLE_NS) {
      loop.schedule(YIELD_NS, this::applySlice);
    } else {
      replica.runOrQuarantine(() -> replica.getState().applyBacklog(sliceBytes));
      loop.refreshClock();
      loop.schedule(SLICE_PAUSE_NS, this::applySlice);
    }
  }

  private static boolean isReplaying(Replica replica) {
    return replica.getLagEntries() > MAX_LIVE_LAG_ENTRIES
        && !replica.getRaft().isRepairing()
        && replica.getRaft().leaderId() != Topology.NO_NODE;
  }

  /** Prefers a leader, whose reads would otherwise apply the backlog. */
  private @Nullable Replica chooseReplica() {
    return replicas.getAll().stream()
        .filter(replica -> replica.getState().hasBacklog())
        .max(Comparator.comparing(Replica::isLeader))
        .orElse(null);
  }
}
