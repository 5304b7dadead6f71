package io.raftgraph.engine.write;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects a caller's {@code request_id} that is reused with mutations of other shards. The {@link
 * ClaimHandler} of the id's home shard commits its body hash. The write starts after that commit. A
 * write waits through a failover. If the home shard has no working majority, it asks only that
 * shard's remaining replicas ({@link DeferredClaims}).
 */
final class RequestIdClaims implements Topology.Listener {
  /** A write polls at least this often per timeout, so that it has time left after a skip. */
  private static final int MIN_POLL_COUNT = 8;

  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * After a pause of this node a timer may precede the replies, so they get this much more time.
   */
  private static final long CONFIRMATION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each write waits this long during an outage, which may have ended since the last probe. */
  private static final long OUTAGE_CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** That wait grows by this many round trips between nodes. A claim needs two. */
  private static final int OUTAGE_CLAIM_ROUND_TRIP_COUNT = 6;

  /** A leaderless home shard is skipped after this many probes, which outlast an election. */
  private static final int LEADERLESS_PROBE_COUNT = 4;

  /** A leader that commits nothing during this many probes lacks a majority of working disks. */
  private static final int STALLED_PROBE_COUNT = 20;

  /** Nearly all claims end within this time, and so need no timer of their own. */
  private static final long TIMER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EngineLoop loop;
  private final List<Claim> claimsWithoutTimer = new ArrayList<>();
  private final Counter uncheckedCounter;

  /** By home shard, from an unanswered claim until the next answer. */
  private final @Nullable Outage[] outages;

  RequestIdClaims(EngineLoop loop) {
    this.loop = loop;
    uncheckedCounter = loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids");
    outages = new Outage[loop.getTopology().getShardCount()];
    loop.getCalls().register(MessageType.CLAIM_PING, (caller, _) -> caller.reply());
    loop.getTopology().addListener(this);
  }

  /** Pings to a disconnected node fail, so only the next probe would show its return. */
  @Override
  public void onPeerConnected(int nodeId) {
    for (Outage outage : outages) {
      if (outage != null) {
        outage.unansweredSinceNs.remove(nodeId);
        pingNode(nodeId, outage);
      }
    }
  }

  /** An election needs a working majority. */
  @Override
  public void onLeaderChanged(int shard) {
    if (shard < outages.length) {
      endOutage(shard);
    }
  }

  /** Claims the id of {@code operation}, and then lets it call its deciding shards. */
  void claimRequestId(WriteOperation operation, RequestIdentity identity) {
    RequestKey key = identity.key();
    int homeShard = Math.floorMod(key.high() ^ key.low(), outages.length);
    if (operation.getParts().size() == 1
        && operation.getParts().getFirst().getShard() == homeShard) {
      operation.callHomeShard();
      return;
    }
    long timeoutNs = operation.getDeadlineNs() - loop.getNowNs();
    Claim claim =
        new Claim(
            operation,
            Math.min(PROBE_INTERVAL_NS, timeoutNs / MIN_POLL_COUNT),
            homeShard,
            identity);
    claim.pollHomeShard(operation);
  }

  /** Polls {@code claim} after its poll interval, unless it has ended long before. */
  private void scheduleLazyPoll(Claim claim) {
    if (claimsWithoutTimer.isEmpty()) {
      loop.schedule(TIMER_DELAY_NS, this::startTimers);
    }
    claimsWithoutTimer.add(claim);
  }

  private void startTimers() {
    for (Claim claim : claimsWithoutTimer) {
      if (claim.waitingOperation != null) {
        loop.schedule(
            claim.previousPollNs + claim.pollIntervalNs - loop.getNowNs(), claim::onTimer);
      }
    }
    claimsWithoutTimer.clear();
  }

  private long computeOutageClaimTimeoutNs() {
    PeerHealth health = loop.getNode().getPeerHealth();
    long roundTripNs =
        loop.getTopology().getClusterMap().getNodesList().stream()
            .filter(node -> health.getState(node.getId()) != PeerHealth.State.DOWN)
            .mapToLong(node -> health.getLatencyNs(node.getId()))
            .max()
            .orElse(0);
    return OUTAGE_CLAIM_TIMEOUT_NS + OUTAGE_CLAIM_ROUND_TRIP_COUNT * roundTripNs;
  }

  private boolean isLeaderless(int shard) {
    return !hasConnectedMajority(shard) || loop.getTopology().getLeader(shard) == Topology.NO_NODE;
  }

  private boolean hasConnectedMajority(int shard) {
    return hasMajority(shard, loop.getTopology()::isConnected);
  }

  private boolean hasMajority(int shard, Predicate<Integer> isCounted) {
    List<Integer> nodes = loop.getTopology().getPlacement(shard).getNodesList();
    return nodes.stream().filter(isCounted).count() > nodes.size() / 2;
  }

  /** Counts the nodes of {@code shard} that have answered all pings up to {@code pingTimeNs}. */
  private boolean hasResponsiveMajority(int shard, Outage outage, long pingTimeNs) {
    return hasMajority(shard, node -> outage.isResponsive(node, pingTimeNs));
  }

  /** Counts probes and not time, so that a pause of this node does not look like an outage. */
  private static final class Outage {
    /** By node: when its oldest unanswered ping was sent. */
    final Map<Integer, Long> unansweredSinceNs = new HashMap<>();

    /** The time of the latest probe that is at least {@link #CONFIRMATION_DELAY_NS} old. */
    long confirmedProbeNs;

    int probeCount;
    boolean hasOutlastedFailover;
    boolean hasEnded;

    boolean isResponsive(int node, long pingTimeNs) {
      return unansweredSinceNs.getOrDefault(node, Long.MAX_VALUE) > pingTimeNs;
    }
  }

  private void recordSilence(int homeShard, RequestIdentity identity) {
    if (outages[homeShard] == null) {
      Outage outage = new Outage();
      outage.confirmedProbeNs = loop.getNowNs();
      outages[homeShard] = outage;
      probeHomeShard(homeShard, identity, outage);
    }
  }

  /** Repeats the claim of {@code identity} until {@code outage} has ended. */
  private void probeHomeShard(int homeShard, RequestIdentity identity, Outage outage) {
    discardStaleOutage(homeShard);
    if (outage.hasEnded) {
      return;
    }
    outage.hasOutlastedFailover =
        outage.probeCount++
            >= (isLeaderless(homeShard) ? LEADERLESS_PROBE_COUNT : STALLED_PROBE_COUNT);
    new Claim(null, PROBE_INTERVAL_NS, homeShard, identity)
        .sendCall(loop.getNowNs() + STALLED_PROBE_COUNT * PROBE_INTERVAL_NS);
    loop.getTopology()
        .getClusterMap()
        .getNodesList()
        .forEach(node -> pingNode(node.getId(), outage));
    long probeNs = loop.getNowNs();
    loop.schedule(CONFIRMATION_DELAY_NS, () -> confirmProbe(homeShard, outage, probeNs));
    loop.schedule(PROBE_INTERVAL_NS, () -> probeHomeShard(homeShard, identity, outage));
  }

  private void confirmProbe(int homeShard, Outage outage, long probeNs) {
    outage.confirmedProbeNs = probeNs;
    if (!hasResponsiveMajority(homeShard, outage, probeNs - PROBE_INTERVAL_NS)) {
      // This node may be the isolated one, so a failover is timed from the majority's return.
      outage.probeCount = 0;
      outage.hasOutlastedFailover = false;
    }
  }

  private void pingNode(int node, Outage outage) {
    outage.unansweredSinceNs.putIfAbsent(node, loop.getNowNs());
    Consumer<WireReader> onReply = _ -> outage.unansweredSinceNs.remove(node);
    long deadlineNs = loop.getNowNs() + STALLED_PROBE_COUNT * PROBE_INTERVAL_NS;
    loop.getCalls()
        .callAnyLoop(
            node, MessageType.CLAIM_PING, deadlineNs, ShardCall.of(_ -> {}, onReply, _ -> {}));
  }

  /** The home shard may have recovered during a pause of this node. */
  private void discardStaleOutage(int homeShard) {
    Outage outage = outages[homeShard];
    if (outage != null && loop.getNowNs() - outage.confirmedProbeNs > 2 * PROBE_INTERVAL_NS) {
      endOutage(homeShard);
    }
  }

  private void endOutage(int homeShard) {
    Outage outage = outages[homeShard];
    if (outage != null) {
      outage.hasEnded = true;
      outages[homeShard] = null;
    }
  }

  /** A claim without an operation only detects the end of its home shard's outage. */
  private final class Claim {
    private final int homeShard;
    private final RequestIdentity identity;
    private @Nullable WriteOperation waitingOperation;
    private final long pollIntervalNs;
    private DeferredClaims.Result deferralResult = DeferredClaims.Result.ACCEPTED;
    private int pendingDeferralCount;
    private boolean isCallPending;
    private long previousPollNs = Long.MIN_VALUE;

    Claim(
        @Nullable WriteOperation operation,
        long pollIntervalNs,
        int homeShard,
        RequestIdentity identity) {
      this.pollIntervalNs = pollIntervalNs;
      this.waitingOperation = operation;
      this.homeShard = homeShard;
      this.identity = identity;
    }

    /** Runs once per poll interval while the operation waits. */
    void pollHomeShard(WriteOperation operation) {
      long remainingNs = operation.getDeadlineNs() - loop.getNowNs();
      if (remainingNs <= 0) {
        refuseOperation(createTimeoutError(operation));
        return;
      }
      boolean isFirstPoll = previousPollNs == Long.MIN_VALUE;
      boolean isSkipped = canSkipClaim(operation);
      previousPollNs = loop.getNowNs();
      if (!isCallPending) {
        sendCall(isSkipped ? loop.getNowNs() + PROBE_INTERVAL_NS : operation.getDeadlineNs());
      }
      if (isSkipped && isFirstPoll) {
        loop.schedule(Math.min(computeOutageClaimTimeoutNs(), pollIntervalNs), this::onTimer);
      } else if (isSkipped) {
        deferClaim(remainingNs);
      } else if (isFirstPoll && pollIntervalNs > TIMER_DELAY_NS) {
        scheduleLazyPoll(this);
      } else {
        loop.schedule(Math.min(pollIntervalNs, remainingNs), this::onTimer);
      }
    }

    /** Calls the nodes of the home shard that have answered the pings of its outage. */
    private void deferClaim(long remainingNs) {
      Outage outage = requireNonNull(outages[homeShard]);
      long pingTimeNs = getPingTimeNs(outage);
      List<Integer> nodes =
          loop.getTopology().getFeatureLevel() < MessageType.DEFER_CLAIM.featureLevel()
              ? List.of()
              : loop.getTopology().getReplicaNodes(homeShard).stream()
                  .filter(node -> outage.isResponsive(node, pingTimeNs))
                  .toList();
      // The extra count covers the loop, during which a call may end.
      pendingDeferralCount = nodes.size() + 1;
      long deadlineNs = loop.getNowNs() + Math.min(pollIntervalNs, remainingNs / 2);
      for (int node : nodes) {
        ShardCall call =
            ShardCall.of(
                identity::encode,
                reply -> onDeferralEnded(DeferredClaims.Result.values()[reply.readVarint32()]),
                _ -> onDeferralEnded(DeferredClaims.Result.ACCEPTED));
        loop.getCalls().callNode(node, homeShard, MessageType.DEFER_CLAIM, deadlineNs, call);
      }
      onDeferralEnded(DeferredClaims.Result.ACCEPTED);
    }

    private void onDeferralEnded(DeferredClaims.Result result) {
      deferralResult = result.compareTo(deferralResult) > 0 ? result : deferralResult;
      if (--pendingDeferralCount > 0 || waitingOperation == null) {
        return;
      }
      switch (deferralResult) {
        case ACCEPTED -> {
          uncheckedCounter.increment();
          resumeOperation(false);
        }
        case CONTESTED ->
            refuseOperation(
                Errors.createDetail(
                    ErrorCode.NO_QUORUM,
                    ("request_id was also sent with other mutations, and shard %d has no majority"
                            + " to decide between them; use a new id for each request")
                        .formatted(homeShard)));
        case REUSED -> resumeOperation(true);
      }
    }

    private ErrorDetail createTimeoutError(WriteOperation operation) {
      String message =
          "shard " + homeShard + " did not record request_id within timeout_ms; retry later";
      ErrorDetail error =
          operation.explainFailure(homeShard, Errors.createDetail(ErrorCode.NO_QUORUM, message));
      return error.getCode() == ErrorCode.NO_QUORUM && !isLeaderless(homeShard)
          ? Errors.createDetail(ErrorCode.UNAVAILABLE, message)
          : error;
    }

    /**
     * Measures silence against this write's own poll interval, and only up to an earlier poll or
     * probe, because after a pause of this node the current poll may precede the replies. A
     * deciding shard must have answered the same pings, or this node may be the isolated one.
     */
    private boolean canSkipClaim(WriteOperation operation) {
      discardStaleOutage(homeShard);
      Outage outage = outages[homeShard];
      if (outage == null) {
        return false;
      }
      long pingTimeNs = getPingTimeNs(outage);
      Predicate<Integer> isResponsive = shard -> hasResponsiveMajority(shard, outage, pingTimeNs);
      return (outage.hasOutlastedFailover || !isResponsive.test(homeShard))
          && findOtherConnectedShards(operation).anyMatch(isResponsive);
    }

    private long getPingTimeNs(Outage outage) {
      return Math.max(previousPollNs, outage.confirmedProbeNs) - pollIntervalNs;
    }

    void sendCall(long deadlineNs) {
      isCallPending = true;
      loop.getCalls().callLeader(homeShard, MessageType.CLAIM_ID, deadlineNs, new Call());
    }

    private final class Call extends ShardCall {
      @Override
      protected void writeRequest(WireWriter output) {
        ClaimHandler.writeClaim(identity, output);
      }

      @Override
      protected void onReply(WireReader reply) {
        Claim.this.onReply(reply);
      }

      @Override
      protected void onFailure(ErrorDetail error) {
        Claim.this.onFailure(error);
      }
    }

    private void onTimer() {
      WriteOperation operation = waitingOperation;
      if (operation != null) {
        recordSilence(homeShard, identity);
        pollHomeShard(operation);
      }
    }

    private void onReply(WireReader reply) {
      endOutage(homeShard);
      resumeOperation(reply.readBoolean());
    }

    private void onFailure(ErrorDetail error) {
      isCallPending = false;
      WriteOperation operation = waitingOperation;
      // A leader with a full backlog may lack a majority, so its refusal counts as no answer.
      if ((error.getCode() == ErrorCode.OVERLOADED
              && !error.equals(LeaderCalls.createBacklogError(homeShard)))
          || (operation != null && findOtherConnectedShards(operation).findAny().isEmpty())) {
        refuseOperation(error);
      }
    }

    /** Without one, a skip gains nothing, and this node may be the one that is cut off. */
    private Stream<Integer> findOtherConnectedShards(WriteOperation operation) {
      return operation.getParts().stream()
          .map(ShardPart::getShard)
          .filter(shard -> shard != homeShard && hasConnectedMajority(shard));
    }

    private void resumeOperation(boolean isIdReused) {
      WriteOperation operation = takeOperation();
      if (operation != null) {
        operation.callShards(isIdReused);
      }
    }

    private @Nullable WriteOperation takeOperation() {
      WriteOperation operation = waitingOperation;
      waitingOperation = null;
      return operation;
    }

    private void refuseOperation(ErrorDetail error) {
      WriteOperation operation = takeOperation();
      if (operation != null) {
        operation.refuseRequest(operation.explainFailure(homeShard, error));
      }
    }
  }
}
