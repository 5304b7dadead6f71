package io.raftgraph.client;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.HedgePolicy;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The batch stream to one node, its unanswered calls and the node's health. Owned by the loop. */
final class NodeConnection implements BatchStream.Listener {
  /** An attempt of this age is stalled. Also the time that a reply may take after its deadline. */
  private static final long STALL_THRESHOLD_MS = 200;

  /** After this long without a response, attempts move to a new leader whatever their age. */
  private static final long SILENCE_THRESHOLD_MS = 30;

  private static final long PROBE_TIMEOUT_MS = 800;
  private static final long RECONNECT_INTERVAL_MS = 100;
  private static final long RECONNECT_TIMEOUT_MS = 5000;

  private static final int MIN_BATCHING_CALL_COUNT = 48;
  private static final int MESSAGES_IN_FLIGHT = 4;
  private static final int MAX_SHARING_CALL_COUNT = 8;

  /** Bounds the cost of a search for slow reads. A longer queue means overload. */
  private static final int MAX_SEARCHED_CALL_COUNT = 1024;

  private static final long MAX_FLUSH_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(2500);

  final int nodeId;
  final String address;
  final String rack;
  final ReadLatency readLatency;
  final IndexReadiness indexReadiness;

  /**
   * Whether the cluster has moved all leaderships away, as it does from a slow or restarted node.
   */
  boolean hasLostLeaderships;

  /** Whether the node has returned from a failure, and still {@link #hasLostLeaderships}. */
  boolean isWarmingUp;

  long nextReadProbeMs = Long.MIN_VALUE;
  long nextIndexProbeMs = Long.MIN_VALUE;

  private final EventLoop loop;
  private final ManagedChannel channel;
  private final CallDispatcher dispatcher;
  private final TopologyTracker tracker;

  // Both collections are ordered by attempt time.
  @SuppressWarnings("JdkObsolete") // A change of leader removes many calls from the middle.
  private final Queue<PendingCall> unsentCalls = new LinkedList<>();

  private final SentCalls sentCalls = new SentCalls();

  private @Nullable BatchStream stream;

  /** Calls wait for the stream's first response, so that a failure to connect is not ambiguous. */
  private boolean established;

  /** True from a failure until a new stream is established. */
  private boolean failed;

  /** Whether the channel has given up the stream's connection, so that probes use another one. */
  private boolean isDetached;

  private boolean probing;
  private boolean fetchingTopology;

  /** Linking a lambda at the first failover would discard the compiled response path. */
  private final BiConsumer<Void, Throwable> onTopologyFetched = this::endTopologyFetch;

  private boolean isNodeBusy;
  private boolean isSilent;

  /** Whether every unsent call has {@link PendingCall#sharesPacket}. */
  private boolean isSharingPacket;

  private boolean flushScheduled;
  private long lastFlushNs = System.nanoTime();
  private long openTimeMs;
  private long receiveTimeMs;
  private long routingVersion;

  NodeConnection(
      NodeInfo node,
      EventLoop loop,
      ManagedChannel channel,
      CallDispatcher dispatcher,
      TopologyTracker tracker,
      HedgePolicy hedgePolicy) {
    rack = node.getRack();
    readLatency = new ReadLatency(hedgePolicy, System.nanoTime());
    nodeId = node.getId();
    address = node.getGrpcAddress();
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.tracker = tracker;
    routingVersion = tracker.getTopology().routing().getRoutingVersion();
    indexReadiness =
        new IndexReadiness(
            tracker.getTopology().routing().getReadyIndexNodesList().contains(nodeId));
    watchChannelState();
  }

  /** Returns whether calls may be routed here. If not, reconnects in the background. */
  boolean checkAvailability(long nowMs) {
    if (!failed) {
      return true;
    }
    if (stream != null && nowMs - openTimeMs > RECONNECT_TIMEOUT_MS) {
      closeStream();
      // The TCP connection may be dead, so the next stream gets a new one.
      channel.enterIdle();
    }
    if (stream == null && nowMs - openTimeMs >= RECONNECT_INTERVAL_MS) {
      openStream(nowMs);
    }
    return false;
  }

  /** Returns whether a recovery plan has fenced the node since this connection was created. */
  boolean isChannelClosed() {
    return channel.isShutdown();
  }

  int getUnansweredCount() {
    return unsentCalls.size() + sentCalls.size();
  }

  /** Returns whether calls have waited for a while in which the node has sent nothing. */
  boolean isSilent() {
    return isSilent;
  }

  void enqueueCall(PendingCall call) {
    isSharingPacket = call.sharesPacket && (isSharingPacket || unsentCalls.isEmpty());
    unsentCalls.add(call);
  }

  void flush() {
    if (unsentCalls.isEmpty() || postponeFlush()) {
      return;
    }
    lastFlushNs = System.nanoTime();
    long nowMs = MonotonicClock.getTimeMs();
    if (sentCalls.isEmpty() && (isDetached || needsConnectionCheck())) {
      closeStream();
    }
    BatchStream current = stream == null ? openStream(nowMs) : stream;
    while (established && !unsentCalls.isEmpty() && current.isWritable()) {
      PendingCall call = unsentCalls.remove();
      current.appendCall(sentCalls.addCall(call), call, nowMs);
    }
    current.flush();
  }

  /**
   * Ends the stalled attempts that timed out or whose shard has a new leader, and probes the node.
   */
  void checkStalledCalls(long nowMs) {
    boolean unsentStalled = endStalledAttempts(unsentCalls, false, nowMs);
    boolean sentStalled = endStalledAttempts(sentCalls, true, nowMs);
    if (unsentStalled || sentStalled) {
      boolean isSilent = !established || nowMs - receiveTimeMs >= STALL_THRESHOLD_MS;
      // A node that answers other calls has probably queued these. Routing requests bypass its
      // admission, so frequent ones would take the CPU that it lacks.
      tracker.refreshTopologyIfOlder(isSilent ? 0 : STALL_THRESHOLD_MS, nowMs);
      if (isSilent && !probing && !mayBeUploading(nowMs)) {
        probeNode();
      }
    }
  }

  /** Hedges the reads of a stalled node early, and those of a node that lags late. */
  void hedgeSlowReads(long delayNs, long nowNs) {
    long lagNs = readLatency.updateLag(getOldestReadAgeNs(nowNs), nowNs);
    if (lagNs < delayNs / 2) {
      return;
    }
    long minAgeNs = readLatency.isStalled() ? delayNs / 4 : 3 * delayNs / 2;
    int callCount = 0;
    for (Collection<PendingCall> calls : List.of(sentCalls, unsentCalls)) {
      for (PendingCall call : calls) {
        if (nowNs - call.attemptTimeNs < minAgeNs || ++callCount > MAX_SEARCHED_CALL_COUNT) {
          return;
        }
        if (call.isRead() && !call.isHedged && !dispatcher.hedgeRead(call)) {
          return;
        }
      }
    }
  }

  private long getOldestReadAgeNs(long nowNs) {
    if (unsentCalls.isEmpty() && !sentCalls.hasRead()) {
      return 0;
    }
    int callCount = 0;
    for (Collection<PendingCall> calls : List.of(sentCalls, unsentCalls)) {
      for (PendingCall call : calls) {
        if ((call.isRead() && !readLatency.hasAnsweredLaterRead(call.attemptTimeNs))
            || ++callCount > MAX_SEARCHED_CALL_COUNT) {
          return nowNs - call.attemptTimeNs;
        }
      }
    }
    return 0;
  }

  /** Closes the stream and fails every attempt on it with {@code error}. */
  void failConnection(ErrorDetail error) {
    closeStream();
    failed = true;
    sentCalls.forEach(
        call -> dispatcher.handleFailure(call, call.createUnansweredError(error.getMessage())));
    sentCalls.clear();
    unsentCalls.forEach(call -> dispatcher.handleFailure(call, error));
    unsentCalls.clear();
  }

  @Override
  public void onResponse(long callId, byte[] response, int offset, int length) {
    PendingCall call = sentCalls.removeCall(callId);
    if (call == null) {
      return;
    }
    ErrorDetail error = call.isGroup() ? ReadGroup.findError(response, offset, length) : null;
    if (error != null && error.getCode() == ErrorCode.OVERLOADED) {
      readLatency.recordRefusal(call.attemptTimeNs, System.nanoTime());
    } else if (call.isRead()) {
      readLatency.recordResponse(call.attemptTimeNs, System.nanoTime());
    }
    if (error != null && call.isCopy()) {
      // The first attempt may still answer every read.
      dispatcher.handleFailure(call, error);
    } else {
      dispatcher.completeCall(call, response, offset, length);
    }
  }

  @Override
  public void onError(long callId, ErrorDetail error) {
    PendingCall call = sentCalls.removeCall(callId);
    if (call != null) {
      if (call.usesIndex && error.getCode() == ErrorCode.OVERLOADED) {
        readLatency.recordRefusal(call.attemptTimeNs, System.nanoTime());
      }
      dispatcher.handleFailure(call, error);
    }
  }

  @Override
  public void onBatchEnd(NodeReport report) {
    long reportedVersion = report.routingVersion();
    isNodeBusy = report.isBusy();
    isSilent = false;
    receiveTimeMs = MonotonicClock.getTimeMs();
    tracker.recordClusterTime(report.clusterTimeMs(), receiveTimeMs);
    indexReadiness.recordReport(report.isIndexReady(), receiveTimeMs);
    if (report.isIndexDeclared()) {
      tracker.pollTopology(receiveTimeMs);
    }
    if (reportedVersion != routingVersion && !fetchingTopology) {
      routingVersion = reportedVersion;
      // After a failover, every node reports the same new version.
      if (reportedVersion != tracker.getTopology().routing().getRoutingVersion()) {
        fetchingTopology = true;
        tracker.fetchTopology(address, PROBE_TIMEOUT_MS).whenComplete(onTopologyFetched);
      }
    }
    if (!established) {
      established = true;
      isWarmingUp |= failed && hasLostLeaderships;
      if (failed) {
        indexReadiness.beginWarmUp(receiveTimeMs);
      }
      failed = false;
      flush();
    } else if (isSharingPacket && sentCalls.isEmpty()) {
      flush();
    }
  }

  @Override
  public void onWritable() {
    flush();
  }

  @Override
  public void onClose(Throwable failure) {
    ErrorDetail error = UnaryCalls.convertFailure(failure, address, ErrorCode.UNAVAILABLE);
    failConnection(error);
    // A node that refuses the token is healthy, and later calls must get the same refusal.
    failed = Errors.isTransient(error.getCode());
  }

  /**
   * A message costs the node as much as several calls, so a few calls behind many unanswered ones
   * wait for more. On a busy node, the calls of a rotation wait behind any unanswered one.
   */
  private boolean postponeFlush() {
    long delayNs = lastFlushNs + MAX_FLUSH_INTERVAL_NS - System.nanoTime();
    int minSentCount =
        isSharingPacket && isNodeBusy && unsentCalls.size() < MAX_SHARING_CALL_COUNT
            ? 1
            : Math.max(
                dispatcher.isBusy() ? 0 : MIN_BATCHING_CALL_COUNT,
                MESSAGES_IN_FLIGHT * unsentCalls.size());
    if (delayNs <= 0 || sentCalls.size() < minSentCount) {
      return false;
    }
    if (!flushScheduled) {
      flushScheduled = true;
      loop.schedule(this::onFlushTimer, delayNs, TimeUnit.NANOSECONDS);
    }
    return true;
  }

  private void endTopologyFetch(@Nullable Void unusedResult, @Nullable Throwable unusedFailure) {
    fetchingTopology = false;
  }

  private void onFlushTimer() {
    flushScheduled = false;
    flush();
  }

  /** Returns whether {@code calls} had a stalled attempt. */
  private boolean endStalledAttempts(Collection<PendingCall> calls, boolean sent, long nowMs) {
    boolean stalled = false;
    boolean silent =
        !calls.isEmpty()
            && nowMs - Math.max(receiveTimeMs, calls.iterator().next().attemptTimeMs)
                >= SILENCE_THRESHOLD_MS;
    isSilent |= silent;
    for (Iterator<PendingCall> iterator = calls.iterator(); iterator.hasNext(); ) {
      PendingCall call = iterator.next();
      if (nowMs - call.attemptTimeMs >= STALL_THRESHOLD_MS) {
        stalled = true;
      } else if (!silent) {
        break;
      }
      if (nowMs - call.deadlineMs >= STALL_THRESHOLD_MS || dispatcher.hasNewLeader(call)) {
        iterator.remove();
        String message = "no answer from " + address + " within the timeout";
        dispatcher.handleFailure(
            call,
            sent
                ? call.createUnansweredError(message)
                : Errors.createDetail(ErrorCode.UNAVAILABLE, message));
      } else if (call.usesIndex
          && nowMs >= call.indexDeadlineMs
          && readLatency.isOverdue(call.attemptTimeNs, System.nanoTime())) {
        dispatcher.hedgeOnShards(call, nowMs);
      }
    }
    return stalled;
  }

  /**
   * Returns whether the next call must wait for the first response of a new stream. That response
   * distinguishes a slow connection from a dropped one, which no probe can do behind an upload.
   */
  private boolean needsConnectionCheck() {
    return established && unsentCalls.element().needsConnectionCheck(receiveTimeMs);
  }

  /** Returns whether an upload explains the node's silence. A probe would wait behind it. */
  private boolean mayBeUploading(long nowMs) {
    long uploadEndMs = receiveTimeMs;
    for (PendingCall call : sentCalls) {
      long uploadTimeoutMs = call.getUploadTimeoutMs(receiveTimeMs);
      if (uploadTimeoutMs > 0) {
        uploadEndMs = Math.max(uploadEndMs, call.attemptTimeMs) + uploadTimeoutMs;
      }
    }
    return established && nowMs < uploadEndMs;
  }

  /** Distinguishes a slow call from a paused or unreachable node. */
  private void probeNode() {
    probing = true;
    long previousReceiveTimeMs = receiveTimeMs;
    tracker
        .fetchTopology(address, PROBE_TIMEOUT_MS)
        .whenComplete(
            (noResult, failure) -> {
              probing = false;
              if (failed || receiveTimeMs != previousReceiveTimeMs) {
                return;
              }
              if (failure != null) {
                onClose(failure);
              } else if (isDetached) {
                failConnection(
                    Errors.createDetail(
                        ErrorCode.UNAVAILABLE,
                        "no answer from " + address + " on a replaced connection"));
                // The node itself has answered.
                failed = false;
              }
            });
  }

  /** Consumers and unary calls share the channel, and replace a connection that they find dead. */
  private void watchChannelState() {
    ConnectivityState state = channel.getState(false);
    channel.notifyWhenStateChanged(
        state,
        () -> {
          isDetached |= state == ConnectivityState.READY && stream != null;
          watchChannelState();
        });
  }

  private BatchStream openStream(long nowMs) {
    openTimeMs = nowMs;
    channel.resetConnectBackoff();
    stream = new BatchStream(channel, this);
    return stream;
  }

  private void closeStream() {
    if (stream != null) {
      stream.cancel();
    }
    stream = null;
    isDetached = false;
    established = false;
  }
}
