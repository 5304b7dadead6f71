package io.raftgraph.engine.admission;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.ClusterLoad;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.RequestRanks;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Starts, queues or refuses the reads and writes that one loop receives from clients. Messages
 * between nodes never pass through it, so replication and the requests that have started wait only
 * for cycles whose length it bounds. Confined to that loop, whose clock must be current.
 */
public final class RequestScheduler {
  /** While requests are queued, time alone can expire one, free its slot or end a pause. */
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Bulk requests are larger than live ones. */
  private static final int BULK_WINDOW_DIVISOR = 4;

  private final EngineLoop loop;
  private final ClusterLoad load;
  private final LiveWindow liveWindow;
  private final LiveLane liveLane;
  private final BulkLane bulkLane;

  // Linking a lambda at the first backlog would discard the compiled request path.
  private final Runnable drainTask = this::drainQueues;
  private final Runnable pollTask = this::onPollTimer;

  private long nextUpdateNs;
  private boolean hasLiveRequestInPeriod;
  private boolean isDrainRequested;
  private boolean hasFreedSlot;
  private boolean isPollScheduled;

  private RequestScheduler(EngineLoop loop) {
    this.loop = loop;
    this.load = loop.getNode().getLoad();
    Settings settings = loop.getSettings();
    int window = settings.get(AdmissionSettings.MAX_ACTIVE_REQUESTS);
    liveWindow = new LiveWindow(settings.get(AdmissionSettings.TARGET_DELAY).toNanos(), window);
    liveLane = new LiveLane(liveWindow);
    bulkLane =
        new BulkLane(
            AdmissionSettings.getBulkTargetDelayNs(settings),
            Math.ceilDiv(window, BULK_WINDOW_DIVISOR));
    String loopTag = Integer.toString(loop.getIndex());
    Gauge.builder("raftgraph.admission.window", liveWindow::getSize)
        .tags("loop", loopTag, "priority", "live")
        .register(loop.getMeterRegistry());
    Gauge.builder("raftgraph.admission.window", bulkLane::getWindow)
        .tags("loop", loopTag, "priority", "bulk")
        .register(loop.getMeterRegistry());
  }

  /** Returns the schedulers of {@code node} by loop index. */
  public static List<RequestScheduler> createSchedulers(Node node) {
    return node.getLoops().stream().map(RequestScheduler::new).toList();
  }

  /**
   * Returns true if the caller must run {@code request} now, and false if it must pass it to {@link
   * #queueRequest}.
   */
  public boolean tryStartRequest(ScheduledRequest request, boolean isWrite) {
    request.isWrite = isWrite;
    updateWindows();
    if (request.priority == RequestPriority.LIVE && !hasLiveRequestInPeriod) {
      hasLiveRequestInPeriod = true;
      load.recordLiveRequest(loop.getNowNs());
    }
    return liveLane.tryActivate(request);
  }

  /** Starts or refuses {@code request} later, or refuses it at once. */
  public void queueRequest(ScheduledRequest request) {
    request.timeNs = loop.getNowNs();
    request.rank =
        request.rank == 0
            ? RequestRanks.computeRank(request.timeNs)
            : Math.clamp(Integer.toUnsignedLong(request.rank), 1, RequestRanks.MAX_RANK);
    if (request.priority == RequestPriority.BULK) {
      bulkLane.addRequest(request);
    } else {
      liveLane.addRequest(request);
    }
    requestDrain();
  }

  /** Frees the slot of {@code request}, if it has one. */
  public void finishRequest(ScheduledRequest request) {
    ActiveCount activeCount = request.activeCount;
    if (activeCount != null) {
      activeCount.removeRequest(request);
      hasFreedSlot = true;
      if (request.priority == RequestPriority.BULK) {
        bulkLane.onRequestEnded(request, loop.getNowNs());
      }
      requestDrain();
    }
  }

  /**
   * Refuses one queued request, to free its memory for one of {@code priority}. Returns false if
   * none matters as little as that.
   */
  public boolean tryDisplaceRequest(RequestPriority priority) {
    if (priority == RequestPriority.BULK) {
      return false;
    }
    ScheduledRequest request = bulkLane.removeLeastUrgent();
    if (request == null) {
      request = liveLane.removeLeastUrgent(priority == RequestPriority.LIVE);
    }
    if (request != null) {
      request.refuseQueued();
    }
    return request != null;
  }

  private void updateWindows() {
    long nowNs = loop.getNowNs();
    liveLane.setTime(nowNs);
    if (nowNs < nextUpdateNs) {
      return;
    }
    nextUpdateNs = (nowNs / ClusterLoad.PERIOD_NS + 1) * ClusterLoad.PERIOD_NS;
    hasLiveRequestInPeriod = false;
    liveWindow.endPeriod(loop.getSaturatedDelayNs());
    bulkLane.updateWindow(nowNs, load.getDelayNs(nowNs), load.hasLiveTraffic(nowNs));
    if (liveLane.isOverloaded() || bulkLane.isRunningUnthrottled(nowNs)) {
      load.recordOverload(nowNs);
    }
  }

  private boolean hasQueuedRequest() {
    return liveLane.hasQueuedRequest() || bulkLane.hasQueuedRequest();
  }

  private void requestDrain() {
    if (!isDrainRequested && hasQueuedRequest()) {
      isDrainRequested = true;
      loop.runAtCycleEnd(drainTask);
    }
  }

  private void drainQueues() {
    updateWindows();
    hasFreedSlot = false;
    liveLane.startRequests();
    bulkLane.startRequests(loop.getNowNs());
    // A request that ended at once lets the next one start, after the sockets were polled.
    isDrainRequested = hasFreedSlot && hasQueuedRequest();
    if (isDrainRequested) {
      loop.runNextCycle(drainTask);
    }
    if (hasQueuedRequest() && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL_NS, pollTask);
    }
  }

  private void onPollTimer() {
    isPollScheduled = false;
    requestDrain();
  }
}
