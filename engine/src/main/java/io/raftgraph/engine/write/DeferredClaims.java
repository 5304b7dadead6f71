package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.protocol.wire.WireReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Checks request ids on the remaining replicas of a home shard without a majority. A replica of
 * this loop answers from its applied claims, holds a new claim in memory, and passes that to the
 * shard's next leader. See journal/request-ids-in-an-outage.md.
 */
final class DeferredClaims implements Topology.Listener {
  /** The reply of a {@link MessageType#DEFER_CLAIM} call, by ordinal and in rising precedence. */
  enum Result {
    ACCEPTED,

    /** Another body holds the id, but the next leader may have committed this one. */
    CONTESTED,

    REUSED
  }

  /** About 30 MB of heap. Beyond it, a new claim replaces the oldest of its shard. */
  private static final int MAX_CLAIM_COUNT = 250_000;

  private static final int MAX_CALL_COUNT = 1024;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private record Claim(RequestIdentity identity, long expiryNs) {}

  private static final class ShardClaims {
    final SequencedMap<RequestKey, Claim> claimsByKey = new LinkedHashMap<>();
    int pendingCallCount;
    boolean hasFailedCall;
    boolean isRetryScheduled;
  }

  private final EngineLoop loop;
  private final DeduplicationWindow window;
  private final long windowNs;

  /** Outlasts a shard's replica, which a repair or a move may close. */
  private final Map<Integer, ShardClaims> claimsByShard = new HashMap<>();

  private int claimCount;

  DeferredClaims(
      EngineLoop loop, Replicas replicas, DeduplicationWindow window, Duration windowLength) {
    this.loop = loop;
    this.window = window;
    windowNs = windowLength.toNanos();
    replicas.registerCallHandler(MessageType.DEFER_CLAIM, this::handleCall);
    loop.getTopology().addListener(this);
  }

  /** Returns the held claim with the key of {@code identity}, or else {@code identity}. */
  RequestIdentity findFirstClaim(int shard, RequestIdentity identity) {
    ShardClaims claims = claimsByShard.get(shard);
    Claim claim = claims == null ? null : claims.claimsByKey.get(identity.key());
    return claim == null ? identity : claim.identity;
  }

  @Override
  public void onLeaderChanged(int shard) {
    ShardClaims claims = claimsByShard.get(shard);
    if (claims != null) {
      sendClaims(shard, claims);
    }
  }

  private void handleCall(Replica replica, Caller caller, WireReader request) {
    Result result = deferClaim(replica, RequestIdentity.decode(request));
    caller.reply().writeVarint(result.ordinal());
  }

  private Result deferClaim(Replica replica, RequestIdentity identity) {
    OutcomeTable outcomes = replica.getState().getOutcomes();
    RequestKey claimKey = ClaimHandler.getClaimKey(identity.key());
    RequestOutcome applied = outcomes.find(claimKey);
    // Without a leader, nothing removes an expired claim.
    if (applied != null && !window.hasExpired(outcomes.findTimeMs(claimKey))) {
      return applied.identity().bodyHash() == identity.bodyHash() ? Result.ACCEPTED : Result.REUSED;
    }
    int shard = replica.getShard();
    ShardClaims claims = claimsByShard.computeIfAbsent(shard, _ -> new ShardClaims());
    Claim held =
        claims.claimsByKey.putIfAbsent(
            identity.key(), new Claim(identity, loop.getNowNs() + windowNs));
    if (held != null) {
      return held.identity.bodyHash() == identity.bodyHash() ? Result.ACCEPTED : Result.CONTESTED;
    }
    if (++claimCount > MAX_CLAIM_COUNT) {
      removeClaim(claims, claims.claimsByKey.firstEntry().getKey());
    }
    scheduleRetry(shard, claims);
    return Result.ACCEPTED;
  }

  private void scheduleRetry(int shard, ShardClaims claims) {
    if (!claims.isRetryScheduled && !claims.claimsByKey.isEmpty()) {
      claims.isRetryScheduled = true;
      loop.schedule(
          RETRY_DELAY_NS,
          () -> {
            claims.isRetryScheduled = false;
            sendClaims(shard, claims);
            scheduleRetry(shard, claims);
          });
    }
  }

  /** Sends the oldest claims, unless earlier calls are pending. */
  private void sendClaims(int shard, ShardClaims claims) {
    SequencedMap<RequestKey, Claim> claimsByKey = claims.claimsByKey;
    while (!claimsByKey.isEmpty()
        && loop.getNowNs() - claimsByKey.firstEntry().getValue().expiryNs > 0) {
      removeClaim(claims, claimsByKey.firstEntry().getKey());
    }
    if (claims.pendingCallCount > 0 || loop.getTopology().getLeader(shard) == Topology.NO_NODE) {
      return;
    }
    List<Claim> batch = claimsByKey.values().stream().limit(MAX_CALL_COUNT).toList();
    claims.pendingCallCount = batch.size();
    claims.hasFailedCall = false;
    for (Claim claim : batch) {
      ShardCall call =
          ShardCall.of(
              output -> ClaimHandler.writeClaim(claim.identity, output),
              _ -> {
                removeClaim(claims, claim.identity.key());
                onCallEnded(shard, claims);
              },
              _ -> {
                claims.hasFailedCall = true;
                onCallEnded(shard, claims);
              });
      loop.getCalls()
          .callLeader(shard, MessageType.CLAIM_ID, loop.getNowNs() + CALL_TIMEOUT_NS, call);
    }
  }

  private void onCallEnded(int shard, ShardClaims claims) {
    if (--claims.pendingCallCount == 0 && !claims.hasFailedCall) {
      sendClaims(shard, claims);
    }
  }

  private void removeClaim(ShardClaims claims, RequestKey key) {
    if (claims.claimsByKey.remove(key) != null) {
      claimCount--;
    }
  }
}
