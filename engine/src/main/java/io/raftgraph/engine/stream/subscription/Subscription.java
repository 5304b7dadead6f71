package io.raftgraph.engine.stream.subscription;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.StartTimeWait;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.fetch.FetchOptions;
import io.raftgraph.engine.stream.fetch.FetchReply;
import io.raftgraph.engine.stream.fetch.FetchReply.Progress;
import io.raftgraph.engine.stream.fetch.FetchRequest;
import io.raftgraph.engine.stream.group.StartResolver;
import io.raftgraph.engine.stream.group.TokenFilters;
import io.raftgraph.engine.stream.snapshot.SnapshotPin;
import io.raftgraph.engine.stream.snapshot.SnapshotPins;
import io.raftgraph.engine.stream.snapshot.SnapshotReads;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One open stream. It has at most one call or timer pending, and fetches a batch only when its
 * transport can take one. Confined to the loop that created it.
 */
public final class Subscription {
  /** With the replica's timer granularity, below the time after which a silent call is retried. */
  static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(750);

  /** For this long after it was caught up, a subscription counts as live traffic. */
  private static final long LIVE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(1000);

  private static final long REDIRECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The least that a fetch counts against the catch-up rate, for its messages and tokens. */
  private static final int MIN_FETCH_BYTES = 8 << 10;

  /** What a start counts against that rate: its calls and a small first batch. */
  private static final int START_BYTES = 2 * MIN_FETCH_BYTES;

  /** What each change counts against that rate, also if the filter drops it. */
  private static final int SCANNED_CHANGE_BYTES = 32;

  private static final Slice NO_ITEMS = new Slice();

  private final StreamService service;
  private final EngineLoop loop;
  private final SubscribeRequest request;
  private final StreamSubscriber subscriber;
  private final StartResolver resolver;
  private final LingerTimer lingerTimer;

  /** Linking a lambda at the first failover would discard the compiled delivery path. */
  private final Runnable pacedFetchTask = this::fetchPacedBatch;

  /** The last task that entered the catch-up queue. */
  private Runnable queuedTask = pacedFetchTask;

  /** Null unless a replica has verified {@code position}, and that is outside a snapshot. */
  private @Nullable TailReader tailReader;

  /** The last fetch that took no slot of the {@link LargeFetchQueue}. */
  private @Nullable ShardCall fetchCall;

  private @Nullable FetchOptions options;
  private @Nullable ResumeToken position;

  /** The start token while it names a {@link SnapshotPin} and the stream has not caught up. */
  private @Nullable ResumeToken pinnedStart;

  /**
   * The pin of a start at EARLIEST, or 0. That of a group is left to expire, for the next owner.
   */
  private long logPinId;

  /** The {@link ResumeToken#run} of the start, which every token of this stream repeats. */
  private long run;

  /** Whether the stream began before the feature level at which tokens name their filter. */
  private boolean isFilterUnbound;

  private long nextIndex;
  private long heartbeatDeadlineNs;
  private long liveDeadlineNs;
  private long nextRedirectNs;
  private long lastLargeFetchNs;

  /** The {@code isolated} field of the last redirect. */
  private boolean wasIsolated;

  /** The end of the log when this subscription last entered the catch-up queue, or 0. */
  private long queuedEndIndex;

  /**
   * The entries that may be read without pacing: as many as were appended during the waits in the
   * queue. A live subscription would have cost those too, so the rate limits only the backlog.
   */
  private long unpacedEntryCount;

  private boolean isFetchPaced;
  private boolean hasSentStart;
  private boolean isAwaitingTransport;
  private boolean isClosed;

  Subscription(
      StreamService service,
      LingerTimer lingerTimer,
      SubscribeRequest request,
      StreamSubscriber subscriber) {
    this.service = service;
    this.loop = service.getLoop();
    this.lingerTimer = lingerTimer;
    this.request = request;
    this.subscriber = subscriber;
    this.lastLargeFetchNs = loop.getNowNs();
    this.resolver =
        new StartResolver(
            loop,
            request.getShard(),
            new StartTimeWait(loop, service.getClock()),
            this::close,
            pinId -> logPinId = request.getGroup().isEmpty() ? pinId : 0);
  }

  /** Reports that {@link StreamSubscriber#isReady} may have become true. */
  public void resume() {
    if (isAwaitingTransport) {
      loop.refreshClock();
      fetchBatch();
    }
  }

  /** Ends the stream without a further call of the subscriber. Idempotent. */
  public void cancel() {
    if (!isClosed) {
      isClosed = true;
      service.onSubscriptionClosed(this);
      resolver.timeWait().cancel();
      service.getCatchUpQueue().cancelTask(queuedTask);
      service.getLargeFetchQueue().removeSubscription(this);
      if (fetchCall != null) {
        loop.getCalls().cancel(fetchCall);
      }
      releaseUnsentSnapshot();
    }
  }

  /** Checks the request, which throws {@link RaftGraphException}, and starts the stream. */
  void start() {
    checkRequest();
    ChangeFilter filter = ChangeFilter.fromRequest(request);
    queuedTask = () -> resolveStart(filter);
    service.getCatchUpQueue().submitUrgentTask(loop, START_BYTES, queuedTask);
  }

  /** Fetches a batch as soon as the call's linger interval allows. */
  void wake() {
    lingerTimer.addSubscription(this);
  }

  int getShard() {
    return request.getShard();
  }

  /**
   * Returns whether a heartbeat with the fields of {@code redirect} was sent. The stream continues.
   */
  boolean trySendPreferredNodes(StreamBatch redirect) {
    boolean isDue = loop.getNowNs() >= nextRedirectNs || (redirect.getIsolated() && !wasIsolated);
    if (!hasSentStart || !isDue || !subscriber.isReady()) {
      return false;
    }
    nextRedirectNs = loop.getNowNs() + REDIRECT_INTERVAL_NS;
    wasIsolated = redirect.getIsolated();
    byte[] fields = redirect.toByteArray();
    // The next regular heartbeat stays due, because its fetch ends a stream that no replica serves.
    subscriber.onBatch(
        encodeBatch(StreamBatch.Type.HEARTBEAT, Slice.of(fields), requireNonNull(position)));
    return true;
  }

  /** A slow consumer fetches rarely, and one that catches up fetches no rows at all. */
  void reportPinRead() {
    if (pinnedStart != null) {
      SnapshotReads.reportRead(loop, pinnedStart);
    }
  }

  boolean isHeartbeatDue() {
    return loop.getNowNs() >= heartbeatDeadlineNs;
  }

  /** Reads the next batch from the local replica's tail, or else asks a replica for it. */
  void fetchBatch() {
    isAwaitingTransport = !isClosed && !subscriber.isReady();
    if (isClosed || isAwaitingTransport) {
      return;
    }
    FetchRequest fetch = createFetch();
    FetchReply reply =
        tailReader == null ? null : tailReader.readChanges(fetch, service.clearItemBuffer());
    if (reply == null) {
      fetchCall =
          fetch
              .refuseLargeReply()
              .sendAndAwaitTurn(
                  loop, this::sendHeartbeatIfDue, this::handleReply, this::handleFailure);
    } else {
      deliverReply(reply);
    }
  }

  boolean isInSnapshot() {
    return position != null && position.isInSnapshot();
  }

  /** Returns when {@link #fetchLargeBatch} last ran, or else when this subscription was created. */
  long getLastLargeFetchNs() {
    return lastLargeFetchNs;
  }

  /** Repeats a fetch whose reply was too large, with a slot of the {@link LargeFetchQueue}. */
  void fetchLargeBatch() {
    LargeFetchQueue queue = service.getLargeFetchQueue();
    int firstNode = queue.getFastNode(getShard());
    long startNs = loop.getNowNs();
    lastLargeFetchNs = startNs;
    createFetch()
        .sendToNodeFirst(
            loop,
            firstNode,
            (reply, lastNode) -> {
              queue.recordFetch(getShard(), firstNode, lastNode, loop.getNowNs() - startNs);
              queue.releaseSlot();
              handleReply(reply);
            },
            error -> {
              queue.releaseSlotAfterFailure(getShard(), error);
              handleFailure(error);
            });
  }

  /** Shows the consumer that the stream is alive while its fetch waits in a queue. */
  void sendHeartbeatIfDue() {
    if (!hasSentStart) {
      sendStart(requireNonNull(position));
    } else if (isHeartbeatDue() && subscriber.isReady()) {
      sendBatch(StreamBatch.Type.HEARTBEAT, NO_ITEMS, requireNonNull(position));
    }
  }

  private void fetchPacedBatch() {
    if (tailReader != null && queuedEndIndex > 0) {
      unpacedEntryCount += Math.max(0, tailReader.getEndIndex() - queuedEndIndex);
    }
    isFetchPaced = true;
    fetchBatch();
  }

  private void resolveStart(ChangeFilter filter) {
    resolver.resolveStart(
        request,
        start -> {
          if (!request.hasFollow() || request.getFollow()) {
            startAt(start, filter, Long.MAX_VALUE);
          } else if (request.getFrom() == SubscribeRequest.From.SNAPSHOT
              || request.getFrom() == SubscribeRequest.From.LATEST) {
            startAt(start, filter, start.sequence());
          } else {
            resolver.findLatest(end -> startAt(start, filter, end.sequence()));
          }
        });
  }

  void close(@Nullable ErrorDetail error) {
    if (!isClosed) {
      cancel();
      service.countError(error);
      subscriber.onClose(error);
    }
  }

  private void checkRequest() {
    loop.getTopology().checkShard(request.getShard());
    boolean hasGroup = !request.getGroup().isEmpty();
    int startFieldCount = StreamErrors.countStartFields(request);
    if (startFieldCount > 1 || (startFieldCount == 0 && !hasGroup)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "exactly one of from (earliest, latest or snapshot), from_time_ms and token is required");
    }
    if (request.getAfterSequence() < 0
        || (request.getAfterSequence() > 0 && request.getToken().isEmpty())) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "after_sequence requires token, and must be the sequence of a change");
    }
    if (hasGroup ? request.getEpoch() <= 0 : request.getEpoch() != 0) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "group and epoch must be set together; JoinGroup returns the epoch");
    }
    if (hasGroup) {
      StreamErrors.checkName("group", request.getGroup());
    }
  }

  private void startAt(ResumeToken resolvedStart, ChangeFilter filter, long endSequence) {
    int featureLevel = loop.getTopology().getFeatureLevel();
    isFilterUnbound = featureLevel < TokenFilters.MIN_FEATURE_LEVEL;
    ResumeToken start = TokenFilters.bindFilter(resolvedStart, request, featureLevel);
    options =
        new FetchOptions(
            filter,
            endSequence,
            service.getBatchBytes(),
            request.getGroup(),
            request.getEpoch(),
            request.getRowTokens());

    run = start.run();
    pinnedStart = SnapshotPin.getId(start) == 0 ? null : start;
    fetchFrom(start);
    if (isClosed) {
      releaseUnsentSnapshot();
    }
  }

  /** No reader can resume or release a new snapshot whose first token was never sent. */
  private void releaseUnsentSnapshot() {
    if (!hasSentStart && request.getFrom() == SubscribeRequest.From.SNAPSHOT) {
      endPinnedPhase(true);
    }
  }

  /** Stops naming the pin in tokens. */
  private void endPinnedPhase(boolean releasesPin) {
    if (pinnedStart != null && releasesPin) {
      // After a failure, the pin lasts for its maximum time.
      SnapshotPins.requestRelease(loop, pinnedStart, () -> {}, _ -> {});
    }
    pinnedStart = null;
  }

  private void fetchFrom(ResumeToken start) {
    position = start;
    nextIndex = start.index();
    fetchBatch();
  }

  private FetchRequest createFetch() {
    ResumeToken start = requireNonNull(position);
    FetchOptions fetchOptions = requireNonNull(options);
    return hasSentStart
        ? new FetchRequest(
            start, nextIndex, Math.max(0, heartbeatDeadlineNs - loop.getNowNs()), fetchOptions)
        : new FetchRequest(start, nextIndex, 0, fetchOptions.limitBytes(MIN_FETCH_BYTES));
  }

  private void handleFailure(ErrorDetail error) {
    if (!hasSentStart
        && request.getFrom() == SubscribeRequest.From.SNAPSHOT
        && Errors.isTransient(error.getCode())) {
      // With the token, the consumer's retry continues on this pin instead of creating another.
      sendStart(requireNonNull(position));
    }
    if (error.getCode() == ErrorCode.TOKEN_EXPIRED
        && !hasSentStart
        && request.getFrom() == SubscribeRequest.From.EARLIEST) {
      fetchFrom(ResumeToken.decode(error.getEarliestToken()));
    } else if (run != 0 && !error.getEarliestToken().isEmpty()) {
      ResumeToken earliest = ResumeToken.decode(error.getEarliestToken()).withRun(run);
      close(error.toBuilder().setEarliestToken(earliest.encode()).build());
    } else {
      close(error);
    }
  }

  private void handleReply(FetchReply reply) {
    if (reply.progress() == Progress.TOO_LARGE) {
      if (!isClosed) {
        service.getLargeFetchQueue().addSubscription(this);
      }
      return;
    }
    boolean isVerified = reply.progress() != Progress.AHEAD;
    tailReader =
        isVerified && !reply.position().isInSnapshot()
            ? service.getTailReader(request.getShard())
            : null;
    if (isVerified) {
      deliverReply(reply);
      return;
    }
    // A position may be ahead of a follower, but never of the leader.
    resolver.findLatest(
        latest -> {
          if (reply.position().index() > latest.index()
              || reply.position().sequence() > latest.sequence()) {
            close(StreamErrors.createDivergedError(request.getShard()));
          } else {
            deliverReply(
                new FetchReply(reply.position(), reply.nextIndex(), Progress.CAUGHT_UP, NO_ITEMS));
          }
        });
  }

  private void deliverReply(FetchReply reply) {
    ResumeToken previous = requireNonNull(position);
    ResumeToken current = reply.position();
    position = current;
    if (!isFetchPaced && unpacedEntryCount > 0) {
      unpacedEntryCount -= reply.nextIndex() - nextIndex;
    }
    isFetchPaced = false;
    nextIndex = reply.nextIndex();
    boolean isFirstReply = !hasSentStart;
    if (isFirstReply) {
      sendStart(previous);
    }
    boolean hasItems = !reply.items().isEmpty();
    if (hasItems) {
      subscriber.markActive();
      sendBatch(
          previous.isInSnapshot() ? StreamBatch.Type.SNAPSHOT_ROWS : StreamBatch.Type.CHANGES,
          reply.items(),
          current);
    } else if (previous.isInSnapshot() && !current.isInSnapshot()) {
      sendBatch(StreamBatch.Type.SNAPSHOT_END, NO_ITEMS, current);
    } else if (loop.getNowNs() >= heartbeatDeadlineNs) {
      sendBatch(StreamBatch.Type.HEARTBEAT, NO_ITEMS, current);
    }
    continueAfter(reply, isFirstReply, current.sequence() - previous.sequence());
  }

  private void sendStart(ResumeToken start) {
    hasSentStart = true;
    boolean beginsSnapshot =
        request.getToken().isEmpty()
            && start.isInSnapshot()
            && SnapshotCursor.decode(start).isAtStart();
    sendBatch(
        beginsSnapshot ? StreamBatch.Type.SNAPSHOT_BEGIN : StreamBatch.Type.HEARTBEAT,
        NO_ITEMS,
        start);
  }

  private void continueAfter(FetchReply reply, boolean isFirstReply, long scannedChangeCount) {
    ResumeToken current = reply.position();
    boolean hasEnded =
        !current.isInSnapshot() && current.sequence() >= requireNonNull(options).endSequence();
    boolean isCaughtUp = reply.progress() == Progress.CAUGHT_UP;
    if (pinnedStart != null && !current.isInSnapshot() && (hasEnded || isCaughtUp)) {
      // A group's position releases the pin of a group.
      endPinnedPhase(!request.getExplicitRelease() && !isClosed && request.getGroup().isEmpty());
    }
    if (logPinId != 0 && (hasEnded || isCaughtUp)) {
      LogPins.releasePin(loop, request.getShard(), logPinId);
      logPinId = 0;
    }
    if (hasEnded) {
      sendBatch(StreamBatch.Type.END, NO_ITEMS, current);
      close(null);
    } else if (isCaughtUp) {
      liveDeadlineNs = loop.getNowNs() + LIVE_PERIOD_NS;
      unpacedEntryCount = 0;
      awaitChange(isFirstReply || scannedChangeCount > 0);
    } else if (loop.getNowNs() < liveDeadlineNs || unpacedEntryCount > 0) {
      loop.runNextCycle(this::fetchBatch);
    } else if (!isClosed) {
      queuedEndIndex = tailReader == null ? 0 : tailReader.getEndIndex();
      queuedTask = pacedFetchTask;
      long byteCount = reply.items().length() + scannedChangeCount * SCANNED_CHANGE_BYTES;
      service.getCatchUpQueue().submitTask(loop, Math.max(MIN_FETCH_BYTES, byteCount), queuedTask);
    }
  }

  private void awaitChange(boolean hasAdvanced) {
    // After a long interval a busy shard has a change anyway, so a notification would be wasted.
    boolean expectsChange = hasAdvanced && !lingerTimer.isIntervalShort();
    if (!expectsChange && tailReader != null && tailReader.awaitChange(createFetch(), this)) {
      return;
    }
    if (hasAdvanced) {
      wake();
    } else {
      fetchBatch();
    }
  }

  private void sendBatch(StreamBatch.Type type, Slice items, ResumeToken token) {
    if (!isClosed) {
      heartbeatDeadlineNs = loop.getNowNs() + HEARTBEAT_INTERVAL_NS;
      subscriber.onBatch(encodeBatch(type, items, token));
    }
  }

  private Slice encodeBatch(StreamBatch.Type type, Slice items, ResumeToken token) {
    if (isFilterUnbound && loop.getTopology().getFeatureLevel() >= TokenFilters.MIN_FEATURE_LEVEL) {
      isFilterUnbound = false;
      run =
          TokenFilters.bindFilter(token.withRun(run), request, TokenFilters.MIN_FEATURE_LEVEL)
              .run();
    }
    long pinId = pinnedStart == null ? 0 : SnapshotPin.getId(pinnedStart);
    return service.encodeBatch(type, items, token.withCatchUpPin(pinId).withRun(run));
  }
}
