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
 * write, the id's home shard logs a claim: the outcome of a request without mutations that has the
 * write's body hash. A home shard that does not answer is skipped, so it blocks no other shard.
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
        .callLeader(homeShard, Writes.SHARD_WRITE, loop.getNowNs() + CLAIM_TIMEOUT_NS, claim);
    // ShardCalls notices the deadline of an unanswered attempt only when that attempt times out.
    loop.schedule(CLAIM_TIMEOUT_NS, claim::onTimeout);
    if (loop.getNowNs() < skipUntilNs[homeShard]) {
      claim.skipCheck();
    } else if (timeoutNs / 4 < CLAIM_TIMEOUT_NS) {
      loop.schedule(timeoutNs / 4, claim::skipCheck);
    }
  }

  private final class Claim extends ShardCall {
    private final int homeShard;
    private final byte[] request;
    private @Nullable WriteOperation waitingOperation;
    private boolean isAnswered;

    Claim(WriteOperation operation, int homeShard, RequestIdentity identity) {
      this.waitingOperation = operation;
      this.homeShard = homeShard;
      WireWriter output = new WireWriter();
      operation.writeCallHeader(identity, output);
      request = output.toByteArray();
    }

    @Override
    protected void writeRequest(WireWriter output) {
      output.writeRaw(request);
    }

    @Override
    protected void onReply(WireReader reply) {
      recordAnswer();
      resumeOperation(false);
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      ErrorCode code = error.getCode();
      if (code != ErrorCode.NO_QUORUM && code != ErrorCode.UNAVAILABLE) {
        recordAnswer();
      }
      if (code == ErrorCode.REQUEST_ID_REUSED) {
        resumeOperation(true);
      } else {
        skipCheck();
      }
    }

    void onTimeout() {
      if (!isAnswered) {
        loop.getCalls().cancel(this);
        skipUntilNs[homeShard] = loop.getNowNs() + SKIP_DURATION_NS;
        skipCheck();
      }
    }

    void skipCheck() {
      if (waitingOperation != null) {
        uncheckedCounter.increment();
        resumeOperation(false);
      }
    }

    private void recordAnswer() {
      isAnswered = true;
      skipUntilNs[homeShard] = Long.MIN_VALUE;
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
