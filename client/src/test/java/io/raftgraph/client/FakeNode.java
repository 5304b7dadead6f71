package io.raftgraph.client;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.raftgraph.protocol.ClusterIdHeader;
import io.raftgraph.protocol.DeadlineHeader;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/** A gRPC server on loopback with scripted answers to routing requests and batched calls. */
final class FakeNode implements ServerInterceptor {
  static final long CLUSTER_TIME_MS = 1_000_000_000;

  final int id;
  final List<Optional<String>> clusterIdHeaders = new CopyOnWriteArrayList<>();
  final List<String> deadlineHeaders = new CopyOnWriteArrayList<>();
  final List<BatchRequest> batches = new CopyOnWriteArrayList<>();

  final List<StreamObserver<BatchResponse>> streams = new CopyOnWriteArrayList<>();

  /** Returns null to leave a call unanswered. */
  volatile Function<BatchCall, BatchResult.Builder> responder = this::createSuccess;

  final AtomicInteger routingRequestCount = new AtomicInteger();
  final AtomicInteger stallRefusalCount = new AtomicInteger();
  volatile boolean paused;
  volatile String requiredAuthorization;
  private final Supplier<RoutingResponse> routing;
  private final int port;
  private Server server;

  FakeNode(int id, Supplier<RoutingResponse> routing) throws IOException {
    this.id = id;
    this.routing = routing;
    server = startServer(0);
    port = server.getPort();
  }

  /** Listens on the same port again after {@link #crash}. */
  void restart() throws IOException, InterruptedException {
    server.awaitTermination();
    server = startServer(port);
  }

  private Server startServer(int listenPort) throws IOException {
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort))
        .directExecutor()
        .addService(new Graph())
        .addService(new Cluster())
        .intercept(this)
        .build()
        .start();
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  List<BatchCall> getCalls() {
    return batches.stream().flatMap(batch -> batch.getCallsList().stream()).toList();
  }

  void crash() {
    server.shutdownNow();
  }

  /** The version in the response is this node's id. A get also echoes the key. */
  BatchResult.Builder createSuccess(BatchCall call) {
    if (call.hasTraverse()) {
      return BatchResult.newBuilder().setTraverse(createTraversal(call.getTraverse()));
    }
    if (call.hasMultiRead()) {
      MultiReadResponse.Builder response = MultiReadResponse.newBuilder();
      for (ReadRequest read : call.getMultiRead().getReadsList()) {
        response.addResultsBuilder().setTraverse(createTraversal(read.getTraverse()));
      }
      return BatchResult.newBuilder().setMultiRead(response);
    }
    return call.hasWrite()
        ? BatchResult.newBuilder()
            .setWrite(
                WriteResponse.newBuilder().addResults(MutationResult.newBuilder().setVersion(id)))
        : BatchResult.newBuilder()
            .setGet(
                GetResponse.newBuilder()
                    .setVersion(id)
                    .addProperties(
                        Elements.createProperty("key", call.getGet().getVertex().getKey())));
  }

  /** Has this node's id in {@code edges_examined}, and echoes the first label as the page token. */
  private TraverseResponse createTraversal(TraverseRequest request) {
    return TraverseResponse.newBuilder()
        .setEdgesExamined(id)
        .setNextPageToken(request.getSteps(0).getLabels(0))
        .build();
  }

  static BatchResult.Builder createFailure(ErrorCode code) {
    return BatchResult.newBuilder().setError(Errors.createDetail(code, "scripted"));
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    clusterIdHeaders.add(Optional.ofNullable(headers.get(ClusterIdHeader.KEY)));
    Optional.ofNullable(headers.get(DeadlineHeader.KEY)).ifPresent(deadlineHeaders::add);
    if (Objects.equals(
        requiredAuthorization,
        headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER)))) {
      return next.startCall(call, headers);
    }
    var refusal =
        GrpcErrors.toStatusException(Errors.createDetail(ErrorCode.UNAUTHENTICATED, "scripted"));
    call.close(refusal.getStatus(), refusal.getTrailers());
    return new ServerCall.Listener<>() {};
  }

  private final class Cluster extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void getRouting(RoutingRequest request, StreamObserver<RoutingResponse> responses) {
      routingRequestCount.incrementAndGet();
      if (!paused) {
        responses.onNext(routing.get());
        responses.onCompleted();
      }
    }

    @Override
    public void status(StatusRequest request, StreamObserver<StatusResponse> responses) {
      if (stallRefusalCount.getAndDecrement() > 0) {
        responses.onError(GrpcErrors.toStatusException(Errors.STALL_REFUSAL));
        return;
      }
      responses.onNext(
          StatusResponse.newBuilder().addNodes(NodeStatus.newBuilder().setId(id)).build());
      responses.onCompleted();
    }
  }

  private final class Graph extends GraphServiceGrpc.GraphServiceImplBase {
    @Override
    public StreamObserver<BatchRequest> batch(StreamObserver<BatchResponse> responses) {
      answerBatch(BatchRequest.getDefaultInstance(), responses);
      streams.add(responses);
      return new StreamObserver<>() {
        @Override
        public void onNext(BatchRequest batch) {
          batches.add(batch);
          answerBatch(batch, responses);
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }

    private void answerBatch(BatchRequest batch, StreamObserver<BatchResponse> responses) {
      if (paused) {
        return;
      }
      BatchResponse.Builder response =
          BatchResponse.newBuilder()
              .setIndexDeclared(routing.get().hasTraversalIndex())
              .setIndexReady(routing.get().getReadyIndexNodesList().contains(id))
              .setRoutingVersion(routing.get().getRoutingVersion())
              .setClusterTimeMs(routing.get().getClusterTimeMs());
      for (BatchCall call : batch.getCallsList()) {
        BatchResult.Builder result = responder.apply(call);
        if (result != null) {
          response.addResults(0, result.setId(call.getId()));
        }
      }
      responses.onNext(response.build());
    }
  }
}
