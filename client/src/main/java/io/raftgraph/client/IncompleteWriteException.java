package io.raftgraph.client;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;

/** A write ended with {@code OUTCOME_UNKNOWN} or {@code PARTIALLY_APPLIED}. */
public final class IncompleteWriteException extends RaftGraphException {
  private final WriteRequest retryRequest;

  IncompleteWriteException(ErrorDetail detail, WriteRequest retryRequest) {
    super(detail);
    this.retryRequest = retryRequest;
  }

  /** Returns the request with its id and first attempt time. It takes effect at most once. */
  public WriteRequest getRetryRequest() {
    return retryRequest;
  }
}
