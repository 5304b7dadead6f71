package io.raftgraph.client;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.HedgePolicy;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits, batches, retries and completes calls. The calls that are submitted while the loop is busy
 * form one message per node. Only {@link #admitCall}, {@link #enqueueCall} and {@link
 * #enqueueReads} may be called outside the loop.
 */
final class CallDispatcher {
  static final ErrorDetail CLOSED_ERROR =
      Errors.createDetail(ErrorCode.UNAVAILABLE, "the client is closed");

  private static final Logger LOGGER = LoggerFactory.getLogger(CallDispatcher.class);
  private static final long STALL_CHECK_INTERVAL_MS = 10;
  private static final long HEDGE_CHECK_INTERVAL_MS = 3;

  /**
   * About a hundred small calls. With fewer in flight, warm-up calls would be a noticeable share.
   */
  private static final long MIN_BUSY_IN_FLIGHT_BYTES = 32 << 10;

  /**
   * A stall check visits each stalled call. At a constant interval, a large backlog would leave the
   * loop no time to reduce that backlog.
   */
  private static final int MAX_CHECKED_CALLS_PER_MS = 500;

  private static final int MAX_CALLS_PER_DISPATCH = 4096;
  private static final ErrorDetail NO_NODE_ERROR =
      Errors.createDetail(ErrorCode.UNAVAILABLE, "no node of the cluster is reachable");
  private static final ErrorDetail OVERLOADED_ERROR =
      Errors.createDetail(
          ErrorCode.OVERLOADED,
          "the client's unanswered requests and the results that wait for its callback executor"
              + " exceed maxInFlightBytes; retry later");

  private final EventLoop loop;
  private final TopologyTracker tracker;
  private final CallbackQueue callbacks;
  private final CallRouter router;
  private final long maxInFlightBytes;
  private final boolean usesWriteGateways;
  private final AtomicLong inFlightBytes = new AtomicLong();
  private final Queue<PendingCall> readyCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean dispatchScheduled = new AtomicBoolean();
  private final RetryQueue readRetries;

  /** Separate, so that a backlog of refused reads delays no write. */
  private final RetryQueue writeRetries;

  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private long nextStallCheckMs = Long.MIN_VALUE;
  private boolean stallCheckScheduled;
  private boolean topologySuspect;
  private volatile boolean closed;

  CallDispatcher(
      EventLoop loop,
      ChannelPool channels,
      TopologyTracker tracker,
      CallbackQueue callbacks,
      ClientBuilder options) {
    this.loop = loop;
    this.tracker = tracker;
    this.callbacks = callbacks;
    maxInFlightBytes = options.maxInFlightBytes;
    usesWriteGateways = options.usesWriteGateways;
    readRetries = createRetryQueue();
    writeRetries = createRetryQueue();
    router =
        new CallRouter(
            options.rack,
            node ->
                new NodeConnection(
                    node,
                    loop,
                    channels.getChannel(node.getGrpcAddress()),
                    this,
                    tracker,
                    hedgePolicy));
  }

  /**
   * Returns null if the caller must now enqueue {@code call}, or a refusal that it must report
   * instead of the call's handler.
   */
  @Nullable ErrorDetail admitCall(PendingCall call) {
    if (call.request.length > Limits.MAX_REQUEST_BYTES) {
      // The node would close the stream, and so fail the other calls on it.
      return Errors.createDetail(
          ErrorCode.LIMIT_EXCEEDED,
          "the request has %d bytes and the limit is %d; split it"
              .formatted(call.request.length, Limits.MAX_REQUEST_BYTES));
    }
    long usedBytes = inFlightBytes.addAndGet(call.getMemoryBytes()) + callbacks.getQueuedBytes();
    if (closed || usedBytes > maxInFlightBytes) {
      inFlightBytes.addAndGet(-call.getMemoryBytes());
      call.recordFailure(closed ? CLOSED_ERROR : OVERLOADED_ERROR, call.deadlineMs);
      return call.getFinalError();
    }
    return null;
  }

  void enqueueCall(PendingCall call) {
    readyCalls.add(call);
    if (closed) {
      failReadyCalls();
    } else {
      scheduleDispatch();
    }
  }

  /** Enqueues admitted {@code reads}, which become one request if an index node covers them. */
  void enqueueReads(List<PendingCall> reads) {
    if (ReadGroup.canCombine(reads)) {
      PendingCall group = ReadGroup.createCall(this, reads);
      inFlightBytes.addAndGet(group.getMemoryBytes());
      enqueueCall(group);
    } else {
      reads.forEach(this::enqueueCall);
    }
  }

  void completeCall(PendingCall call, byte[] response, int offset, int length) {
    inFlightBytes.addAndGet(-call.getMemoryBytes());
    getRetryQueue(call).recordSuccess(call);
    if (!call.tryComplete()) {
      return;
    }
    try {
      call.handler.onResponse(response, offset, length);
    } catch (RuntimeException failure) {
      LOGGER.error("ResponseHandler.onResponse threw an exception", failure);
    }
  }

  /** Ends an attempt. A retry is always dispatched by a later task of the loop. */
  void handleFailure(PendingCall call, ErrorDetail error) {
    if (call.isRead() && error.getCode() == ErrorCode.OVERLOADED) {
      hedgePolicy.recordOverload();
    }
    if (!call.needsResult()) {
      failCall(call, error);
      return;
    }
    // The retry of a refused call often times out in the node's queue.
    topologySuspect |=
        !call.wasOverloaded()
            && (error.getCode() == ErrorCode.UNAVAILABLE
                || error.getCode() == ErrorCode.NO_QUORUM
                || error.getCode() == ErrorCode.OUTCOME_UNKNOWN);
    long backoffMs = call.recordFailure(error, MonotonicClock.getTimeMs());
    if (backoffMs < 0 || closed) {
      failCall(call, call.getFinalError());
    } else {
      getRetryQueue(call).addCall(call, backoffMs);
    }
  }

  /**
   * Returns whether leadership has moved, since the call's attempt, to a node that it did not try.
   */
  boolean hasNewLeader(PendingCall call) {
    Topology topology = tracker.getTopology();
    int leader =
        topology.getLeader(ShardRouting.getShard(call.vertexHash, topology.getShardCount()));
    return leader != 0 && leader != call.attemptLeader && leader != call.attemptNode;
  }

  /**
   * Repeats {@code call} on another replica, unless all are stalled. Returns false if the budget is
   * exhausted.
   */
  boolean hedgeRead(PendingCall call) {
    Topology topology = tracker.getTopology();
    int shard = ShardRouting.getShard(call.vertexHash, topology.getShardCount());
    long nowMs = MonotonicClock.getTimeMs();
    NodeConnection replica =
        call.usesIndex ? router.index.selectOtherConnection(call, nowMs) : null;
    if (replica == null) {
      replica = router.selectReplica(call, topology, shard, call.attemptNode, nowMs);
      if (replica == null || replica.isWarmingUp) {
        return true;
      }
    }
    if (replica.readLatency.isStalled() || nowMs >= call.deadlineMs) {
      return true;
    }
    if (inFlightBytes.get() > maxInFlightBytes / 2 || !hedgePolicy.tryAcquireHedges(1)) {
      return false;
    }
    sendCopy(call.createHedge(nowMs), replica, topology.getLeader(shard));
    return true;
  }

  /**
   * Repeats {@code call}, which an index node leaves unanswered, on a replica, once. That needs no
   * budget, because each node bounds such reads, and the call would otherwise time out.
   */
  void hedgeOnShards(PendingCall call, long nowMs) {
    if (call.isHedgedOnShards
        || !call.needsResult()
        || nowMs >= call.deadlineMs
        || inFlightBytes.get() > maxInFlightBytes / 2) {
      return;
    }
    Topology topology = tracker.getTopology();
    int shard = ShardRouting.getShard(call.vertexHash, topology.getShardCount());
    NodeConnection replica = router.selectReplica(call, topology, shard, call.attemptNode, nowMs);
    if (replica != null && !replica.readLatency.isStalled()) {
      call.isHedgedOnShards = true;
      sendCopy(call.createHedge(nowMs), replica, topology.getLeader(shard));
    }
  }

  boolean isBusy() {
    return inFlightBytes.get() >= MIN_BUSY_IN_FLIGHT_BYTES;
  }

  void close() {
    closed = true;
    router.getConnections().forEach(connection -> connection.failConnection(CLOSED_ERROR));
    readyCalls.addAll(readRetries.removeAllCalls());
    readyCalls.addAll(writeRetries.removeAllCalls());
    failReadyCalls();
  }

  private RetryQueue createRetryQueue() {
    return new RetryQueue(
        loop,
        maxInFlightBytes / 4,
        MonotonicClock::getTimeMs,
        this::enqueueCall,
        call -> failCall(call, call.getFinalError()));
  }

  private RetryQueue getRetryQueue(PendingCall call) {
    return call.isRead() ? readRetries : writeRetries;
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled.get() && dispatchScheduled.compareAndSet(false, true)) {
      try {
        loop.execute(this::dispatchCalls);
      } catch (RejectedExecutionException loopTerminated) {
        closed = true;
        failReadyCalls();
      }
    }
  }

  private void dispatchCalls() {
    dispatchScheduled.set(false);
    if (closed) {
      return;
    }
    Topology topology = tracker.getTopology();
    router.updateConnections(topology);
    long nowMs = MonotonicClock.getTimeMs();
    long nowNs = System.nanoTime();
    PendingCall call;
    for (int i = 0; i < MAX_CALLS_PER_DISPATCH && (call = readyCalls.poll()) != null; i++) {
      call.attemptTimeNs = nowNs;
      startAttempt(call, topology, nowMs);
    }
    router.getConnections().forEach(NodeConnection::flush);
    scheduleStallCheck();
    if (!readyCalls.isEmpty()) {
      scheduleDispatch();
    }
  }

  private void startAttempt(PendingCall call, Topology topology, long nowMs) {
    int shard = ShardRouting.getShard(call.vertexHash, topology.getShardCount());
    NodeConnection indexNode = router.index.selectConnection(call, nowMs);
    call.usesIndex = indexNode != null;
    call.sharesPacket = call.usesIndex && call.attemptNode == 0;
    if (indexNode != null) {
      startIndexAttempt(call, indexNode, topology.getLeader(shard), nowMs);
    } else if (call.isGroup()) {
      splitGroup(call, topology, nowMs);
    } else {
      startShardAttempt(call, topology, shard, nowMs);
    }
  }

  private void startIndexAttempt(PendingCall call, NodeConnection node, int leader, long nowMs) {
    NodeConnection probed = router.index.selectProbedConnection(node, nowMs);
    if (probed != null
        && (probed.indexReadiness.getRemainingWarmUp(nowMs) > 0
            || hedgePolicy.tryAcquireHedges(1))) {
      sendCopy(call.createProbe(), probed, leader);
    }
    call.attemptTimeMs = nowMs;
    call.attemptLeader = leader;
    call.attemptNode = node.nodeId;
    for (PendingCall read : call.reads) {
      read.attemptNode = node.nodeId;
      read.usesIndex = true;
    }
    node.enqueueCall(call);
  }

  /** Sends each read of {@code group} to its own shard, unless a hedge has answered them. */
  private void splitGroup(PendingCall group, Topology topology, long nowMs) {
    inFlightBytes.addAndGet(-group.getMemoryBytes());
    if (group.tryComplete()) {
      for (PendingCall read : group.reads) {
        read.attemptTimeNs = group.attemptTimeNs;
        startAttempt(read, topology, nowMs);
      }
    }
  }

  private void startShardAttempt(PendingCall call, Topology topology, int shard, long nowMs) {
    NodeConnection connection = router.selectConnection(call, topology, shard, nowMs);
    if (connection == null) {
      ErrorDetail cause = tracker.getSearchError();
      handleFailure(
          call,
          cause == null
              ? NO_NODE_ERROR
              : Errors.createDetail(
                  ErrorCode.UNAVAILABLE, NO_NODE_ERROR.getMessage() + ": " + cause.getMessage()));
      return;
    }
    call.updateFirstAttemptTime(tracker::getClusterTimeMs);
    call.attemptTimeMs = nowMs;
    call.attemptLeader = topology.getLeader(shard);
    boolean isBusy = isBusy();
    NodeConnection probed =
        call.isRead()
            ? router.selectProbedReplica(connection, topology, shard, isBusy, nowMs)
            : null;
    if (probed != null && (probed.hasLostLeaderships || hedgePolicy.tryAcquireHedges(1))) {
      sendCopy(call.createProbe(), probed, call.attemptLeader);
    }
    NodeConnection forwarder =
        !call.isRead() && call.attemptNode == 0
            ? selectForwarder(call, topology, shard, nowMs)
            : null;
    if (forwarder != null) {
      connection = forwarder;
      // If this attempt stalls, the actual leader counts as new and gets the next one.
      call.attemptLeader = 0;
    }
    call.attemptNode = connection.nodeId;
    connection.enqueueCall(call);
  }

  /**
   * Returns the node that gets the first attempt of {@code write} instead of its leader, or null.
   */
  private @Nullable NodeConnection selectForwarder(
      PendingCall write, Topology topology, int shard, long nowMs) {
    NodeConnection nextLeader =
        isBusy() ? router.selectWarmUpConnection(topology, shard, nowMs) : null;
    if (nextLeader != null || !usesWriteGateways) {
      return nextLeader;
    }
    NodeConnection gateway = router.gateways.selectConnection(write, nowMs);
    write.sharesPacket = gateway != null;
    return gateway;
  }

  private void sendCopy(PendingCall copy, NodeConnection connection, int leader) {
    inFlightBytes.addAndGet(copy.getMemoryBytes());
    copy.attemptTimeNs = System.nanoTime();
    copy.attemptLeader = leader;
    copy.attemptNode = connection.nodeId;
    connection.enqueueCall(copy);
  }

  private void scheduleStallCheck() {
    if (!stallCheckScheduled && !closed && inFlightBytes.get() > 0) {
      stallCheckScheduled = true;
      // All clients of a thread check at the same times, and so share one wake-up.
      long intervalNs = TimeUnit.MILLISECONDS.toNanos(HEDGE_CHECK_INTERVAL_MS);
      long delayNs = intervalNs - Math.floorMod(System.nanoTime(), intervalNs);
      loop.schedule(this::checkSlowCalls, delayNs, TimeUnit.NANOSECONDS);
    }
  }

  private void checkSlowCalls() {
    stallCheckScheduled = false;
    long nowNs = System.nanoTime();
    router
        .getConnections()
        .forEach(connection -> connection.hedgeSlowReads(hedgePolicy.getDelayNs(), nowNs));
    router.getConnections().forEach(NodeConnection::flush);
    if (MonotonicClock.getTimeMs() >= nextStallCheckMs) {
      checkStalledCalls();
    }
    scheduleStallCheck();
  }

  private void checkStalledCalls() {
    if (topologySuspect) {
      topologySuspect = false;
      tracker.refreshTopology();
    }
    long nowMs = MonotonicClock.getTimeMs();
    router.getConnections().forEach(connection -> connection.checkStalledCalls(nowMs));
    int unansweredCount =
        router.getConnections().stream().mapToInt(NodeConnection::getUnansweredCount).sum();
    nextStallCheckMs =
        nowMs + Math.max(STALL_CHECK_INTERVAL_MS, unansweredCount / MAX_CHECKED_CALLS_PER_MS);
  }

  /** Thread-safe. */
  private void failReadyCalls() {
    for (PendingCall call = readyCalls.poll(); call != null; call = readyCalls.poll()) {
      call.recordFailure(CLOSED_ERROR, call.deadlineMs);
      failCall(call, call.getFinalError());
    }
  }

  void failCall(PendingCall call, ErrorDetail error) {
    inFlightBytes.addAndGet(-call.getMemoryBytes());
    if (!call.needsResult() || !call.tryComplete()) {
      return;
    }
    try {
      call.handler.onError(error);
    } catch (RuntimeException failure) {
      LOGGER.error("ResponseHandler.onError threw an exception", failure);
    }
  }
}
