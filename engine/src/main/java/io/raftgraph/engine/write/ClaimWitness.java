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
import io.raftgraph.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Holds in memory the claims that the replicas of one loop have voted for, until they are
 * committed. A new leader collects them ({@link ClaimRecovery}), so a claim with the votes of a
 * majority cannot lose against another body although it is not yet on any disk.
 */
final class ClaimWitness {
  /** Per shard. Further claims get no vote, and so wait for their commit. */
  private static final int MAX_CLAIM_COUNT = 4096;

  private static final long SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The witness itself submits a claim that is uncommitted for this long. */
  private static final long SUBMIT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Per shard and sweep. */
  private static final int MAX_SUBMISSION_COUNT = 16;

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

  private final EngineLoop loop;
  private final Replicas replicas;
  private final long windowNs;

  /** By shard. They outlast the replica, which a repair or a move may close. */
  private final List<HashMap<RequestKey, HeldClaim>> claimsByShard;

  private boolean isSweepScheduled;

  ClaimWitness(EngineLoop loop, Replicas replicas, Duration deduplicationWindow) {
    this.loop = loop;
    this.replicas = replicas;
    windowNs = deduplicationWindow.toNanos();
    claimsByShard =
        Stream.generate(HashMap<RequestKey, HeldClaim>::new)
            .limit(loop.getTopology().getShardCount())
            .toList();
    loop.getMessenger().register(MessageType.WITNESS_CLAIM, this::onClaim);
    replicas.registerCallHandler(MessageType.LIST_HELD_CLAIMS, this::sendHeldClaims);
  }

  /** Holds {@code identity} and returns true, unless another body's claim of its key is held. */
  boolean holdClaim(int shard, RequestIdentity identity) {
    Map<RequestKey, HeldClaim> claims = claimsByShard.get(shard);
    if (claims.size() >= MAX_CLAIM_COUNT) {
      return false;
    }
    scheduleSweep();
    HeldClaim held = claims.putIfAbsent(identity.key(), new HeldClaim(identity, loop.getNowNs()));
    return held == null || held.identity.bodyHash() == identity.bodyHash();
  }

  /** Requires that a claim of {@code key}, by any body, is committed. */
  void releaseClaim(int shard, RequestKey key) {
    claimsByShard.get(shard).remove(key);
  }

  List<RequestIdentity> listClaims(int shard) {
    return claimsByShard.get(shard).values().stream().map(held -> held.identity).toList();
  }

  private void onClaim(int senderNode, int senderLoop, int shard, WireReader body) {
    Replica replica = replicas.get(shard);
    RequestIdentity identity = RequestIdentity.decode(body);
    // The term of a recovering replica may be lower than one that it has voted in.
    if (replica != null && replica.isCurrent() && holdClaim(shard, identity)) {
      ClaimVotes.sendVote(loop, senderNode, senderLoop, body.readLong(), replica.getTerm(), false);
    }
  }

  private void sendHeldClaims(Replica replica, Caller caller, WireReader request) {
    WireWriter reply =
        caller.reply().writeBoolean(replica.isCurrent()).writeVarint(replica.getTerm());
    listClaims(replica.getShard()).forEach(identity -> identity.encode(reply));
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
      if (!claimsByShard.get(shard).isEmpty()) {
        sweepShard(shard);
        scheduleSweep();
      }
    }
  }

  private void sweepShard(int shard) {
    Replica replica = replicas.get(shard);
    long nowNs = loop.getNowNs();
    int submissionCount = 0;
    for (var claims = claimsByShard.get(shard).values().iterator(); claims.hasNext(); ) {
      HeldClaim held = claims.next();
      if (nowNs < held.nextCheckNs) {
        continue;
      }
      long ageNs = nowNs - held.voteNs;
      if (ageNs > windowNs || (replica != null && isApplied(replica, held.identity))) {
        claims.remove();
      } else if (ageNs < SUBMIT_INTERVAL_NS) {
        held.nextCheckNs = nowNs + ageNs;
      } else if (submissionCount++ < MAX_SUBMISSION_COUNT) {
        held.nextCheckNs = nowNs + SUBMIT_INTERVAL_NS;
        submitClaim(shard, held.identity);
      }
    }
  }

  /** Another body's applied claim proves nothing, because the leader may have expired it. */
  private static boolean isApplied(Replica replica, RequestIdentity identity) {
    RequestOutcome claim =
        replica.getState().getOutcomes().find(ClaimHandler.getClaimKey(identity.key()));
    return claim != null && claim.identity().bodyHash() == identity.bodyHash();
  }

  /** The witness cannot tell whether the write has begun, so it must not just forget the claim. */
  private void submitClaim(int shard, RequestIdentity identity) {
    loop.getCalls()
        .callLeader(
            shard,
            MessageType.CLAIM_ID,
            loop.getNowNs() + SUBMIT_INTERVAL_NS,
            ShardCall.of(
                request -> {
                  identity.encode(request);
                  ClaimVotes.Ballot.NONE.encode(request);
                },
                _ -> releaseClaim(shard, identity.key()),
                _ -> {}));
  }
}
