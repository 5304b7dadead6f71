package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Answers the {@link RequestIdClaims} that reach a leader, once they are committed. */
final class ClaimHandler {
  private final WriteAdmission admission;
  private final ShardWriteHandler writeHandler;

  ClaimHandler(WriteAdmission admission, ShardWriteHandler writeHandler) {
    this.admission = admission;
    this.writeHandler = writeHandler;
  }

  void handleClaim(Replica leader, Caller caller, WireReader request) {
    boolean isReused = claimId(leader, RequestIdentity.decode(request));
    LeaderCalls.awaitCommit(leader, caller, () -> caller.reply().writeBoolean(isReused));
  }

  /** The claim precedes the write in one log, so it needs no commit of its own. */
  void handleClaimAndWrite(Replica leader, Caller caller, WireReader request) {
    RequestIdentity identity = RequestIdentity.decode(request);
    WireWriter part = new WireWriter();
    identity.encode(part);
    part.writeBoolean(request.readBoolean() || claimId(leader, identity));
    part.writeRaw(request.array(), request.position(), request.remaining());
    writeHandler.handleCall(leader, caller, new WireReader(part.toByteArray()));
  }

  /** Returns whether another body has claimed the key of {@code identity}. */
  private boolean claimId(Replica leader, RequestIdentity identity) {
    // The home shard may also decide mutations, whose outcome is stored under the request's key.
    RequestKey key = new RequestKey(~identity.key().high(), ~identity.key().low());
    if (leader.getEvaluator().findOutcome(key) == null) {
      admission.checkOutcomeCapacity(leader);
    }
    RequestIdentity claim = new RequestIdentity(key, identity.bodyHash(), identity.submissionId());
    return leader.getEvaluator().claimKey(claim) != identity.bodyHash();
  }
}
