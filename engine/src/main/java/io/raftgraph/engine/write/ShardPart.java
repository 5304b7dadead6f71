package io.raftgraph.engine.write;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.ResultReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The mutations of a request that one shard decides, and the call that takes them there. */
final class ShardPart extends ShardCall {
  private final WriteOperation operation;
  private final int shard;
  private final WireWriter mutations;
  private @Nullable ResultReader results;
  private @Nullable ErrorDetail error;

  ShardPart(WriteOperation operation, int shard, int capacityBytes) {
    this.operation = operation;
    this.mutations = new WireWriter(capacityBytes);
    this.shard = shard;
  }

  int getShard() {
    return shard;
  }

  int getByteCount() {
    return mutations.size();
  }

  /** Returns why this part failed, or null if it was applied. */
  @Nullable ErrorDetail getError() {
    return error;
  }

  /** Appends {@code mutation}, and points {@code encoded} at its bytes. */
  void addMutation(MutationView mutation, Slice encoded) {
    int start = mutations.size();
    mutation.encode(mutations);
    encoded.wrap(mutations.array(), start, mutations.size() - start);
  }

  /** Returns the results of an applied part, moved to the next mutation. */
  ResultReader readNextResult() {
    requireNonNull(results).next();
    return results;
  }

  @Override
  protected void writeRequest(WireWriter output) {
    operation.writeCallHeader(output);
    output.writeRaw(mutations.array(), 0, mutations.size());
  }

  @Override
  protected void onReply(WireReader reply) {
    switch (ShardWriteReply.decode(reply)) {
      case ShardWriteReply.Retry retry -> {
        if (!operation.scheduleRetry(this)) {
          onFailure(retry.timeoutError());
        }
      }
      case ShardWriteReply.Saved saved -> {
        operation.recordReply(this, saved);
        readResults(reply);
      }
    }
  }

  private void readResults(WireReader reply) {
    results = new ResultReader(new WireReader(reply.readRaw(reply.remaining())));
    Rejection rejection = results.rejection();
    if (rejection != null) {
      // A rejection is the logged outcome, so it also holds for any unanswered attempt.
      int index = operation.getRequestIndex(this, results.rejectedIndex());
      error = rejection.createError("mutations[" + index + "]", results.rejectionDetail());
    }
    operation.onPartCompleted();
  }

  @Override
  protected void onFailure(ErrorDetail failure) {
    ErrorCode code = failure.getCode();
    boolean isFinal =
        code == ErrorCode.REQUEST_ID_REUSED
            || code == ErrorCode.FENCED
            || code == ErrorCode.OUTCOME_UNKNOWN;
    error =
        hasAmbiguousAttempt() && !isFinal
            ? Errors.createDetail(
                ErrorCode.OUTCOME_UNKNOWN,
                ("shard %d did not confirm the write within timeout_ms (%s), and may still apply"
                        + " it; retry with the same request_id")
                    .formatted(shard, code))
            : operation.explainFailure(shard, failure);
    operation.onPartCompleted();
  }
}
