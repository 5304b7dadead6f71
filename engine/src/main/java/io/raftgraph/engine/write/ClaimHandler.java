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

    // After two changes of the members, a majority might no longer include any witness.
    replicas.setMembershipGuard(
        leader -> leader.isMetadataGroup() || recoveries.get(leader).isComplete());
    LeaderCalls.register(replicas, MessageType.CLAIM_ID, deferUntilRecovered(this::handleClaim));
    LeaderCalls.register(
        replicas, MessageType.CLAIM_AND_WRITE, deferUntilRecovered(this::handleClaimAndWrite));
  }

  /** The home shard may also decide mutations, whose outcome is stored under {@code requestKey}. */
  static RequestKey getClaimKey(RequestKey requestKey) {
    return new RequestKey(~requestKey.high(), ~requestKey.low());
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
    if (!isReused && !ballot.witnessNodes().isEmpty()) {
      voteForClaim(leader, caller.getNodeId(), identity, ballot);
    }
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () -> {
          witness.releaseClaim(leader.getShard(), identity.key());
          caller.reply().writeBoolean(isReused);
        });
  }

  /** The coordinator's cluster map may name other members than the shard's configuration. */
  private void voteForClaim(
      Replica leader, int coordinatorNode, RequestIdentity identity, ClaimVotes.Ballot ballot) {
    int ownNode = leader.getLoop().getNodeId();
    if (leader
            .getRaft()
            .configuration()
            .hasQuorum(node -> node == ownNode || ballot.witnessNodes().contains(node))
        && witness.holdClaim(leader.getShard(), identity)) {
      ClaimVotes.sendVote(
          leader.getLoop(),
          coordinatorNode,
          ballot.coordinatorLoop(),
          ballot.id(),
          leader.getTerm(),
          true);
    }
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
    RequestKey key = getClaimKey(identity.key());
    RequestOutcome claim = leader.getEvaluator().findOutcome(key);
    if (claim != null) {
      return claim.identity().bodyHash() != identity.bodyHash();
    }
    admission.checkOutcomeCapacity(leader);
    leader
        .getEvaluator()
        .claimKey(new RequestIdentity(key, identity.bodyHash(), identity.submissionId()));
    return false;
  }
}
