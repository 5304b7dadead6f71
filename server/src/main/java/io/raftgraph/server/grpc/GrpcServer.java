package io.raftgraph.server.grpc;

import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServiceDescriptor;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.BytesMarshaller;
import io.raftgraph.protocol.DeadlineHeader;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.connection.ConnectionLimiter;
import io.raftgraph.server.connection.DirectSocket;
import io.raftgraph.server.connection.LingeringClose;
import io.raftgraph.server.loop.Sockets;
import io.raftgraph.server.security.TlsContexts;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.regex.Pattern;

/**
 * The gRPC listener. Handlers run on the loop of their connection and exchange encoded messages, so
 * a response that the engine encoded is never parsed.
 */
public final class GrpcServer {
  /** Above the request limit, so that a moderately oversized request gets LIMIT_EXCEEDED. */
  private static final int MAX_MESSAGE_BYTES = 16 << 20;

  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
  private static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final int MAX_READS_PER_POLL = 4;
  private static final long KEEPALIVE_SECONDS = 60;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

  private static final Pattern CLIENT_INPUT =
      Pattern.compile("(?s)(HTTP/1.x request|received bytes|first 5 bytes|SSL/TLS record):.*");

  /** A field, because java.util.logging would discard an unreferenced logger with its filter. */
  private static final Logger TRANSPORT_LOG = Logger.getLogger("io.grpc.netty.NettyServerHandler");

  private static final Logger CONNECTION_LOG =
      Logger.getLogger("io.grpc.netty.NettyServerTransport.connections");

  static {
    // Netty quotes the first line or bytes of a client that does not speak HTTP/2 or TLS.
    CONNECTION_LOG.setFilter(
        record -> {
          Throwable failure = record.getThrown();
          if (failure != null) {
            record.setThrown(null);
            record.setMessage(
                record.getMessage()
                    + ": "
                    + CLIENT_INPUT.matcher(failure.toString()).replaceFirst("$1"));
          }
          return true;
        });
    // gRPC warns of each unsent response to a client that has cancelled or disconnected.
    TRANSPORT_LOG.setFilter(
        record ->
            !(record.getThrown() instanceof Http2Exception e
                && e.error() == Http2Error.STREAM_CLOSED));
  }

  private final ApiContext api;
  private final HealthStatusManager health = new HealthStatusManager();
  private final Server server;
  private final Set<BatchListener> batchStreams = ConcurrentHashMap.newKeySet();
  private final ConnectionLimiter limiter =
      ConnectionLimiter.createForClients(GrpcConnection::countStreams);
  private final LongAdder openUnaryCallCount = new LongAdder();
  private List<LingeringClose> closingConnections = List.of();
  private volatile boolean acceptsBatches;

  /**
   * Creates the server for every service of the schema.
   *
   * @param streamHandlers the handlers of server-streaming methods, by full method name
   */
  public GrpcServer(ApiContext api, Map<String, ServerCallHandler<byte[], Slice>> streamHandlers) {
    this.api = api;
    Map<String, ServerCallHandler<byte[], Slice>> handlers = new HashMap<>(streamHandlers);
    handlers.put(
        GraphServiceGrpc.getBatchMethod().getFullMethodName(),
        (call, headers) -> openCall(call, () -> openBatchStream(call, headers)));
    for (ApiMethod method : ApiMethods.ALL) {
      if (method.isUnary()) {
        handlers.put(
            method.grpcMethod().getFullMethodName(),
            (call, headers) ->
                openCall(
                    call,
                    () ->
                        new UnaryListener(
                            api.getCurrentDispatcher(),
                            method,
                            call,
                            GrpcConnection.of(call),
                            DeadlineHeader.parseTimeMs(headers.get(DeadlineHeader.KEY)),
                            openUnaryCallCount)));
      }
    }
    NettyServerBuilder builder = createBuilder(api, limiter);
    ApiMethods.SERVICES.forEach(service -> builder.addService(bindService(service, handlers)));
    server =
        builder
            .addService(health.getHealthService())
            .addService(ProtoReflectionServiceV1.newInstance())
            .addService(createAlphaReflection())
            .build();
    setReady(false);
  }

  public void start() {
    try {
      server.start();
    } catch (IOException e) {
      throw ServerSettings.GRPC.createBindFailure(
          api.settings(), Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  /**
   * Starts to accept batch streams. Until then, clients use other nodes or hold their requests,
   * which would otherwise take the CPU from the opening of the replicas that they wait for.
   */
  public void startAcceptingBatches() {
    acceptsBatches = true;
  }

  private ServerCall.Listener<byte[]> openBatchStream(
      ServerCall<byte[], Slice> call, Metadata headers) {
    if (!acceptsBatches) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "this node is starting or is not yet in a cluster; retry, or use another node");
    }
    BatchListener listener =
        new BatchListener(api, call, BatchOptions.parseHeaders(headers)).open();
    batchStreams.add(listener);
    listener.getCompletion().thenRun(() -> batchStreams.remove(listener));
    return listener;
  }

  /** Closes {@code call} with the error of {@code createListener}, if that throws one. */
  private static ServerCall.Listener<byte[]> openCall(
      ServerCall<byte[], Slice> call, Supplier<ServerCall.Listener<byte[]>> createListener) {
    try {
      return createListener.get();
    } catch (RaftGraphException e) {
      GuardedCall.closeWithError(call, e.getDetail());
      return new ServerCall.Listener<>() {};
    }
  }

  /** Sets the answer of the health service. */
  public void setReady(boolean isReady) {
    health.setStatus(
        HealthStatusManager.SERVICE_NAME_ALL_SERVICES,
        isReady ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
  }

  /** A call is open until its trailers are written to the socket. */
  public boolean hasOpenUnaryCalls() {
    return openUnaryCallCount.sum() > 0;
  }

  /** Refuses new connections and calls. Open calls continue until the loops stop. */
  public void stopAccepting() {
    closingConnections = limiter.listChannels().stream().map(LingeringClose::install).toList();
    server.shutdown();
  }

  /**
   * Ends all connections after {@link #stopAccepting}. The result completes once their clients have
   * closed them.
   */
  private CompletableFuture<Void> closeConnections() {
    return CompletableFuture.allOf(
        closingConnections.stream()
            .map(LingeringClose::closeConnection)
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Ends all batch streams, and then all connections. The result completes once the clients have
   * read their responses.
   */
  public CompletableFuture<?> closeBatchStreams() {
    batchStreams.forEach(BatchListener::closeStream);
    return CompletableFuture.allOf(
            batchStreams.stream()
                .map(BatchListener::getCompletion)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> closeConnections());
  }

  /** Python's reflection client and older tools know only v1alpha. */
  @SuppressWarnings("deprecation")
  private static BindableService createAlphaReflection() {
    return ProtoReflectionService.newInstance();
  }

  private static NettyServerBuilder createBuilder(ApiContext api, ConnectionLimiter limiter) {
    TlsContexts tls = api.tls();
    return NettyServerBuilder.forAddress(
            api.settings().get(ServerSettings.GRPC.listenAddress()).resolve())
        .channelFactory(() -> createServerChannel(limiter))
        .bossEventLoopGroup(api.loops().get(0).getIoLoop())
        .workerEventLoopGroup(api.loops().createGroup())
        .directExecutor()
        .sslContext(tls == null ? null : tls.grpc())
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
        .handshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .maxConnectionIdle(
            api.settings().get(ServerSettings.CONNECTION_IDLE_TIMEOUT).toNanos(),
            TimeUnit.NANOSECONDS)
        .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .permitKeepAliveTime(1, TimeUnit.SECONDS)
        .permitKeepAliveWithoutCalls(true)
        .intercept(new GuardInterceptor(api))
        .addTransportFilter(
            GrpcConnection.createFilter(
                limiter,
                api.sendBudget(),
                api.settings().get(ServerSettings.CONNECTION_IDLE_TIMEOUT)))
        .addStreamTracerFactory(
            new ServerStreamTracer.Factory() {
              @Override
              public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
                return new ReceiveTracer(api.receiveBudget());
              }
            });
  }

  private static ServerChannel createServerChannel(ConnectionLimiter limiter) {
    ServerChannel channel = Sockets.createServerChannel(limiter);
    channel
        .pipeline()
        .addLast(DirectSocket.createInstaller(DirectMessageReader.FRAMING, MAX_READS_PER_POLL));
    return channel;
  }

  private static ServerServiceDefinition bindService(
      ServiceDescriptor service, Map<String, ServerCallHandler<byte[], Slice>> handlers) {
    List<MethodDescriptor<byte[], Slice>> methods =
        service.getMethods().stream()
            .filter(method -> handlers.containsKey(method.getFullMethodName()))
            .map(
                method ->
                    method.toBuilder(BytesMarshaller.INSTANCE, SliceMarshaller.INSTANCE).build())
            .toList();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(service.getName())
            .setSchemaDescriptor(service.getSchemaDescriptor());
    methods.forEach(descriptor::addMethod);
    ServerServiceDefinition.Builder definition =
        ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(
        method -> definition.addMethod(method, handlers.get(method.getFullMethodName())));
    return definition.build();
  }
}
