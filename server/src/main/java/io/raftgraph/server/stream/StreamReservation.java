package io.raftgraph.server.stream;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.SendBudget;

/** Charges the unsent large batches of one stream to a budget. Confined to its loop. */
final class StreamReservation {
  static final ErrorDetail REFUSAL =
      Errors.createDetail(
          ErrorCode.OVERLOADED,
          "unread responses exceed the limit of this connection or node; resume from the last token with backoff");

  /** Smaller batches are bounded by the number of streams, and so are never refused. */
  private static final int FREE_BYTES_PER_BATCH = 64 << 10;

  private final SendBudget budget;
  private long reservedBytes;

  StreamReservation(SendBudget budget) {
    this.budget = budget;
  }

  /** Returns false if the stream must end with {@link #REFUSAL} instead of sending the batch. */
  boolean tryReserve(int batchBytes) {
    if (batchBytes <= FREE_BYTES_PER_BATCH) {
      return true;
    }
    if (budget.isExhausted()) {
      return false;
    }
    reservedBytes += budget.reserve(batchBytes);
    return true;
  }

  void releaseAll() {
    budget.release(reservedBytes);
    reservedBytes = 0;
  }
}
