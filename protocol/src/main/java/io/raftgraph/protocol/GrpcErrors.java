package io.raftgraph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Carries an {@link ErrorDetail} in the status and trailers of a failed gRPC call. */
public final class GrpcErrors {
  private static final Metadata.Key<ErrorDetail> DETAIL_KEY =
      Metadata.Key.of(
          "raftgraph-error-bin", ProtoUtils.metadataMarshaller(ErrorDetail.getDefaultInstance()));

  /**
   * Clients accept 8 KiB of trailers by default. The rest is for the names and the other fields.
   */
  private static final int MAX_TRAILER_VALUE_BYTES = 7 << 10;

  /** The message is sent twice, and must leave room for the bitmap of the largest write. */
  private static final int MAX_ENCODED_MESSAGE_BYTES = 2 << 10;

  private GrpcErrors() {}

  /** Returns the status and trailers of {@code detail}, shortened to fit every client's limit. */
  public static StatusRuntimeException toStatusException(ErrorDetail detail) {
    String message = truncateMessage(detail.getMessage());
    ErrorDetail shortened = detail.toBuilder().setMessage(message).build();
    int base64Bytes = shortened.getSerializedSize() * 4 / 3;
    boolean fits =
        base64Bytes + message.codePoints().map(GrpcErrors::getEncodedSize).sum()
            <= MAX_TRAILER_VALUE_BYTES;
    Metadata trailers = new Metadata();
    trailers.put(DETAIL_KEY, fits ? shortened : summarizeResults(shortened));
    return toStatus(detail.getCode())
        .withDescription(detail.getCode() + ": " + message)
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

  private static String truncateMessage(String message) {
    int encodedBytes = 0;
    for (int end = 0; end < message.length(); end = message.offsetByCodePoints(end, 1)) {
      encodedBytes += getEncodedSize(message.codePointAt(end));
      if (encodedBytes > MAX_ENCODED_MESSAGE_BYTES) {
        return message.substring(0, end) + "...";
      }
    }
    return message;
  }

  /** Returns the size of {@code codePoint} in a status description, which is percent-encoded. */
  private static int getEncodedSize(int codePoint) {
    boolean isLiteral = codePoint >= ' ' && codePoint < '~' && codePoint != '%';
    return isLiteral ? 1 : 3 * Character.toString(codePoint).getBytes(UTF_8).length;
  }

  private static ErrorDetail summarizeResults(ErrorDetail detail) {
    byte[] bitmap = new byte[(detail.getResultsCount() + Byte.SIZE - 1) / Byte.SIZE];
    Set<ErrorCode> codes = EnumSet.noneOf(ErrorCode.class);
    for (int index = 0; index < detail.getResultsCount(); index++) {
      MutationResult result = detail.getResults(index);
      if (result.getOutcome() == MutationResult.Outcome.FAILED) {
        bitmap[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
        codes.add(result.getErrorCode());
      }
    }
    return detail.toBuilder()
        .clearResults()
        .setFailedMutationBitmap(ByteString.copyFrom(bitmap))
        .addAllFailedMutationCodes(codes)
        .build();
  }

  private static Status toStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED, TOKEN_INVALID -> Status.INVALID_ARGUMENT;
      case CONDITION_FAILED, TOKEN_HISTORY_MISMATCH, FENCED -> Status.FAILED_PRECONDITION;
      case REQUEST_ID_REUSED -> Status.ALREADY_EXISTS;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case CANCELLED -> Status.CANCELLED;
      case INTERNAL -> Status.INTERNAL;
      case NO_QUORUM, UNAVAILABLE, REPLICA_TOO_STALE -> Status.UNAVAILABLE;
      case OVERLOADED, STORAGE_FULL -> Status.RESOURCE_EXHAUSTED;
      case PARTIALLY_APPLIED -> Status.ABORTED;
      case TOKEN_EXPIRED -> Status.OUT_OF_RANGE;
      default -> Status.UNKNOWN;
    };
  }
}
