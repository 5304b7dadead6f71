package io.raftgraph.client;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Turns the reads of a {@link MultiReadRequest} into separate calls, so that each can be routed to
 * its own shard and retried by itself. {@link ReadGroup} joins them for an index node.
 */
final class MultiReads {
  private MultiReads() {}

  static CompletableFuture<MultiReadResponse> sendReads(
      MultiReadRequest request, Function<TypedCall<?>, CompletableFuture<?>> sender) {
    List<TypedCall<?>> calls = new ArrayList<>();
    try {
      Limits.checkReadCount(request.getReadsCount());
      request.getReadsList().forEach(read -> calls.add(createCall(read, calls.size())));
    } catch (RaftGraphException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<MultiReadResponse.Builder> response =
        CompletableFuture.completedFuture(MultiReadResponse.newBuilder());
    for (TypedCall<?> call : calls) {
      response =
          response.thenCombine(
              sender
                  .apply(call)
                  .thenApply(result -> createResult(call.type(), result))
                  .exceptionally(MultiReads::createErrorResult),
              MultiReadResponse.Builder::addResults);
    }
    return response.thenApply(MultiReadResponse.Builder::build);
  }

  private static TypedCall<?> createCall(ReadRequest read, int index) {
    return switch (read.getRequestCase()) {
      case GET -> TypedCall.of(read.getGet());
      case TRAVERSE -> TypedCall.of(read.getTraverse());
      case FIND_PATHS -> TypedCall.of(read.getFindPaths());
      case SUBGRAPH -> TypedCall.of(read.getSubgraph());
      case SCAN_VERTICES -> TypedCall.of(read.getScanVertices());
      case REQUEST_NOT_SET ->
          throw new RaftGraphException(
              ErrorCode.INVALID_ARGUMENT, "reads[" + index + "] needs exactly one request");
    };
  }

  private static ReadResult createResult(CallType type, Object response) {
    return ReadResult.newBuilder()
        .setField(ReadResult.getDescriptor().findFieldByNumber(type.batchFieldNumber), response)
        .build();
  }

  private static ReadResult createErrorResult(Throwable failure) {
    if (failure.getCause() instanceof RaftGraphException cause) {
      return ReadResult.newBuilder().setError(cause.getDetail()).build();
    }
    throw new CompletionException(failure.getCause());
  }
}
