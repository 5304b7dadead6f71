package io.raftgraph.engine.write;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects a caller's {@code request_id} that is reused with mutations of other shards. Before the
 * write, the {@link ClaimHandler} of the id's home shard records its body hash. A home shard that
 * does not answer is skipped, so it blocks no other shard.
 */
final class RequestIdClaims {
  private static final long CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SKIP_DURATION_NS = TimeUnit.SECONDS.toNanos(2);

  private final EngineLoop loop;
  private final Counter uncheckedCounter;

  /** Per home shard, the time until which writes do not wait for claims, because one timed out. */
  private final long[] skipUntilNs;

  RequestIdClaims(EngineLoop loop) {
    this.loop = loop;
    uncheckedCounter = loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids");
    skipUntilNs = new long[loop.getTopology().getShardCount()];
    Arrays.fill(skipUntilNs, Long.MIN_VALUE);
  }

  /** Claims the id of {@code operation}, and then lets it call its deciding shards. */
  void claimRequestId(WriteOperation operation, RequestIdentity identity, long timeoutNs) {
    RequestKey key = identity.key();
    int homeShard = Math.floorMod(key.high() ^ key.low(), skipUntilNs.length);
    // The home shard may also decide mutations, whose outcome is stored under the request's key.
    RequestKey claimKey = new RequestKey(~key.high(), ~key.low());
    Claim claim =
        new Claim(
            operation,
            homeShard,
            new RequestIdentity(claimKey, identity.bodyHash(), identity.submissionId()));
    loop.getCalls()
        .callLeader(homeShard, ClaimHandler.CLAIM_ID, loop.getNowNs() + CLAIM_TIMEOUT_NS, claim);
    if (loop.getNowNs() < skipUntilNs[homeShard]) {
      claim.skipCheck();
    } else if (timeoutNs / 4 < CLAIM_TIMEOUT_NS) {
      loop.schedule(timeoutNs / 4, claim::skipCheck);
    }
  }

  private final class Claim extends ShardCall {
    private final int homeShard;
    private final RequestIdentity identity;

    private @Nullable WriteOperation waitingOperation;

    Claim(WriteOperation operation, int homeShard, RequestIdentity identity) {
      this.waitingOperation = operation;
      this.homeShard = homeShard;
      this.identity = identity;
    }

    @Override
    protected void writeRequest(WireWriter output) {
      identity.encode(output);
    }

    @Override
    protected void onReply(WireReader reply) {
      skipUntilNs[homeShard] = Long.MIN_VALUE;
      resumeOperation(reply.readBoolean());
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      ErrorCode code = error.getCode();
      boolean isUnanswered = code == ErrorCode.NO_QUORUM || code == ErrorCode.UNAVAILABLE;
      skipUntilNs[homeShard] = isUnanswered ? loop.getNowNs() + SKIP_DURATION_NS : Long.MIN_VALUE;
      skipCheck();
    }

    void skipCheck() {
      if (waitingOperation != null) {
        uncheckedCounter.increment();
        resumeOperation(false);
      }
    }

    private void resumeOperation(boolean isIdReused) {
      WriteOperation operation = waitingOperation;
      waitingOperation = null;
      if (operation != null) {
        operation.callShards(isIdReused);
      }
    }
  }
}
