package io.raftgraph.protocol;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import org.jspecify.annotations.Nullable;

/** Carries an {@link ErrorDetail} in the status and trailers of a failed gRPC call. */
public final class GrpcErrors {
  private static final Metadata.Key<ErrorDetail> DETAIL_KEY =
      Metadata.Key.of(
          "raftgraph-error-bin", ProtoUtils.metadataMarshaller(ErrorDetail.getDefaultInstance()));

  private GrpcErrors() {}

  public static StatusRuntimeException toStatusException(ErrorDetail detail) {
    Metadata trailers = new Metadata();
    trailers.put(DETAIL_KEY, detail);
    return toStatus(detail.getCode())
        .withDescription(detail.getCode() + ": " + detail.getMessage())
        .asRuntimeException(trailers);
  }

  /**
   * Returns the detail that a node attached to {@code failure}, or null for a transport failure,
   * after which the outcome of a write is unknown.
   */
  public static @Nullable ErrorDetail findDetail(Throwable failure) {
    Metadata trailers = Status.trailersFromThrowable(failure);
    return trailers == null ? null : trailers.get(DETAIL_KEY);
  }

  private static Status toStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED, TOKEN_INVALID -> Status.INVALID_ARGUMENT;
      case CONDITION_FAILED, TOKEN_HISTORY_MISMATCH, FENCED -> Status.FAILED_PRECONDITION;
      case REQUEST_ID_REUSED -> Status.ALREADY_EXISTS;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case NO_QUORUM, UNAVAILABLE, REPLICA_TOO_STALE -> Status.UNAVAILABLE;
      case OVERLOADED, STORAGE_FULL -> Status.RESOURCE_EXHAUSTED;
      case PARTIALLY_APPLIED -> Status.ABORTED;
      case TOKEN_EXPIRED -> Status.OUT_OF_RANGE;
      default -> Status.UNKNOWN;
    };
  }
}
