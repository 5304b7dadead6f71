package io.raftgraph.engine.query.barrier;

import io.raftgraph.engine.query.message.CallStamp;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.engine.shard.ReplicaView;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.protocol.ShardRouting;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds each {@link PendingRead} until all of its vertices have passed their {@link ShardBarrier},
 * or should be tried on another replica. Owned by one loop. See journal/barrier-reads.md.
 */
@SuppressWarnings("ReferenceEquality") // A view is valid only as the same instance.
public final class ReadBarrier {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A shard is included in every round for this long after a read. */
  private static final long ACTIVE_SHARD_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A replica that does not reach a target in this time lets another replica try. */
  private static final long TARGET_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Each start of a node adds coordinators. Forgetting one costs its reads a round trip. */
  private static final int MAX_COORDINATOR_COUNT = 4096;

  /**
   * The start of a request, in the order of its coordinating loop's messages.
   *
   * @param round the loop's first probe round after the start
   * @param callNumber the number of the loop's first call after the start
   */
  public record RequestStart(long round, long callNumber) {}

  private final EngineLoop loop;
  private final ReplicaViews views;
  private final BarrierProbes probes;
  private final LeaderClaims claims;

  private final ChangedVertices decoder = new ChangedVertices();
  private final @Nullable ShardBarrier[] barriersByShard;
  private final ArrayDeque<PendingRead> waitingReads = new ArrayDeque<>();
  private final Runnable checkTask = this::checkReads;
  private final Runnable timerTask = this::onTimer;

  /** Identifies this loop and this start of the node in the calls that it sends. */
  private final long coordinatorId;

  private final Long2ObjectHashMap<CallRounds> roundsByCoordinator = new Long2ObjectHashMap<>();
  private long nextCallNumber = 1;
  private long activeShardsRound;
  private boolean isCheckScheduled;
  private boolean isTimerScheduled;

  public ReadBarrier(EngineLoop loop, ReplicaViews views) {
    this.loop = loop;
    this.views = views;
    this.coordinatorId = loop.getRandom().nextLong();
    this.barriersByShard = new ShardBarrier[loop.getTopology().getShardCount()];
    this.probes = new BarrierProbes(loop, views::sampleReport, this::scheduleCheck);
    this.claims = new LeaderClaims(loop, views::sampleReport, probes);
  }

  public LeaderClaims getClaims() {
    return claims;
  }

  /** Returns a timeout that leaves most of {@code remainingNs} for other replicas. */
  public static long getTimeoutNs(long remainingNs) {
    return Math.clamp(remainingNs / 3, 1, MAX_TIMEOUT_NS);
  }

  /** Returns the start of a request that has arrived at this loop before this call. */
  public RequestStart getRequestStart() {
    return new RequestStart(probes.getNextRound(), nextCallNumber);
  }

  /** Returns the stamp of the next call of a request, for {@link #recordCall} on its receiver. */
  public CallStamp createCallStamp(RequestStart start) {
    return new CallStamp(coordinatorId, nextCallNumber++, start.callNumber);
  }

  /** Returns this loop's round for the request whose call has {@code stamp}. */
  public long recordCall(CallStamp stamp) {
    if (roundsByCoordinator.size() > MAX_COORDINATOR_COUNT) {
      roundsByCoordinator.clear();
    }
    return roundsByCoordinator
        .computeIfAbsent(stamp.coordinatorId(), _ -> new CallRounds())
        .recordCall(stamp.callNumber(), stamp.firstCallNumber(), probes.getNextRound());
  }

  /** Ends the wait of {@code read} within about {@code timeoutNs}, possibly at once. */
  public void addRead(PendingRead read, long timeoutNs) {
    read.arrivalNs = loop.getNowNs();
    read.deadlineNs = read.arrivalNs + timeoutNs;
    for (int item = 0; item < read.views.length; item++) {
      ShardBarrier barrier = findBarrier(read, item);
      if (barrier != null && (read.claimedTerms == null || barrier.findLeaderTerm() < 0)) {
        barrier.readTimeNs = read.arrivalNs;
        barrier.requestReports(read.round);
      }
    }
    probeActiveShards();
    if (tryDecide(read)) {
      read.onWaitEnded();
    } else {
      waitingReads.add(read);
      scheduleTimer();
    }
  }

  /**
   * Starts the barrier for the later hops of the requests that are known to have begun; see {@link
   * CallRounds}.
   */
  private void probeActiveShards() {
    if (activeShardsRound == probes.getNextRound()) {
      return;
    }
    activeShardsRound = probes.getNextRound();
    // With a round already under way, a follower answers a hedge in one round trip instead of two.
    boolean expectsHedges = loop.getNode().getPlatform().isBusy();
    for (int shard = 0; shard < barriersByShard.length; shard++) {
      ShardBarrier barrier = findBarrier(shard);
      if (barrier != null
          && (loop.getNowNs() - barrier.readTimeNs < ACTIVE_SHARD_NS
              || (expectsHedges && loop.getTopology().getLeader(shard) != loop.getNodeId()))) {
        barrier.requestReports(activeShardsRound);
      }
    }
  }

  private @Nullable ShardBarrier findBarrier(PendingRead read, int item) {
    return findBarrier(
        read.wholeShard == PendingRead.NO_SHARD
            ? ShardRouting.getShard(read.vertexHashes[item], barriersByShard.length)
            : read.wholeShard);
  }

  private @Nullable ShardBarrier findBarrier(int shard) {
    ReplicaView view = views.get(shard);
    ShardBarrier barrier = barriersByShard[shard];
    if (barrier == null || barrier.getView() != view) {
      barrier =
          view == null
              ? null
              : new ShardBarrier(loop, probes, decoder, shard, view, this::scheduleCheck);
      barriersByShard[shard] = barrier;
    }
    return barrier;
  }

  /** Decides further items of {@code read}, and returns whether its wait has ended. */
  private boolean tryDecide(PendingRead read) {
    try {
      for (; read.decidedCount < read.views.length; read.decidedCount++) {
        if (!tryDecideNextItem(read)) {
          return loop.getNowNs() >= read.deadlineNs;
        }
        read.target = null;
      }
    } catch (RuntimeException e) {
      loop.getNode().getFailures().recordFailure("a read barrier", e);
    }
    return true;
  }

  private boolean tryDecideNextItem(PendingRead read) {
    int item = read.decidedCount;

    ShardBarrier barrier = findBarrier(read, item);
    if (barrier == null) {
      read.views[item] = null;
      return true;
    }
    if (read.views[item] != barrier.getView()) {
      // A target holds only for the configuration whose voters have reported it.
      read.views[item] = barrier.getView();
      read.target = null;
    }
    if (read.claimedTerms != null) {
      read.claimedTerms[item] = Math.max(0, barrier.findLeaderTerm());
      if (read.claimedTerms[item] > 0) {
        return true;
      }
    }
    LogReport latestTarget = barrier.findTarget(read.round);
    if (latestTarget == null) {
      barrier.requestReports(read.round);
      return false;
    }
    do {
      if (barrier.hasReached(latestTarget, read)
          || (read.target != null && barrier.hasReached(read.target, read))) {
        return true;
      }
    } while (barrier.listenToLog());
    if (read.target == null) {
      read.target = new LogReport();
      read.target.copyFrom(latestTarget);
      read.targetTimeNs = loop.getNowNs();
    }
    if (barrier.isFarBehind(latestTarget)
        || loop.getNowNs() - read.targetTimeNs >= TARGET_TIMEOUT_NS) {
      read.views[item] = null;
      return true;
    }
    return false;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && (!waitingReads.isEmpty() || claims.hasWaiters())) {
      isCheckScheduled = true;
      loop.runAtCycleEnd(checkTask);
    }
  }

  private void checkReads() {
    isCheckScheduled = false;
    claims.checkWaiters();
    for (int count = waitingReads.size(); count > 0; count--) {
      PendingRead read = waitingReads.remove();
      if (tryDecide(read)) {
        read.onWaitEnded();
      } else {
        waitingReads.add(read);
      }
    }
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !waitingReads.isEmpty()) {
      isTimerScheduled = true;
      loop.scheduleAligned(CHECK_INTERVAL_NS, timerTask);
    }
  }

  private void onTimer() {
    isTimerScheduled = false;
    for (PendingRead read : waitingReads) {
      if (loop.getNowNs() - read.arrivalNs < CHECK_INTERVAL_NS) {
        break;
      }
      refreshReports(read);
    }
    scheduleCheck();
    scheduleTimer();
  }

  private void refreshReports(PendingRead read) {
    for (int item = read.decidedCount; item < read.views.length; item++) {
      ShardBarrier barrier = findBarrier(read, item);
      if (barrier != null) {
        barrier.refreshReports(read.round);
      }
    }
  }
}
