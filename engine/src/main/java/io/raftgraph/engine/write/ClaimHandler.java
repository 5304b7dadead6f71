package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Replicas.ReplicaCallHandler;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Handles the {@link RequestIdClaims} that reach a leader: logs each, votes for it at once ({@link
 * ClaimVotes}), and answers when it is committed.
 */
final class ClaimHandler {
  private final WriteAdmission admission;
  private final ShardWriteHandler writeHandler;
  private final ClaimWitness witness;
  private final LeaderScope<ClaimRecovery> recoveries;
  private final LeaderScope<WitnessSelector> selectors;

  ClaimHandler(
      Replicas replicas,
      WriteAdmission admission,
      ShardWriteHandler writeHandler,
      ClaimWitness witness) {
    this.admission = admission;
    this.writeHandler = writeHandler;
    this.witness = witness;
    recoveries =
        new LeaderScope<>(
            replicas,
            leader -> new ClaimRecovery(leader, witness.listClaims(leader.getShard())),
            ClaimRecovery::close);

    selectors = new LeaderScope<>(replicas, WitnessSelector::new, _ -> {});
    // After two changes of the members, a majority might no longer include any witness.
    replicas.setMembershipGuard(
        leader -> leader.isMetadataGroup() || recoveries.get(leader).isComplete());
    LeaderCalls.register(replicas, MessageType.CLAIM_ID, deferUntilRecovered(this::handleClaim));
    LeaderCalls.register(
        replicas,
        MessageType.CLAIM_AND_WRITE,
        ShardWriteHandler::probeCall,
        deferUntilRecovered(this::handleClaimAndWrite));
    LeaderCalls.register(
        replicas, MessageType.START_CLAIM_ROUND, deferUntilRecovered(this::startRound));
  }

  /** The home shard may also decide mutations, whose outcome is stored under {@code requestKey}. */
  static RequestKey getClaimKey(RequestKey requestKey) {
    return new RequestKey(~requestKey.high(), ~requestKey.low());
  }

  static RequestIdentity toClaim(RequestIdentity request) {
    return new RequestIdentity(
        getClaimKey(request.key()), request.bodyHash(), request.submissionId());
  }

  private ReplicaCallHandler deferUntilRecovered(ReplicaCallHandler handler) {
    return (leader, caller, request) -> {
      ClaimRecovery recovery = recoveries.get(leader);
      if (recovery.isComplete()) {
        handler.onCall(leader, caller, request);
      } else {
        WireReader copy = new WireReader(request.readRaw(request.remaining()));
        recovery.runWhenEnded(
            () -> LeaderCalls.dispatchCall(deferUntilRecovered(handler), leader, caller, copy));
      }
    };
  }

  private void handleClaim(Replica leader, Caller caller, WireReader request) {
    RequestIdentity identity = RequestIdentity.decode(request);
    boolean isReused = claimId(leader, identity);
    ClaimVotes.Ballot ballot = ClaimVotes.Ballot.decode(request);
    ClaimQuorum quorum = selectors.get(leader).getQuorum();
    if (!isReused
        && ballot.round().equals(quorum.round())
        && witness.holdClaim(leader.getShard(), quorum.round(), identity)) {
      ballot.sendVote(leader.getLoop(), caller.getNodeId());
    }
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () -> {
          witness.releaseClaim(leader.getShard(), identity.key());
          quorum.encode(caller.reply().writeBoolean(isReused));
        });
  }

  /** The commit of a new entry proves that no later leader had a round when the call was sent. */
  private void startRound(Replica leader, Caller caller, WireReader request) {
    ClaimRound round = selectors.get(leader).startRound();
    leader.getEvaluator().openEntry();
    LeaderCalls.awaitCommit(leader, caller, () -> round.encode(caller.reply()));
  }

  /** The claim precedes the write in one log, so it needs no commit of its own. */
  private void handleClaimAndWrite(Replica leader, Caller caller, WireReader request) {
    ShardWriteHeader header = ShardWriteHeader.decode(request);
    WireWriter part = new WireWriter();
    (claimId(leader, header.identity()) ? header.withReusedId() : header).encode(part);
    part.writeRaw(request.array(), request.position(), request.remaining());
    writeHandler.handleCall(leader, caller, new WireReader(part.toByteArray()));
  }

  /** Returns whether another body has claimed the key of {@code identity}. */
  private boolean claimId(Replica leader, RequestIdentity identity) {
    RequestOutcome claim = leader.getEvaluator().findOutcome(getClaimKey(identity.key()));
    if (claim != null) {
      return claim.identity().bodyHash() != identity.bodyHash();
    }
    admission.checkOutcomeCapacity(leader);
    leader.getEvaluator().claimKey(toClaim(identity));
    return false;
  }
}
