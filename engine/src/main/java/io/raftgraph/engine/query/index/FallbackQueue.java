package io.raftgraph.engine.query.index;

import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryResources;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The covered reads that no index can answer now. They run on the shards as the {@link
 * FallbackWindow} allows, oldest first. One that waits for a lagging index returns to it once that
 * has caught up. Owned by one loop.
 */
final class FallbackQueue {
  /** The wait of a read for a lagging shard of this node's index. */
  interface IndexWait {
    /** Schedules the read on the index, and returns true, if the shard has caught up. */
    boolean tryResume();

    /** Called when the read leaves for the shards. */
    void onFallback();
  }

  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** From a read's arrival. At least half of its timeout remains for another node. */
  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** Half of the default {@code admission.max_pending_requests}, which writes need too. */
  private static final int MAX_READ_COUNT = 8192;

  /** Bounds the time for which a backlog blocks the loop when the index catches up. */
  private static final int MAX_RESUMED_COUNT_PER_POLL = 256;

  private record Entry(PlannedRead read, long deadlineNs, @Nullable IndexWait indexWait) {}

  private final QueryResources resources;
  private final EngineLoop loop;
  private final BiConsumer<PlannedRead, Consumer<QueryExecution>> runOnShards;
  private final FallbackWindow window;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Runnable pollTask = this::pollEntries;
  private boolean isPollScheduled;

  FallbackQueue(
      QueryResources resources, BiConsumer<PlannedRead, Consumer<QueryExecution>> runOnShards) {
    this.resources = resources;
    this.loop = resources.loop;
    this.runOnShards = runOnShards;
    this.window = new FallbackWindow(loop);
  }

  /** Starts, queues or refuses {@code read}. {@code indexWait} is null without a usable index. */
  void addRead(PlannedRead read, @Nullable IndexWait indexWait) {
    long waitNs = Math.min(MAX_WAIT_NS, resources.getTimeoutNs(read.options()) / 2);
    Entry entry = new Entry(read, read.arrivalNs() + waitNs, indexWait);
    if (entries.isEmpty() && !window.isFull()) {
      startOnShards(entry);
    } else if (entries.size() >= MAX_READ_COUNT) {
      refuseRead(read);
    } else {
      entries.add(entry);
      schedulePoll();
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled && !entries.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL_NS, pollTask);
    }
  }

  private void pollEntries() {
    isPollScheduled = false;
    int resumedCount = 0;
    boolean isWindowFull = false;
    for (int count = entries.size(); count > 0; count--) {
      Entry entry = entries.remove();
      IndexWait indexWait = entry.indexWait();
      isWindowFull = isWindowFull || window.isFull();
      if (indexWait != null && resumedCount < MAX_RESUMED_COUNT_PER_POLL && indexWait.tryResume()) {
        resumedCount++;
      } else if (!isWindowFull) {
        startOnShards(entry);
      } else if (loop.getNowNs() - entry.deadlineNs() >= 0) {
        refuseRead(entry.read());
      } else {
        entries.add(entry);
        if (indexWait == null) {
          window.recordDemand();
        }
      }
    }
    schedulePoll();
  }

  private void startOnShards(Entry entry) {
    if (entry.indexWait() != null) {
      entry.indexWait().onFallback();
    }
    runOnShards.accept(entry.read(), window.trackPlan(entry.read()));
  }

  private static void refuseRead(PlannedRead read) {
    read.context()
        .fail(
            ErrorCode.OVERLOADED,
            "the traversal index lags or is unavailable, and too many of its reads already run on"
                + " the shards");
  }
}
