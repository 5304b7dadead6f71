package io.raftgraph.protocol;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;

/** A failure with a documented {@link ErrorCode}. */
public class RaftGraphException extends RuntimeException {
  private final ErrorDetail detail;

  public RaftGraphException(ErrorCode code, String message) {
    this(Errors.createDetail(code, message));
  }

  public RaftGraphException(ErrorDetail detail) {
    // No stack trace: the failure is usually remote, and a refusal must be cheap under overload.
    super(detail.getCode() + ": " + detail.getMessage(), null, true, false);
    this.detail = detail;
  }

  public ErrorCode getCode() {
    return detail.getCode();
  }

  public ErrorDetail getDetail() {
    return detail;
  }
}
