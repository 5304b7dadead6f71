package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.clock.UptimeClock;
import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.coverage.Rounds;
import io.raftgraph.engine.index.message.FeedProbe;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * A {@link TraversalIndex} with the state that keeps it current. Each loop holds a reference while
 * it uses this index, and so does each background task; the last release frees the memory.
 * Thread-safe.
 */
public final class LiveIndex {
  /** A shard whose coverage is older counts as not caught up. An idle node probes every second. */
  public static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(3);

  private final Platform platform;
  private final TraversalIndex index;
  private final long fingerprint;
  private final long incarnation;
  private final FeedCounters counters;
  private final LongConsumer onProgress;
  private final Rounds rounds = new Rounds();
  private final List<ShardPart> parts = new ArrayList<>();
  private final List<PartFile> files = new ArrayList<>();
  private final List<PartSupplier> suppliers = new ArrayList<>();
  private final Prober prober;
  private final Map<Integer, ProbedNode> probedNodes = new ConcurrentHashMap<>();
  private final AtomicLong votersVersion = new AtomicLong();
  private final AtomicInteger referenceCount;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Owned by the control loop. */
  private final BitSet caughtUpShards = new BitSet();

  private volatile long settledRound;
  private volatile long roundTripNs;
  private volatile boolean isStopped;

  /**
   * Starts with one reference per loop. Called on the control loop.
   *
   * @param onProgress gets {@link #computeSettledRound}, on any loop, after coverage may have risen
   */
  public LiveIndex(
      Node node,
      UptimeClock uptime,
      TraversalIndex index,
      FeedCounters counters,
      LongConsumer onProgress) {
    this.platform = node.getPlatform();
    this.index = index;
    this.counters = counters;
    this.onProgress = onProgress;
    fingerprint = index.getLayout().getFingerprint();
    incarnation = node.getControlLoop().getRandom().nextLong();
    referenceCount = new AtomicInteger(node.getLoops().size());
    long historyId = node.getControlLoop().getTopology().getClusterMap().getHistoryId();
    List<PageFetcher> fetchers = node.getLoops().stream().map(PageFetcher::new).toList();
    for (int shard = 0; shard < index.getShardCount(); shard++) {
      EngineLoop loop = node.getShardLoop(shard);
      ShardPart part = new ShardPart(shard, index, votersVersion::incrementAndGet);
      parts.add(part);
      files.add(new PartFile(platform.getFileSystem(), index, shard, historyId, this::isFed));
      suppliers.add(
          new PartSupplier(
              loop, fetchers.get(loop.getIndex()), uptime, this, part, files.getLast()));
    }
    prober = new Prober(node.getLoops().getLast(), this, rounds);
  }

  public TraversalIndex getIndex() {
    return index;
  }

  public IndexLayout getLayout() {
    return index.getLayout();
  }

  public ShardPart getPart(int shard) {
    return parts.get(shard);
  }

  /** Requests, and returns, a round whose probes are sent after this call. */
  public long requestNextRound() {
    long round = rounds.getNextRound();
    rounds.raiseRequestedRound(round);
    prober.wake();
    return round;
  }

  /** Requests a probe to each voter whose last one was before {@code round}. */
  public void requestRound(long round) {
    if (rounds.raiseRequestedRound(round)) {
      prober.wake();
    }
  }

  /** Returns the median over the voters of the time in which they answer a probe. */
  public long getRoundTripNs() {
    return roundTripNs;
  }

  /** Must be called periodically. */
  public void updateRoundTrip() {
    long[] timesNs =
        probedNodes.values().stream().mapToLong(ProbedNode::getRoundTripNs).sorted().toArray();
    roundTripNs = timesNs.length == 0 ? 0 : timesNs[(timesNs.length - 1) / 2];
  }

  /** Returns a recent result of {@link #computeSettledRound}. */
  public long getSettledRound() {
    return settledRound;
  }

  /** Returns the last round that all shards cover at least partly, except the overdue ones. */
  public long computeSettledRound() {
    long round = Long.MAX_VALUE;
    for (int shard = 0; shard < parts.size(); shard++) {
      round = Math.min(round, parts.get(shard).getSettledRound());
    }
    return round;
  }

  /**
   * Excludes the shards that lack {@code round} from {@link #computeSettledRound} until they have
   * it.
   */
  public void markOverdue(long round) {
    parts.forEach(part -> part.markOverdue(round));
  }

  /**
   * An index is ready if it has caught up with most shards, and cannot catch up with the others. So
   * a shard without a majority sends only its own reads to the replicas. Called on the control
   * loop.
   *
   * @param timelyRound a shard has caught up once it covers this round, so that reads of a
   *     returning index wait for no backlog. It then counts until it is {@link #MAX_LAG_NS} behind.
   */
  public TraversalIndexStatus.Builder describe(long nowNs, long timelyRound) {
    int readyCount = 0;
    long maxLagNs = 0;
    boolean isCatchingUp = false;
    for (ShardPart part : parts) {
      PartCoverage state = part.getState();
      long round = state == null ? 0 : state.getCoveredRound();
      boolean hasCaughtUp =
          round > 0
              && nowNs - round <= MAX_LAG_NS
              && (round >= timelyRound || caughtUpShards.get(part.getShard()));
      caughtUpShards.set(part.getShard(), hasCaughtUp);
      if (hasCaughtUp) {
        readyCount++;
        maxLagNs = Math.max(maxLagNs, nowNs - round);
      } else {
        isCatchingUp |= !suppliers.get(part.getShard()).isSourceMissing();
      }
    }
    return TraversalIndexStatus.newBuilder()
        .setState(
            isCatchingUp || 2 * readyCount < parts.size()
                ? TraversalIndexStatus.State.BUILDING
                : TraversalIndexStatus.State.READY)
        .setReadyShardCount(readyCount)
        .setMemoryBytes(index.getMemoryBytes())
        .setLagMs(Math.ceilDiv(maxLagNs, TimeUnit.MILLISECONDS.toNanos(1)));
  }

  /** Ends all transfers. Must precede the release of the loops' references. */
  public void stop() {
    isStopped = true;
  }

  /** Returns false for good once the index is stopped, or has reached its memory limit. */
  public boolean isFed() {
    if (!isStopped && index.isFull()) {
      isStopped = true;
    }
    return !isStopped;
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      platform.freeInBackground(this::close);
    }
  }

  /** Frees the memory, unless that has happened. No reader may be open, and no task running. */
  public void close() {
    if (!isClosed.getAndSet(true)) {
      parts.forEach(ShardPart::close);
      index.close();
    }
  }

  public boolean isClosed() {
    return isClosed.get();
  }

  /** The calling loop must have found {@link #isFed} in its present task. */
  void retain() {
    referenceCount.incrementAndGet();
  }

  void notifyProgress() {
    long round = computeSettledRound();
    settledRound = round;
    onProgress.accept(round);
  }

  List<ShardPart> getParts() {
    return parts;
  }

  PartFile getFile(int shard) {
    return files.get(shard);
  }

  PartSupplier getSupplier(int shard) {
    return suppliers.get(shard);
  }

  ProbedNode getProbedNode(int nodeId) {
    return probedNodes.computeIfAbsent(nodeId, ProbedNode::new);
  }

  /** Returns a number that rises when the voters of a part change. */
  long getVotersVersion() {
    return votersVersion.get();
  }

  FeedProbe.Header createProbeHeader(long round) {
    return new FeedProbe.Header(incarnation, round, fingerprint);
  }

  FeedCounters getCounters() {
    return counters;
  }
}
