package io.raftgraph.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A request message with what is needed to route it and to parse its response.
 *
 * @param vertex the vertex whose shard should receive the request
 * @param timeoutMs 0 selects the client's timeout
 * @param isResent whether an earlier call may have sent this write
 */
record TypedCall<R>(
    CallType type,
    MessageLite request,
    VertexId vertex,
    int timeoutMs,
    Consistency consistency,
    Parser<R> parser,
    boolean isResent) {

  private TypedCall(
      CallType type,
      MessageLite request,
      VertexId vertex,
      int timeoutMs,
      Consistency consistency,
      Parser<R> parser) {
    this(type, request, vertex, timeoutMs, consistency, parser, false);
  }

  static TypedCall<WriteResponse> of(WriteRequest request, boolean isResent) {
    VertexId vertex =
        request.getMutationsCount() == 0
            ? VertexId.getDefaultInstance()
            : Mutations.getDecidingVertex(request.getMutations(0));
    return new TypedCall<>(
        CallType.WRITE,
        request,
        vertex,
        request.getTimeoutMs(),
        Consistency.LEADER,
        WriteResponse.parser(),
        isResent);
  }

  static TypedCall<GetResponse> of(GetRequest request) {
    VertexId vertex = request.hasEdge() ? request.getEdge().getSource() : request.getVertex();
    return new TypedCall<>(
        CallType.GET,
        request,
        vertex,
        request.getTimeoutMs(),
        request.getConsistency(),
        GetResponse.parser());
  }

  static TypedCall<TraverseResponse> of(TraverseRequest request) {
    VertexId vertex =
        request.getStartCount() == 0 ? VertexId.getDefaultInstance() : request.getStart(0);
    return new TypedCall<>(
        CallType.TRAVERSE,
        request,
        vertex,
        request.getTimeoutMs(),
        request.getConsistency(),
        TraverseResponse.parser());
  }

  static TypedCall<FindPathsResponse> of(FindPathsRequest request) {
    return new TypedCall<>(
        CallType.FIND_PATHS,
        request,
        request.getStart(),
        request.getTimeoutMs(),
        request.getConsistency(),
        FindPathsResponse.parser());
  }

  static TypedCall<SubgraphResponse> of(SubgraphRequest request) {
    return new TypedCall<>(
        CallType.SUBGRAPH,
        request,
        request.getStart(),
        request.getTimeoutMs(),
        request.getConsistency(),
        SubgraphResponse.parser());
  }

  static TypedCall<ScanVerticesResponse> of(ScanVerticesRequest request) {
    // Any node can coordinate a page. Hashing the page token spreads the pages over the nodes.
    VertexId vertex = Elements.createVertexId(request.getLabel(), request.getPageToken());
    return new TypedCall<>(
        CallType.SCAN_VERTICES,
        request,
        vertex,
        request.getTimeoutMs(),
        request.getConsistency(),
        ScanVerticesResponse.parser());
  }

  /** Returns a handler that completes {@code future} on {@code executor}. */
  ResponseHandler createHandler(
      CompletableFuture<R> future, Executor executor, ClusterClock clock) {
    // A retry request without a time would count as a new write, however late it is sent.
    LongSupplier startTimeMs =
        request instanceof WriteRequest write && write.getFirstAttemptTimeMs() == 0
            ? clock.captureTime()
            : null;
    return new ResponseHandler() {
      @Override
      public void onResponse(byte[] bytes, int offset, int length) {
        byte[] response = Arrays.copyOfRange(bytes, offset, offset + length);
        runCompletion(() -> parseResponse(response, future));
      }

      @Override
      public void onError(ErrorDetail error) {
        runCompletion(() -> future.completeExceptionally(createException(error, startTimeMs)));
      }

      private void runCompletion(Runnable completion) {
        try {
          executor.execute(completion);
        } catch (RuntimeException rejection) {
          future.completeExceptionally(rejection);
        }
      }
    };
  }

  private void parseResponse(byte[] response, CompletableFuture<R> future) {
    try {
      future.complete(parser.parseFrom(response));
    } catch (InvalidProtocolBufferException failure) {
      future.completeExceptionally(new UncheckedIOException(failure));
    }
  }

  private RaftGraphException createException(
      ErrorDetail error, @Nullable LongSupplier startTimeMs) {
    boolean incomplete =
        error.getCode() == ErrorCode.OUTCOME_UNKNOWN
            || error.getCode() == ErrorCode.PARTIALLY_APPLIED;
    return incomplete && request instanceof WriteRequest write
        ? new IncompleteWriteException(
            error,
            startTimeMs == null
                ? write
                : write.toBuilder().setFirstAttemptTimeMs(startTimeMs.getAsLong()).build())
        : new RaftGraphException(error);
  }
}
