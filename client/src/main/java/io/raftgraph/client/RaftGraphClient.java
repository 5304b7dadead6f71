package io.raftgraph.client;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.SchemaServiceGrpc;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A thread-safe client that routes each write to its shard's leader and each read to a fast
 * replica, batches concurrent requests, and retries until the request's timeout.
 *
 * <p>A blocking method throws {@link RaftGraphException}, and the future of an async method fails
 * with it. Cancelling a future or interrupting a thread does not cancel the request.
 */
public final class RaftGraphClient implements AutoCloseable {
  private final ClientThreads threads;
  private final boolean ownsThreads;
  private final EventLoop loop;
  private final CallbackQueue callbacks;
  private final long timeoutMs;
  private final ChannelPool channels;
  private final TopologyTracker tracker;
  private final CallDispatcher dispatcher;
  private final UnaryCaller unaryCaller;
  private final WriteIdentities identities;
  private final AtomicBoolean closed = new AtomicBoolean();

  RaftGraphClient(ClientBuilder options) {
    ownsThreads = options.threads == null;
    threads = options.threads == null ? new ClientThreads(1) : options.threads;
    loop = threads.getNextLoop();
    callbacks = new CallbackQueue(options.callbackExecutor, options.maxInFlightBytes);
    timeoutMs = options.timeout.toMillis();
    channels =
        new ChannelPool(
            loop,
            options.credentials,
            options.sslContext,
            options.token,
            options.rack != null,
            options.acceptsCompactResults,
            options.isBulk);
    tracker = new TopologyTracker(loop, channels, options.addresses, timeoutMs);
    dispatcher = new CallDispatcher(loop, channels, tracker, callbacks, options);
    unaryCaller = new UnaryCaller(loop, channels, tracker, closed::get);
    identities = new WriteIdentities(tracker::getClusterTimeMs);
  }

  /** Connects with default options to {@code addresses}: {@code HOST:PORT[,...]} of any nodes. */
  public static RaftGraphClient connect(String addresses) {
    return newBuilder(List.of(addresses.split(","))).connect();
  }

  public static ClientBuilder newBuilder(List<String> addresses) {
    return new ClientBuilder(addresses);
  }

  public WriteResponse write(Mutation... mutations) {
    return write(Mutations.createRequest(mutations));
  }

  /**
   * Applies {@code request} at most once. Sets its id and first attempt time if it has none.
   *
   * @throws IncompleteWriteException if the write may have been applied, wholly or in part
   */
  public WriteResponse write(WriteRequest request) {
    return sendBlocking(TypedCall.of(request));
  }

  public CompletableFuture<WriteResponse> writeAsync(Mutation... mutations) {
    return writeAsync(Mutations.createRequest(mutations));
  }

  public CompletableFuture<WriteResponse> writeAsync(WriteRequest request) {
    return sendTyped(TypedCall.of(request), callbacks);
  }

  public GetResponse get(VertexId vertex) {
    return get(GetRequest.newBuilder().setVertex(vertex).build());
  }

  public GetResponse get(GetRequest request) {
    return sendBlocking(TypedCall.of(request));
  }

  public CompletableFuture<GetResponse> getAsync(GetRequest request) {
    return sendTyped(TypedCall.of(request), callbacks);
  }

  public TraverseResponse traverse(TraverseRequest request) {
    return sendBlocking(TypedCall.of(request));
  }

  public CompletableFuture<TraverseResponse> traverseAsync(TraverseRequest request) {
    return sendTyped(TypedCall.of(request), callbacks);
  }

  public FindPathsResponse findPaths(FindPathsRequest request) {
    return sendBlocking(TypedCall.of(request));
  }

  public CompletableFuture<FindPathsResponse> findPathsAsync(FindPathsRequest request) {
    return sendTyped(TypedCall.of(request), callbacks);
  }

  public SubgraphResponse getSubgraph(SubgraphRequest request) {
    return sendBlocking(TypedCall.of(request));
  }

  public CompletableFuture<SubgraphResponse> getSubgraphAsync(SubgraphRequest request) {
    return sendTyped(TypedCall.of(request), callbacks);
  }

  public ScanVerticesResponse scanVertices(ScanVerticesRequest request) {
    return sendBlocking(TypedCall.of(request));
  }

  public CompletableFuture<ScanVerticesResponse> scanVerticesAsync(ScanVerticesRequest request) {
    return sendTyped(TypedCall.of(request), callbacks);
  }

  /**
   * Runs independent reads concurrently. A read that fails after its retries has an {@code error}
   * as its result; this throws only if {@code request} is not a valid list of reads.
   */
  public MultiReadResponse multiRead(MultiReadRequest request) {
    // As in sendBlocking, the calling thread parses the responses.
    List<CompletableFuture<Runnable>> completions = new ArrayList<>();
    return awaitResult(
        () -> {
          CompletableFuture<MultiReadResponse> response =
              sendReads(request, () -> createDeferredQueue(completions));
          completions.forEach(completion -> completion.join().run());
          return response;
        });
  }

  public CompletableFuture<MultiReadResponse> multiReadAsync(MultiReadRequest request) {
    return sendReads(request, () -> callbacks);
  }

  private CompletableFuture<MultiReadResponse> sendReads(
      MultiReadRequest request, Supplier<CallbackQueue> queues) {
    List<PendingCall> admitted = new ArrayList<>();
    CompletableFuture<MultiReadResponse> response =
        MultiReads.sendReads(request, call -> sendTyped(call, queues.get(), admitted::add));
    dispatcher.enqueueReads(admitted);
    return response;
  }

  public StatusResponse getStatus() {
    return call(
        ClusterServiceGrpc.getStatusMethod().toBuilder().setSafe(true).build(),
        StatusRequest.getDefaultInstance());
  }

  public GetSchemaResponse getSchema() {
    return call(
        SchemaServiceGrpc.getGetSchemaMethod().toBuilder().setSafe(true).build(),
        GetSchemaRequest.getDefaultInstance());
  }

  public ApplySchemaResponse applySchema(Schema schema) {
    return applySchema(ApplySchemaRequest.newBuilder().setSchema(schema).build());
  }

  /**
   * Replaces the schema, and returns once every shard enforces it. The cluster first validates the
   * stored data, which may take longer than the client's timeout.
   */
  public ApplySchemaResponse applySchema(ApplySchemaRequest request) {
    return SchemaChanges.applySchema(
        request, timeoutMs, next -> call(SchemaServiceGrpc.getApplySchemaMethod(), next));
  }

  /**
   * Sends an encoded request, with no message objects on either path. Routing, retries and request
   * ids are those of the other methods, and the timeout is the client's.
   *
   * @param vertexHash the {@link ShardRouting#hashVertex} of the request's first vertex
   * @param request is copied before this method returns
   */
  public void sendEncoded(
      CallType type, long vertexHash, WireWriter request, ResponseHandler handler) {
    if (type != CallType.WRITE) {
      submitEncoded(new PendingCall(type, vertexHash, request.toByteArray(), timeoutMs, handler));
      return;
    }
    WriteRequest identity;
    try {
      identity = EncodedWrites.readIdentity(request);
    } catch (IOException e) {
      handler.onError(
          Errors.createDetail(ErrorCode.INVALID_ARGUMENT, "invalid request: " + e.getMessage()));
      return;
    }
    WriteRequest sentIdentity = identities.addIdentity(identity);
    byte[] encoded = EncodedWrites.appendIdentity(request.array(), request.size(), sentIdentity);
    PendingCall call = new PendingCall(type, vertexHash, encoded, timeoutMs, handler);
    WriteIdentities.markWrite(call, identity, sentIdentity, timeMs -> {});
    submitEncoded(call);
  }

  /**
   * Sends {@code reads} as {@link #multiRead} does, with no message objects on either path. Each
   * read gets its own result, and has the client's timeout.
   */
  public void sendEncodedReads(List<EncodedRead> reads) {
    List<PendingCall> admitted = new ArrayList<>(reads.size());
    try {
      for (EncodedRead read : reads) {
        PendingCall call =
            new PendingCall(
                read.type(), read.vertexHash(), read.request(), timeoutMs, read.handler());
        if (admitEncoded(call)) {
          admitted.add(call);
        }
      }
    } finally {
      dispatcher.enqueueReads(admitted);
    }
  }

  private void submitEncoded(PendingCall call) {
    if (admitEncoded(call)) {
      dispatcher.enqueueCall(call);
    }
  }

  private boolean admitEncoded(PendingCall call) {
    ErrorDetail refusal = dispatcher.admitCall(call);
    if (refusal != null) {
      call.handler.onError(refusal);
    }
    return refusal == null;
  }

  /** Calls any unary RPC with the client's timeout. See {@link #callAsync}. */
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return call(method, request, Duration.ofMillis(timeoutMs));
  }

  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return awaitResult(() -> callAsync(method, request, timeout));
  }

  /**
   * Calls any unary RPC once, on the first responsive node. If the connection fails during the
   * call, the error is {@code OUTCOME_UNKNOWN}, or {@code UNAVAILABLE} for a safe {@code method}. A
   * call is sent again only if a node refuses to run it after its own pause, if the node cannot
   * write its audit log, or if the call is safe and gets {@code NO_QUORUM}. In the last two cases,
   * all later attempts prefer other nodes. The future completes on the I/O thread.
   */
  public <Q, R> CompletableFuture<R> callAsync(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return unaryCaller.sendCall(method, request, timeout);
  }

  /** Returns the last routing table that the client fetched. */
  public Topology getTopology() {
    return tracker.getTopology();
  }

  /** Fetches the routing table again. The future completes on the I/O thread. */
  public CompletableFuture<Topology> refreshTopology() {
    return unaryCaller
        .runOnLoop(
            () -> {
              tracker.reconnectFailedChannels();
              return tracker.refreshTopology();
            })
        .thenApply(address -> tracker.getTopology());
  }

  /** Returns the channel to a node, with the client's TLS and token. See {@link #getExecutor}. */
  public Channel getChannel(int nodeId) {
    return channels.getChannel(getTopology().getAddress(nodeId));
  }

  /** Returns the client's I/O thread, which runs the callbacks of its channels. Never block it. */
  public ScheduledExecutorService getExecutor() {
    return loop;
  }

  /** Fails the unanswered requests and closes the connections. */
  @Override
  public void close() {
    if (closed.getAndSet(true) || loop.isShuttingDown()) {
      return;
    }
    loop.execute(
        () -> {
          dispatcher.close();
          channels.close();
          if (ownsThreads) {
            threads.close();
          }
        });
  }

  /**
   * Starts {@code operation} and waits for its result.
   *
   * @throws IllegalStateException on the client's I/O thread, where waiting would deadlock
   */
  public <R> R awaitResult(Supplier<CompletableFuture<R>> operation) {
    if (loop.inEventLoop()) {
      throw new IllegalStateException(
          "a blocking method would deadlock the client's I/O thread; use the async method");
    }
    try {
      return operation.get().join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private <R> R sendBlocking(TypedCall<R> call) {
    List<CompletableFuture<Runnable>> completions = new ArrayList<>(1);
    return awaitResult(
        () -> {
          CompletableFuture<R> result = sendTyped(call, createDeferredQueue(completions));
          completions.forEach(completion -> completion.join().run());
          return result;
        });
  }

  /**
   * Returns a queue for one call, whose completion task it adds to {@code completions}. The calling
   * thread runs it, so that the I/O thread does not parse the response.
   */
  private static CallbackQueue createDeferredQueue(List<CompletableFuture<Runnable>> completions) {
    CompletableFuture<Runnable> completion = new CompletableFuture<>();
    completions.add(completion);
    return CallbackQueue.createUnbounded(completion::complete);
  }

  private <R> CompletableFuture<R> sendTyped(TypedCall<R> call, CallbackQueue queue) {
    return sendTyped(call, queue, dispatcher::enqueueCall);
  }

  private <R> CompletableFuture<R> sendTyped(
      TypedCall<R> original, CallbackQueue queue, Consumer<PendingCall> onAdmitted) {
    TypedCall<R> call =
        original.request() instanceof WriteRequest write
            ? original.withRequest(identities.addIdentity(write))
            : original;
    FutureHandler<R> handler = new FutureHandler<>(call, queue);
    byte[] vertex = call.vertex().toByteArray();
    PendingCall pendingCall =
        new PendingCall(
            call.type(),
            ShardRouting.hashVertex(vertex, 0, vertex.length),
            call.request().toByteArray(),
            call.timeoutMs() == 0 ? timeoutMs : Integer.toUnsignedLong(call.timeoutMs()),
            handler);
    pendingCall.isFollowerRead = call.consistency() == Consistency.FOLLOWER;
    if (original.request() instanceof WriteRequest write) {
      WriteIdentities.markWrite(
          pendingCall, write, (WriteRequest) call.request(), handler::setFirstAttemptTime);
    }
    ErrorDetail refusal = RequestText.findError(call.request(), pendingCall.request);
    if (refusal == null) {
      refusal = dispatcher.admitCall(pendingCall);
    }
    if (refusal == null) {
      onAdmitted.accept(pendingCall);
    } else {
      handler.reportRefusal(refusal, loop);
    }
    return handler.future;
  }
}
