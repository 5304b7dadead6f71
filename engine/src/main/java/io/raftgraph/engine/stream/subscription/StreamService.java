package io.raftgraph.engine.stream.subscription;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionPolicies;
import io.raftgraph.engine.retention.RetentionService;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.stream.fetch.FetchService;
import io.raftgraph.engine.stream.fetch.HistoryReader;
import io.raftgraph.engine.stream.fetch.PositionFinder;
import io.raftgraph.engine.stream.fetch.SharedStreamState;
import io.raftgraph.engine.stream.group.GroupCoordinator;
import io.raftgraph.engine.stream.group.GroupEndpoints;
import io.raftgraph.engine.stream.group.GroupMonitor;
import io.raftgraph.engine.stream.position.GroupPositions;
import io.raftgraph.engine.stream.snapshot.SnapshotPins;
import io.raftgraph.engine.stream.snapshot.SnapshotViews;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the subscriptions of one loop's client connections, and holds what they share. */
public final class StreamService {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final SharedStreamState sharedState;
  private final LingerPolicy lingerPolicy;
  private final BackgroundQueue catchUpQueue;
  private final LargeFetchQueue largeFetchQueue;
  private final ResponseBuffer responseBuffer;
  private final Map<Integer, TailReader> tailReadersByShard = new TreeMap<>();
  private final Set<SubscriptionSet> openSets = new LinkedHashSet<>();
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final int batchBytes;
  private final int maxSubscriptionCount;
  private final Counter sentBatches;
  private final Counter sentBytes;
  private final Counter sentRedirects;
  private final WireWriter itemBuffer = new WireWriter();
  private final WireWriter batchBuffer = new WireWriter();
  private final Slice batchView = new Slice();

  private StreamService(
      EngineLoop loop,
      ClusterClock clock,
      SharedStreamState sharedState,
      BackgroundScheduler scheduler) {
    this.loop = loop;
    this.clock = clock;
    this.sharedState = sharedState;
    this.lingerPolicy = new LingerPolicy(loop);
    long maxCatchUpRate = loop.getSettings().get(StreamSettings.CATCH_UP_RATE);
    // The rate starts low, so that a reconnect storm takes little of the loop.
    this.catchUpQueue = scheduler.createQueue(Priority.CATCH_UP, maxCatchUpRate / 8);
    catchUpQueue.setRateGrowth(Duration.ofSeconds(2), maxCatchUpRate);
    this.largeFetchQueue = new LargeFetchQueue(loop.getNode().getConfig().loopCount());
    this.responseBuffer = new ResponseBuffer(loop);
    this.batchBytes =
        Math.clamp(loop.getSettings().get(StreamSettings.BATCH_SIZE), 1, MAX_BATCH_BYTES);
    this.maxSubscriptionCount = loop.getSettings().get(StreamSettings.MAX_SUBSCRIPTIONS);
    this.sentBatches = loop.getMeterRegistry().counter("raftgraph.stream.batches");
    this.sentBytes = loop.getMeterRegistry().counter("raftgraph.stream.bytes");
    this.sentRedirects = loop.getMeterRegistry().counter("raftgraph.stream.redirects");
    // Registered now, so that monitoring sees the first error as an increase.
    List.of(ErrorCode.TOKEN_EXPIRED, ErrorCode.FENCED, ErrorCode.UNAVAILABLE)
        .forEach(this::getErrorCounter);
  }

  /** Installs streams and consumer groups on {@code node}. Returns the services by loop index. */
  public static List<StreamService> install(
      Node node,
      NodeReplicas replicas,
      ClusterClock clock,
      BackgroundScheduler scheduler,
      Function<EngineLoop, RetentionService> getRetention) {
    SharedStreamState sharedState = SharedStreamState.create(node.getControlLoop());
    List<StreamService> services = new ArrayList<>();
    for (EngineLoop loop : node.getLoops()) {
      StreamService service = new StreamService(loop, clock, sharedState, scheduler);
      services.add(service);
      sharedState
          .redirectListeners()
          .add(redirects -> loop.execute(() -> service.sendPreferredNodes(redirects)));
      service.registerHandlers(replicas.get(loop), scheduler, getRetention.apply(loop));
    }
    return List.copyOf(services);
  }

  private void registerHandlers(
      Replicas replicas, BackgroundScheduler scheduler, RetentionService retention) {
    RetentionPolicies policies = retention.getPolicies();
    loop.scheduleRepeating(FetchService.TICK_INTERVAL_NS, this::runTick);
    SnapshotViews views = SnapshotViews.install(loop, replicas);
    loop.scheduleRepeating(
        views.getReads().getReportIntervalNs(),
        () -> List.copyOf(subscriptions).forEach(Subscription::reportPinRead));
    FetchService fetches =
        FetchService.install(
            loop, replicas, sharedState, new HistoryReader(loop, scheduler), views);
    PositionFinder.install(replicas, clock, fetches);
    SnapshotPins.install(loop, replicas, clock, views, retention.getCapacity()::isAnyDiskAtReserve);
    LogPins.install(loop, replicas, clock);
    GroupPositions.install(replicas, clock.getUptime());
    if (loop.equals(loop.getNode().getControlLoop())) {
      GroupCoordinator.install(loop, replicas);
      GroupMonitor.install(loop, replicas, clock, policies);
    }
    GroupEndpoints.install(loop, clock, policies);
  }

  ClusterClock getClock() {
    return clock;
  }

  /** Returns the encoded {@code ERROR} batch of {@code error}. */
  public static Slice encodeErrorBatch(ErrorDetail error) {
    return Slice.of(
        StreamBatch.newBuilder()
            .setType(StreamBatch.Type.ERROR)
            .setError(error)
            .build()
            .toByteArray());
  }

  /**
   * Starts a stream. Every error goes to {@code subscriber}, possibly before this method returns.
   * {@link EngineLoop#runCycle} must follow this call and those of the subscription.
   */
  public Subscription subscribe(SubscribeRequest request, StreamSubscriber subscriber) {
    Subscription subscription =
        new Subscription(this, new LingerTimer(this, loop), request, subscriber);
    startSubscription(subscription);
    return subscription;
  }

  /**
   * Returns an empty set whose {@code transport} receives encoded {@code SubscribeManyResponse}s.
   * {@link EngineLoop#runCycle} must follow the calls of the set.
   */
  public SubscriptionSet createSubscriptionSet(StreamSubscriber transport) {
    loop.refreshClock();
    loop.markActive();
    SubscriptionSet set =
        new SubscriptionSet(this, new LingerTimer(this, loop), responseBuffer, transport);
    openSets.add(set);
    return set;
  }

  void onSetClosed(SubscriptionSet set) {
    openSets.remove(set);
  }

  private void sendPreferredNodes(Map<Integer, StreamBatch> redirectsByShard) {
    for (Subscription subscription : List.copyOf(subscriptions)) {
      StreamBatch redirect = redirectsByShard.get(subscription.getShard());
      if (redirect != null && subscription.trySendPreferredNodes(redirect)) {
        sentRedirects.increment();
      }
    }
  }

  private void runTick() {
    tailReadersByShard.values().forEach(TailReader::wakeForHeartbeats);
    largeFetchQueue.sendDueHeartbeats();
    if (!subscriptions.isEmpty() || !openSets.isEmpty()) {
      loop.markActive();
      // After the heartbeats, which make a keepalive unnecessary.
      loop.runAtCycleEnd(() -> List.copyOf(openSets).forEach(SubscriptionSet::sendKeepaliveIfDue));
    }
  }

  void startSubscription(Subscription subscription) {
    loop.refreshClock();
    subscriptions.add(subscription);
    try {
      if (sharedState.subscriptionCount().incrementAndGet() > maxSubscriptionCount) {
        throw new RaftGraphException(
            ErrorCode.OVERLOADED,
            "this node has "
                + maxSubscriptionCount
                + " subscriptions, the limit of "
                + StreamSettings.MAX_SUBSCRIPTIONS.key()
                + "; use another node");
      }
      subscription.start();
    } catch (RaftGraphException e) {
      subscription.close(e.getDetail());
    }
  }

  public EngineLoop getLoop() {
    return loop;
  }

  int getBatchBytes() {
    return batchBytes;
  }

  BackgroundQueue getCatchUpQueue() {
    return catchUpQueue;
  }

  LargeFetchQueue getLargeFetchQueue() {
    return largeFetchQueue;
  }

  TailReader getTailReader(int shard) {
    return tailReadersByShard.computeIfAbsent(shard, _ -> new TailReader(loop, shard, sharedState));
  }

  long getLingerIntervalNs() {
    return lingerPolicy.getIntervalNs(subscriptions.size());
  }

  /** Returns the empty buffer for the items of a batch that is sent before the caller returns. */
  WireWriter clearItemBuffer() {
    return itemBuffer.clear();
  }

  void onSubscriptionClosed(Subscription subscription) {
    subscriptions.remove(subscription);
    sharedState.subscriptionCount().decrementAndGet();
  }

  void countError(@Nullable ErrorDetail error) {
    if (error != null) {
      getErrorCounter(error.getCode()).increment();
    }
  }

  private Counter getErrorCounter(ErrorCode code) {
    return loop.getMeterRegistry().counter("raftgraph.stream.errors", "code", code.name());
  }

  /** Returns an encoded {@code StreamBatch}, which is valid until the next call. */
  Slice encodeBatch(StreamBatch.Type type, Slice items, ResumeToken token) {
    items.writeTo(batchBuffer.clear());
    batchBuffer.writeVarintField(StreamBatch.TYPE_FIELD_NUMBER, type.getNumber());
    batchBuffer.writeDelimitedTag(StreamBatch.TOKEN_FIELD_NUMBER).writeString(token.encode());
    batchBuffer.writeVarintField(StreamBatch.LAST_SEQUENCE_FIELD_NUMBER, token.sequence());
    if (type != StreamBatch.Type.END && (token.isInSnapshot() || token.catchUpPinId() != 0)) {
      batchBuffer.writeVarintField(StreamBatch.HOLDS_SNAPSHOT_FIELD_NUMBER, 1);
    }
    sentBatches.increment();
    sentBytes.increment(batchBuffer.size());
    return batchView.wrap(batchBuffer);
  }
}
