package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ClaimKeyRequest;
import io.raftgraph.engine.wire.proto.ClaimKeyResponse;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import java.util.concurrent.TimeUnit;

/**
 * Serves {@link ClaimKeyRequest}: the claim of a request id without a write. Unlike {@link
 * RequestIdClaims}, it never skips a home shard, because no deciding shard would detect a repeat.
 */
final class KeyClaims {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private KeyClaims() {}

  static void install(EngineLoop loop) {
    loop.getEndpoints()
        .register(ClaimKeyRequest.class, (request, context) -> claimKey(loop, request, context));
  }

  private static void claimKey(EngineLoop loop, ClaimKeyRequest request, RequestContext context) {
    RequestKey key = RequestKey.of(context.getPrincipal(), request.getKey().toByteArray());
    ShardCall call =
        ShardCall.of(
            output ->
                ClaimHandler.writeClaim(new RequestIdentity(key, request.getValue(), 0), output),
            reply ->
                context.respond(
                    ClaimKeyResponse.newBuilder().setIsTaken(reply.readBoolean()).build()),
            context::fail);
    int homeShard = Math.floorMod(key.low(), loop.getTopology().getShardCount());
    loop.getCalls().callLeader(homeShard, MessageType.CLAIM_ID, loop.getNowNs() + TIMEOUT_NS, call);
  }
}
