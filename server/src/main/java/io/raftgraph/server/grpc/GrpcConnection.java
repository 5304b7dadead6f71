package io.raftgraph.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.connection.ConnectionLimiter;
import io.raftgraph.server.connection.TrackedConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state that the calls of one gRPC connection share. Confined to the connection's loop. */
public final class GrpcConnection {
  private static final Attributes.Key<GrpcConnection> KEY = Attributes.Key.create("connection");

  /** A call releases its budget only when it has sent all. Less than this may be heartbeats. */
  private static final long MIN_PROGRESS_BYTES = 1 << 20;

  private final SendBudget totalBudget;
  private final SendBudget sendBudget;
  private final ArrayDeque<Runnable> queuedSends = new ArrayDeque<>();
  private final PacedFlusher flusher = new PacedFlusher(this::runQueuedSends);
  private final @Nullable TrackedConnection connection;
  private @Nullable TrackedConnection unauthenticatedConnection;
  private final @Nullable ClientPings pings;

  private GrpcConnection(SendBudget totalBudget, @Nullable TrackedConnection connection) {
    this.totalBudget = totalBudget;
    this.sendBudget = totalBudget.createConnectionBudget();
    this.connection = connection;
    this.unauthenticatedConnection = connection;
    this.pings = connection == null ? null : ClientPings.install(connection.getPipeline());
  }

  /**
   * Returns a filter that attaches an instance to each connection that {@code limiter} admitted.
   * While half of {@code nodeBudget} is used, it closes the connections that have read none of
   * their large responses for {@code stallTimeout}. Otherwise consumers may pause for any time.
   */
  static ServerTransportFilter createFilter(
      ConnectionLimiter limiter, SendBudget nodeBudget, Duration stallTimeout) {
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        TrackedConnection connection =
            limiter.findConnection(
                requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)),
                requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        SendBudget totalBudget = nodeBudget.createSubtotal();
        if (connection != null) {
          EmptyFlushFilter.install(connection.getPipeline());
          connection.scheduleCloseCheck(
              stallTimeout,
              writtenBytes ->
                  totalBudget.pollStalled()
                      && writtenBytes < MIN_PROGRESS_BYTES
                      && nodeBudget.isHalfUsed());
        }
        return attributes.toBuilder().set(KEY, new GrpcConnection(totalBudget, connection)).build();
      }
    };
  }

  public static GrpcConnection of(ServerCall<?, ?> call) {
    return requireNonNull(call.getAttributes().get(KEY));
  }

  /** Counts the HTTP/2 streams of {@code channel}, including those that only the node has ended. */
  static int countStreams(Channel channel) {
    Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
    return handler == null ? 0 : handler.connection().numActiveStreams();
  }

  /** Called while a call starts. Returns null if the connection closed during its handshake. */
  @Nullable DirectMessageWriter createDirectWriter() {
    return connection == null ? null : new DirectMessageWriter(connection.getPipeline());
  }

  /** Like {@link #createDirectWriter}. */
  @Nullable DirectMessageReader createDirectReader(DirectMessageReader.Receiver receiver) {
    return connection == null ? null : new DirectMessageReader(connection.getPipeline(), receiver);
  }

  /** Completes with whether the client has answered a PING in time. */
  CompletableFuture<Boolean> pingClient() {
    return pings == null ? CompletableFuture.completedFuture(false) : pings.sendPing();
  }

  SendBudget createBatchBudget() {
    return totalBudget.createConnectionBudget();
  }

  public SendBudget getSendBudget() {
    return sendBudget;
  }

  /**
   * Runs {@code send} together with the connection's other responses, which then share a socket
   * write.
   */
  void queueSend(Runnable send) {
    queuedSends.add(send);
    flusher.requestFlush();
  }

  void markAuthenticated() {
    if (unauthenticatedConnection != null) {
      unauthenticatedConnection.markAuthenticated();
      unauthenticatedConnection = null;
    }
  }

  private void runQueuedSends() {
    while (!queuedSends.isEmpty()) {
      queuedSends.remove().run();
    }
  }
}
