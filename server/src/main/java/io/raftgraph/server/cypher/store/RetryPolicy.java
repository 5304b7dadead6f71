package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.concurrent.TimeUnit;

/**
 * Decides who repeats a read or a commit that was refused without an effect. By default the client
 * runs the whole transaction again, possibly on another node.
 */
final class RetryPolicy {
  static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final NativeApi api;
  private boolean hasCommitted;

  RetryPolicy(NativeApi api) {
    this.api = api;
  }

  /** Records a committed batch, after which the client cannot run the transaction again. */
  void markCommitted() {
    hasCommitted = true;
  }

  boolean hasCommitted() {
    return hasCommitted;
  }

  /** Waits until the request that got {@code error} may be sent again, or throws that error. */
  void awaitRetry(ErrorDetail error, Budget budget) {
    // Bulk requests are refused first under load, and running a long statement again costs more.
    boolean isRetried =
        hasCommitted
            ? Errors.isTransient(error.getCode())
            : error.getCode() == ErrorCode.OVERLOADED && api.hasBulkPriority();
    if (isRetried) {
      api.sleep(RETRY_DELAY_NS);
    }
    if (budget.isCancelled()) {
      throw Budget.createCancellationError();
    }
    if (!isRetried) {
      throw NativeErrors.convertError(error);
    }
    if (budget.getRemainingTime().isNegative()) {
      // The refusal's own message advises a retry, which would repeat the committed batches.
      throw new CypherException(
          ErrorKind.TIMED_OUT,
          budget.createTimeoutError().getMessage() + " while it retried after " + error.getCode());
    }
    budget.checkDeadline();
  }
}
