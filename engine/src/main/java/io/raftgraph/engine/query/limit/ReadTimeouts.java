package io.raftgraph.engine.query.limit;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;

/** Ends a read at its deadline, on the coordinator and on the shards. */
public final class ReadTimeouts {
  public static final ErrorDetail TIMEOUT =
      Errors.createDetail(
          ErrorCode.UNAVAILABLE,
          "the read did not finish within timeout_ms; raise it, or narrow the request");

  private ReadTimeouts() {}

  public static void checkDeadline(long nowNs, long deadlineNs) {
    if (nowNs > deadlineNs) {
      throw new RaftGraphException(TIMEOUT);
    }
  }
}
