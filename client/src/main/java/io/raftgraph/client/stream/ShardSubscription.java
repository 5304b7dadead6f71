package io.raftgraph.client.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one shard on one replica, and moves to the next replica after a failure. It returns the
 * credit of a batch only after the handler has finished that batch.
 */
final class ShardSubscription {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSubscription.class);

  private static final int WARNING_FAILURE_COUNT = 10;

  /** How far the node may send ahead of the handler. */
  private static final int WINDOW_BYTES = 512 << 10;

  private static final long MAX_CLAIM_AGE_NS = Duration.ofSeconds(1).toNanos();

  private final ConsumerContext context;
  private final int shard;
  private final long epoch;
  private final BatchDispatcher dispatcher;
  private final SnapshotRelease snapshotRelease;
  private final MoveLimiter moveLimiter = new MoveLimiter();
  private final CompletableFuture<@Nullable Void> started = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();

  /** The batches that arrived while the handler was running. */
  private final ArrayDeque<byte[]> queuedBatches = new ArrayDeque<>();

  private @Nullable StartPosition start;
  private @Nullable String handledToken;
  private @Nullable NodeCall call;
  private long subscriptionId;
  private int unreturnedCreditBytes;
  private int nodeId;
  private int failureCount;
  private long firstFailureNs;
  private long lastBatchNs;
  private long connectTimeNs;
  private boolean hasSkippedSnapshot;
  private boolean awaitsFirstBatch;
  private boolean hasTimedOut;
  private boolean isHandlerRunning;
  private boolean isFenced;

  /** Also read on the handler's thread. */
  private volatile boolean isStopped;

  /** The error that ended the call while the handler was running. */
  private @Nullable RaftGraphException deferredError;

  ShardSubscription(
      ConsumerContext context,
      OutputFlusher flusher,
      int shard,
      long epoch,
      @Nullable StartPosition start,
      @Nullable String token) {
    this.context = context;
    this.shard = shard;
    this.epoch = epoch;
    this.start = start;
    this.snapshotRelease = new SnapshotRelease(context, flusher);
    this.dispatcher =
        new BatchDispatcher(
            shard,
            context.options().isFiltered(),
            context.options().handler(),
            context.options().resetHandler(),
            token);
  }

  /** Completes when the first batch, which fixes the start position, has been handled. */
  CompletableFuture<@Nullable Void> getStarted() {
    return started;
  }

  /** Completes after the end of the stream or {@link #stop}, once the handler has returned. */
  CompletableFuture<@Nullable Void> getEnded() {
    return ended;
  }

  /** Returns a token that covers only events for which the handler has returned. */
  @Nullable String getHandledToken() {
    return handledToken;
  }

  void connect() {
    if (!isStopped) {
      connectTo(listReplicas().get(0));
    }
  }

  private List<Integer> listReplicas() {
    // A consumer that only reads history uses the history budgets of all nodes.
    int firstRank = context.options().isFollowing() ? 0 : shard;
    return context.calls().listReplicas(context.client().getTopology(), shard, firstRank, nodeId);
  }

  private void connectTo(int newNodeId) {
    nodeId = newNodeId;
    connectTimeNs = System.nanoTime();
    hasTimedOut = false;
    awaitsFirstBatch = true;
    SubscribeRequest.Builder request =
        context.options().template().toBuilder().setShard(shard).setEpoch(epoch);
    String token = dispatcher.getBatchToken();
    if (token != null) {
      request.setToken(token);
    } else if (start != null) {
      start.applyTo(request);
    }
    try {
      request.setExplicitRelease(mayHoldSnapshot(token));
      call = context.calls().getCall(context, nodeId);
      subscriptionId = call.openSubscription(this, request.build(), WINDOW_BYTES);
      unreturnedCreditBytes = 0;
    } catch (RuntimeException e) {
      context.onFailure().accept(e);
    }
  }

  /** Other streams omit {@code explicit_release}, which a node of release 0.3.0 refuses. */
  private boolean mayHoldSnapshot(@Nullable String token) {
    if (token == null) {
      return start == null || !start.isLatest();
    }
    ResumeToken position = ResumeToken.decode(token);
    return position.isInSnapshot() || position.catchUpPinId() != 0;
  }

  /** Stops because the shard has a newer owner in the consumer group. */
  void fence() {
    isFenced = true;
    stop();
  }

  boolean isFenced() {
    return isFenced;
  }

  void stop() {
    isStopped = true;
    leaveCall();
    if (!isHandlerRunning) {
      if (!context.options().isResumable()) {
        snapshotRelease.releaseSnapshot();
      }
      snapshotRelease.runAfterRelease(() -> ended.complete(null));
    }
  }

  /** Leaves a node that sends nothing, as when its process is paused. */
  void onCallTimeout() {
    hasTimedOut = true;
    onCallFailure(
        new RaftGraphException(
            ErrorCode.UNAVAILABLE, "a response of node " + nodeId + " is overdue"));
  }

  /** Receives an encoded {@link StreamBatch} that is a range of {@code response}. */
  void onBatch(byte[] response, int offset, int length) {
    if (awaitsFirstBatch) {
      // Not on the handler's thread, which runs nothing after a failure.
      awaitsFirstBatch = false;
      snapshotRelease.recordFirstBatch(response, offset, length);
    }
    if (isHandlerRunning) {
      // A copy, because the credit does not cover the other shards' batches in the response.
      queueBatch(Arrays.copyOfRange(response, offset, offset + length));
    } else if (canSkipBatch(response, offset, length)) {
      returnCredit(length);
      handleQueuedEvent();
    } else {
      dispatchBatches(response, offset, length);
    }
  }

  /** The merged batches stay in {@code queuedBatches} until the handler has returned. */
  private void dispatchBatches(byte[] response, int offset, int length) {
    BatchMerger.Merge merge = context.merger().openMerge(length, queuedBatches);
    isHandlerRunning = true;
    context.runHandler(
        () -> {
          merge.startTimer();
          hasSkippedSnapshot = isStaleSnapshotBegin(response, offset, length);
          if (hasSkippedSnapshot) {
            return;
          }
          dispatcher.dispatchBatches(
              response, offset, length, () -> isStopped ? null : merge.takeBatch());
        },
        () -> {
          int mergedCount = merge.finishMerge();
          isHandlerRunning = false;
          handledToken = dispatcher.getBatchToken();
          if (isStopped) {
            stop();
          } else if (hasSkippedSnapshot) {
            leaveCall();
            connect();
          } else {
            finishBatch(length + removeQueuedBatches(mergedCount));
          }
        });
  }

  /**
   * A member that may have lost this shard must not discard the state that its next owner has
   * built. A recent claim suffices too. Runs on the handler's thread.
   */
  private boolean isStaleSnapshotBegin(byte[] response, int offset, int length) {
    if (epoch == 0
        || dispatcher.getBatchToken() != null
        || BatchDispatcher.readTypeNumber(new WireReader(response, offset, length))
            != StreamBatch.Type.SNAPSHOT_BEGIN_VALUE) {
      return false;
    }
    long nowNs = System.nanoTime();
    return (nowNs - context.sessionDeadlineNs().get() >= 0
            && nowNs - connectTimeNs >= MAX_CLAIM_AGE_NS)
        || isStopped;
  }

  /** Returns the total size in bytes of the removed batches. */
  private int removeQueuedBatches(int batchCount) {
    int byteCount = 0;
    for (int index = 0; index < batchCount; index++) {
      byteCount += queuedBatches.remove().length;
    }
    return byteCount;
  }

  /** Otherwise the heartbeats of idle shards could take nearly all the time of a slow handler. */
  private boolean canSkipBatch(byte[] response, int offset, int length) {
    if (!context.heartbeats().canSkipHeartbeat(lastBatchNs)
        || failureCount > 0
        || dispatcher.getBatchToken() == null
        || dispatcher.holdsSnapshot()
        || !isHeartbeat(new WireReader(response, offset, length))) {
      return false;
    }
    try {
      return StreamBatch.parser().parseFrom(response, offset, length).getPreferredNodesCount() == 0;
    } catch (InvalidProtocolBufferException e) {
      // The dispatcher reports it.
      return false;
    }
  }

  /** A heartbeat replaces the preceding one, or a slow handler would fall behind on idle shards. */
  private void queueBatch(byte[] batch) {
    if (!queuedBatches.isEmpty()
        && isHeartbeat(new WireReader(batch))
        && isHeartbeat(new WireReader(queuedBatches.getLast()))) {
      returnCredit(queuedBatches.removeLast().length);
    }
    queuedBatches.add(batch);
    context.heartbeats().recordQueueLength(queuedBatches.size());
  }

  private static boolean isHeartbeat(WireReader batch) {
    return BatchDispatcher.readTypeNumber(batch) == StreamBatch.Type.HEARTBEAT_VALUE;
  }

  void onCallFailure(RaftGraphException error) {
    call = null;
    if (isHandlerRunning) {
      deferredError = error;
    } else if (!isStopped) {
      handleError(error);
    }
  }

  private void finishBatch(int byteCount) {
    if (dispatcher.getLastType() == StreamBatch.Type.ERROR) {
      handleError(new RaftGraphException(dispatcher.getLastError()));
      return;
    }
    failureCount = 0;
    lastBatchNs = System.nanoTime();
    started.complete(null);
    if (!dispatcher.holdsSnapshot()) {
      snapshotRelease.releaseSnapshot();
    }
    if (!dispatcher.getPreferredNodes().isEmpty() && tryMoveToPreferredNode()) {
      return;
    }
    returnCredit(byteCount);
    if (dispatcher.getLastType() == StreamBatch.Type.END) {
      stop();
    } else {
      handleQueuedEvent();
    }
  }

  private void handleQueuedEvent() {
    if (!queuedBatches.isEmpty()) {
      byte[] batch = queuedBatches.remove();
      onBatch(batch, 0, batch.length);
    } else if (deferredError != null) {
      handleError(deferredError);
    }
  }

  private boolean tryMoveToPreferredNode() {
    List<Integer> targets = listReplicas();
    targets.retainAll(dispatcher.getPreferredNodes());
    targets.removeIf(context.calls()::isAvoided);
    if (targets.isEmpty() || !moveLimiter.tryMove(System.nanoTime(), dispatcher.isNodeIsolated())) {
      return false;
    }
    leaveCall();
    connectTo(targets.get(0));
    return true;
  }

  private void returnCredit(int byteCount) {
    unreturnedCreditBytes += byteCount;
    if (call != null && unreturnedCreditBytes >= WINDOW_BYTES / 2) {
      call.addCredit(subscriptionId, unreturnedCreditBytes);
      unreturnedCreditBytes = 0;
    }
  }

  private void leaveCall() {
    if (call != null) {
      call.cancelSubscription(subscriptionId);
      call = null;
    }
    queuedBatches.clear();
    deferredError = null;
  }

  /** Must not be called while the handler is running. */
  private void handleError(RaftGraphException error) {
    leaveCall();
    if (Errors.isTransient(error.getCode())) {
      retryAfter(error);
    } else if (error.getCode() == ErrorCode.FENCED) {
      fence();
    } else if (error.getCode() == ErrorCode.TOKEN_EXPIRED
        && context.options().resetHandler() != null) {
      dispatcher.clearPosition();
      start = StartPosition.snapshot();
      handledToken = null;
      connect();
    } else {
      context.onFailure().accept(error);
    }
  }

  private void retryAfter(RaftGraphException error) {
    if (failureCount == 0) {
      firstFailureNs = System.nanoTime();
    }
    Duration timeout = context.options().retryTimeout();
    if (timeout != null && System.nanoTime() - firstFailureNs > timeout.toNanos()) {
      String message = "shard " + shard + " was unavailable for " + timeout.toMillis() + " ms: ";
      context
          .onFailure()
          .accept(
              new RaftGraphException(error.getCode(), message + error.getDetail().getMessage()));
      return;
    }
    if (hasTimedOut) {
      // The timeout was the backoff.
      connect();
    } else {
      context.retries().scheduleRetry(failureCount, this::connect);
    }
    failureCount++;
    if (failureCount % WARNING_FAILURE_COUNT == 0) {
      LOG.warn(
          "The stream of shard {} failed {} times in a row; retrying: {}",
          shard,
          failureCount,
          error.getMessage());
    }
    if (failureCount > 1) {
      context.client().refreshTopology();
    }
  }
}
