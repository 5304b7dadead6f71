package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.protocol.wire.WireReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Holds in memory the claims that the replicas of one loop have voted for, until they are
 * committed. A new leader collects them ({@link ClaimRecovery}), so a granted claim cannot lose
 * against another body although it is not yet on any disk.
 *
 * <p>In one round a replica votes for only one body of an uncommitted id, also across restarts.
 */
final class ClaimWitness {
  /** Per shard. Further claims get no vote, and so wait for their commit. */
  private static final int MAX_CLAIM_COUNT = 4096;

  private static final long SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A claim that is uncommitted for this long has probably not reached the leader. */
  private static final long ROUND_REQUEST_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private static final class HeldClaim {
    final RequestIdentity identity;
    final long voteNs;
    long nextCheckNs;

    HeldClaim(RequestIdentity identity, long voteNs) {
      this.identity = identity;
      this.voteNs = voteNs;
      nextCheckNs = voteNs + SWEEP_INTERVAL_NS / 2;
    }
  }

  /** Outlasts the shard's replica, which a repair or a move may close. */
  private static final class ShardClaims {
    final Map<RequestKey, HeldClaim> claimsByKey = new HashMap<>();
    ClaimRound round = ClaimRound.NONE;

    /** Whether {@link #round} began after this process, which so knows all of its own votes. */
    boolean isRoundFresh;

    long nextRoundRequestNs = Long.MIN_VALUE;

    /** Returns false if {@code announcedRound} has ended. */
    boolean enterRound(ClaimRound announcedRound) {
      if (announcedRound.isAfter(round)) {
        round = announcedRound;
        claimsByKey.clear();
      }
      return announcedRound.equals(round);
    }
  }

  private final EngineLoop loop;
  private final Replicas replicas;
  private final long windowNs;
  private final List<ShardClaims> claimsByShard;
  private boolean isSweepScheduled;

  ClaimWitness(EngineLoop loop, Replicas replicas, Duration deduplicationWindow) {
    this.loop = loop;
    this.replicas = replicas;
    windowNs = deduplicationWindow.toNanos();
    claimsByShard =
        Stream.generate(ShardClaims::new).limit(loop.getTopology().getShardCount()).toList();
    loop.getMessenger()
        .register(
            MessageType.WITNESS_CLAIM, (sender, _, shard, body) -> onClaim(sender, shard, body));
    replicas.registerCallHandler(MessageType.LIST_HELD_CLAIMS, this::sendHeldClaims);
  }

  /**
   * Holds {@code identity} and returns true, unless {@code round} has ended or another body's claim
   * of its key is held.
   */
  boolean holdClaim(int shard, ClaimRound round, RequestIdentity identity) {
    ShardClaims claims = claimsByShard.get(shard);
    if (!claims.enterRound(round) || claims.claimsByKey.size() >= MAX_CLAIM_COUNT) {
      return false;
    }
    scheduleSweep();
    HeldClaim held =
        claims.claimsByKey.putIfAbsent(identity.key(), new HeldClaim(identity, loop.getNowNs()));
    return held == null || held.identity.bodyHash() == identity.bodyHash();
  }

  /** Requires that a claim of {@code key}, by any body, is committed. */
  void releaseClaim(int shard, RequestKey key) {
    claimsByShard.get(shard).claimsByKey.remove(key);
  }

  HeldClaims listClaims(int shard) {
    ShardClaims claims = claimsByShard.get(shard);
    return new HeldClaims(
        claims.round, claims.claimsByKey.values().stream().map(held -> held.identity).toList());
  }

  private void onClaim(int senderNode, int shard, WireReader body) {
    Replica replica = replicas.get(shard);
    RequestIdentity identity = RequestIdentity.decode(body);
    ClaimVotes.Ballot ballot = ClaimVotes.Ballot.decode(body);
    // The term of a recovering replica may be lower than one that it has voted in.
    if (replica == null || !replica.isCurrent() || replica.getTerm() != ballot.round().term()) {
      return;
    }
    if (!claimsByShard.get(shard).isRoundFresh) {
      requestRound(shard);
    } else if (holdClaim(shard, ballot.round(), identity)) {
      ballot.sendVote(loop, senderNode);
    }
  }

  private void sendHeldClaims(Replica replica, Caller caller, WireReader request) {
    listClaims(replica.getShard())
        .encode(caller.reply().writeBoolean(replica.isCurrent()).writeVarint(replica.getTerm()));
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_NS, this::sweepClaims);
    }
  }

  private void sweepClaims() {
    isSweepScheduled = false;
    for (int shard = 0; shard < claimsByShard.size(); shard++) {
      if (!claimsByShard.get(shard).claimsByKey.isEmpty()) {
        sweepShard(shard);
        scheduleSweep();
      }
    }
  }

  private void sweepShard(int shard) {
    Replica replica = replicas.get(shard);
    long nowNs = loop.getNowNs();
    for (var claims = claimsByShard.get(shard).claimsByKey.values().iterator();
        claims.hasNext(); ) {
      HeldClaim held = claims.next();
      if (nowNs < held.nextCheckNs) {
        continue;
      }
      long ageNs = nowNs - held.voteNs;
      if (ageNs > windowNs || (replica != null && isApplied(replica, held.identity))) {
        claims.remove();
        continue;
      }
      held.nextCheckNs = nowNs + Math.min(ageNs, ROUND_REQUEST_DELAY_NS);
      // The leader may still receive and grant the claim, until its round ends.
      if (ageNs >= ROUND_REQUEST_DELAY_NS) {
        requestRound(shard);
      }
    }
  }

  /** Another body's applied claim proves nothing, because the leader may have expired it. */
  private static boolean isApplied(Replica replica, RequestIdentity identity) {
    RequestOutcome claim =
        replica.getState().getOutcomes().find(ClaimHandler.getClaimKey(identity.key()));
    return claim != null && claim.identity().bodyHash() == identity.bodyHash();
  }

  private void requestRound(int shard) {
    ShardClaims claims = claimsByShard.get(shard);
    if (loop.getNowNs() < claims.nextRoundRequestNs) {
      return;
    }
    claims.nextRoundRequestNs = loop.getNowNs() + ROUND_REQUEST_DELAY_NS;
    ShardCall call =
        ShardCall.of(
            _ -> {},
            reply -> {
              var _ = claims.enterRound(ClaimRound.decode(reply));
              claims.isRoundFresh = true;
            },
            _ -> {});
    loop.getCalls()
        .callLeader(shard, MessageType.START_CLAIM_ROUND, claims.nextRoundRequestNs, call);
  }
}
