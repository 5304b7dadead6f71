package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Handles the {@link RequestIdClaims} that reach a leader: logs each, and answers when it is
 * committed. The messages of feature level 1 have fields for votes, which are always 0.
 */
final class ClaimHandler {
  private record ClaimReply(Caller caller, boolean isReused) implements Runnable {
    @Override
    public void run() {
      writeNoRound(caller.reply().writeBoolean(isReused));
    }
  }

  private final WriteAdmission admission;
  private final ShardWriteHandler writeHandler;
  private final DeferredClaims deferredClaims;

  ClaimHandler(
      Replicas replicas,
      WriteAdmission admission,
      ShardWriteHandler writeHandler,
      DeferredClaims deferredClaims) {
    this.admission = admission;
    this.writeHandler = writeHandler;
    this.deferredClaims = deferredClaims;
    LeaderCalls.register(replicas, MessageType.CLAIM_ID, this::handleClaim);
    LeaderCalls.register(
        replicas,
        MessageType.CLAIM_AND_WRITE,
        ShardWriteHandler::probeCall,
        this::handleClaimAndWrite);
    replicas.registerCallHandler(MessageType.LIST_HELD_CLAIMS, ClaimHandler::reportNoVotes);
  }

  /** The home shard may also decide mutations, whose outcome is stored under {@code requestKey}. */
  static RequestKey getClaimKey(RequestKey requestKey) {
    return new RequestKey(~requestKey.high(), ~requestKey.low());
  }

  /** Writes the request of a {@link MessageType#CLAIM_ID} call. */
  static void writeClaim(RequestIdentity identity, WireWriter output) {
    identity.encode(output);
    writeNoRound(output.writeLong(0).writeVarint(0));
  }

  private static void writeNoRound(WireWriter output) {
    output.writeVarint(0).writeVarint(0);
  }

  /** A new leader of release 0.4.0 answers no claim until a majority has replied to this. */
  private static void reportNoVotes(Replica replica, Caller caller, WireReader request) {
    writeNoRound(caller.reply().writeBoolean(replica.isCurrent()).writeVarint(replica.getTerm()));
  }

  private void handleClaim(Replica leader, Caller caller, WireReader request) {
    boolean isReused = claimId(leader, RequestIdentity.decode(request));
    LeaderCalls.awaitCommit(leader, caller, new ClaimReply(caller, isReused));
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
    RequestKey claimKey = getClaimKey(identity.key());
    RequestOutcome claim = leader.getEvaluator().findOutcome(claimKey);
    if (claim != null) {
      return claim.identity().bodyHash() != identity.bodyHash();
    }
    admission.checkOutcomeCapacity(leader);
    RequestIdentity first = deferredClaims.findFirstClaim(leader.getShard(), identity);
    leader
        .getEvaluator()
        .claimKey(new RequestIdentity(claimKey, first.bodyHash(), first.submissionId()));
    return first.bodyHash() != identity.bodyHash();
  }
}
