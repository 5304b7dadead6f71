package io.raftgraph.engine.shard;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.store.MissingPages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads the {@link MissingPages} of one loop's work in the background. It submits them in batches,
 * so that a few threads keep the disk's queue full. Owned by the loop.
 */
public final class PageLoader {
  /**
   * Work that has missed pages this often stops repeating itself. It scans a long list, or its
   * pages are evicted faster than it uses them.
   */
  public static final int MAX_ATTEMPT_COUNT = 8;

  /** Bounds the memory and the delay of the waiting work when the disk is saturated. */
  private static final int MAX_WAITING_COUNT = 1024;

  private static final int MAX_BATCH_SIZE = 64;
  private static final int MAX_RUNNING_BATCH_COUNT = 2;

  private record Request(MissingPages pages, Runnable onLoaded) {}

  private final EngineLoop loop;
  private final Counter waitCounter;
  private final Counter byteCounter;
  private final List<Request> waitingRequests = new ArrayList<>();
  private int runningBatchCount;

  PageLoader(EngineLoop loop) {
    this.loop = loop;
    waitCounter = loop.getMeterRegistry().counter("raftgraph.page.waits");
    byteCounter = loop.getMeterRegistry().counter("raftgraph.page.loaded.bytes");
  }

  /** Returns whether work that may be refused should be. */
  public boolean isOverloaded() {
    return waitingRequests.size() >= MAX_WAITING_COUNT;
  }

  /** Runs {@code onLoaded} in a later cycle. {@code pages} must not be used until then. */
  public void loadPages(MissingPages pages, Runnable onLoaded) {
    waitCounter.increment();
    waitingRequests.add(new Request(pages, onLoaded));
    startBatches();
  }

  /**
   * Runs {@code task} once {@code probe} records no missing page, or has done so {@link
   * #MAX_ATTEMPT_COUNT} times. For a task that cannot be aborted; {@code probe} makes its lookups.
   */
  public void runWhenCached(Consumer<MissingPages> probe, Runnable task) {
    runAttempt(new MissingPages(), probe, task, 0);
  }

  private void runAttempt(
      MissingPages pages, Consumer<MissingPages> probe, Runnable task, int attemptCount) {
    if (attemptCount < MAX_ATTEMPT_COUNT) {
      probe.accept(pages);
    }
    if (pages.isEmpty()) {
      task.run();
    } else {
      loadPages(pages, () -> runAttempt(pages, probe, task, attemptCount + 1));
    }
  }

  private void startBatches() {
    while (runningBatchCount < MAX_RUNNING_BATCH_COUNT && !waitingRequests.isEmpty()) {
      List<Request> oldest =
          waitingRequests.subList(0, Math.min(MAX_BATCH_SIZE, waitingRequests.size()));
      List<Request> batch = List.copyOf(oldest);
      oldest.clear();
      runningBatchCount++;
      loop.runInBackground(
          Platform.Pool.PAGES,
          () -> MissingPages.loadPages(batch.stream().map(Request::pages).toList()),
          byteCount -> finishBatch(batch, byteCount),
          loop.getNode().getPlatform()::halt);
    }
  }

  private void finishBatch(List<Request> batch, long byteCount) {
    runningBatchCount--;
    byteCounter.increment((double) byteCount);
    startBatches();
    batch.forEach(request -> request.onLoaded.run());
  }
}
