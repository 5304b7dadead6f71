package io.raftgraph.testing.history;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a request.
 *
 * @param result the response, or an {@link ErrorDetail}
 */
public record Operation(long startNs, long endNs, Message request, Message result) {
  /** Returns whether this is a write or a policy change that may or may not have taken effect. */
  public boolean isAmbiguous() {
    return (request instanceof WriteRequest
            || request instanceof EdgeTtl
            || request instanceof UpdateRetentionRequest)
        && (hasFailedWith(ErrorCode.OUTCOME_UNKNOWN) || hasFailedWith(ErrorCode.PARTIALLY_APPLIED));
  }

  /** Returns whether this is a write whose acknowledgement covers the in halves of its edges. */
  public boolean awaitsInHalves() {
    return request instanceof WriteRequest write
        && (write.getWaitFor() == WriteRequest.WaitFor.BOTH_HALVES
            || write.getMutationsList().stream()
                .anyMatch(
                    mutation ->
                        mutation.hasDeleteVertex()
                            || mutation.hasDeleteEdges()
                            || mutation.getDeleteEdge().getErase()));
  }

  public boolean hasFailedWith(ErrorCode code) {
    return result instanceof ErrorDetail error && error.getCode() == code;
  }

  /** Returns the results of a write's mutations, or an empty list if it reported none. */
  List<MutationResult> getMutationResults() {
    return switch (result) {
      case WriteResponse response -> response.getResultsList();
      case ErrorDetail error -> error.getResultsList();
      default -> List.of();
    };
  }

  static String formatMessage(@Nullable Message message) {
    return message == null
        ? "nothing"
        : "{ " + TextFormat.printer().emittingSingleLine(true).printToString(message) + "}";
  }

  @Override
  public String toString() {
    return "[%,d..%,d ns] %s -> %s"
        .formatted(startNs, endNs, formatMessage(request), formatMessage(result));
  }
}
