package io.raftgraph.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.connection.TrackedConnection;
import io.raftgraph.server.loop.Sockets;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one HTTP connection, and answers them one at a time in order.
 *
 * <p>A request is routed and authorized from its headers. A refusal is sent at once. The rest of
 * the body is still read and discarded, because many clients read the response only after they have
 * sent everything.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Produces the response for a request body. */
  interface BodyHandler {
    CompletableFuture<FullHttpResponse> handleBody(byte[] body);
  }

  /** A handler that receives the body. For all others, the body is discarded as it arrives. */
  interface BodyReader extends BodyHandler {
    /** Called on the channel's loop when the client no longer waits. */
    default void cancelRequest() {}
  }

  /** JSON needs more bytes than the protobuf encoding, to which the request limit applies. */
  static final int MAX_BODY_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** A half-close and a close look the same, so either cancels a request only after this delay. */
  private static final int CANCELLATION_DELAY_SECONDS = 5;

  private static final AttributeKey<Boolean> CANCELLED =
      AttributeKey.valueOf(HttpConnection.class, "cancelled");
  private static final ErrorDetail BODY_TOO_LARGE =
      Errors.createDetail(
          ErrorCode.LIMIT_EXCEEDED,
          "the request body exceeds the limit of " + MAX_BODY_BYTES + " bytes; split the request");

  private final HttpRouter router;
  private final ReceiveBudget receiveBudget;
  private final SendBudget sendBudget;
  private final Channel channel;
  private final long stallTimeoutMs;
  private final ArrayDeque<HttpObject> unprocessedInput = new ArrayDeque<>();
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private @Nullable BodyHandler bodyHandler;
  private boolean isRefused;
  private boolean isInputClosed;
  private boolean isResponding;
  private boolean isReceiving;
  private boolean isWriting;
  private boolean isAuthenticated;

  /** A browser never half-closes, so the end of its input cancels at once. */
  private boolean isBrowser;

  HttpConnection(HttpRouter router, ApiContext api, Channel channel) {
    this.router = router;
    this.receiveBudget = api.receiveBudget();
    this.sendBudget = api.sendBudget();
    this.channel = channel;
    this.stallTimeoutMs = 2 * api.settings().get(ServerSettings.CONNECTION_IDLE_TIMEOUT).toMillis();
  }

  /** Returns whether the client of {@code channel} is presumed to wait for no response. */
  static boolean isCancelled(Channel channel) {
    return !channel.isActive() || channel.hasAttr(CANCELLED);
  }

  /**
   * Returns an upper bound of the requests in progress; outside the channel's loop, an estimate.
   */
  static int countRequests(Channel channel) {
    HttpConnection connection = channel.pipeline().get(HttpConnection.class);
    return connection == null
        ? 0
        : connection.unprocessedInput.size()
            + (connection.isReceiving || connection.isResponding ? 1 : 0);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unprocessedInput.add((HttpObject) message);
    processInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    unprocessedInput.forEach(ReferenceCountUtil::release);
    unprocessedInput.clear();
    cancelRequest();
    if (!isResponding) {
      discardBody();
    }
    context.fireChannelInactive();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idleEvent) {
      handleIdleEvent(context, idleEvent);
    } else if (event instanceof ChannelInputShutdownEvent
        || event.equals(SslCloseCompletionEvent.SUCCESS)) {
      isInputClosed = true;
      Future<?> cancellation =
          context
              .executor()
              .schedule(
                  this::cancelRequest,
                  isBrowser ? 0 : CANCELLATION_DELAY_SECONDS,
                  TimeUnit.SECONDS);
      channel.closeFuture().addListener(_ -> cancellation.cancel(false));
      processInput();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The cause's message may quote the request.
    LOG.debug("closing an HTTP connection after {}", cause.getClass().getName());
    context.close();
  }

  private void cancelRequest() {
    channel.attr(CANCELLED).set(true);
    if (bodyHandler instanceof BodyReader reader) {
      reader.cancelRequest();
    }
  }

  private void handleIdleEvent(ChannelHandlerContext context, IdleStateEvent event) {
    if (event.state() == IdleState.READER_IDLE) {
      // An abandoned upload would hold its part of the receive budget.
      if (isReceiving) {
        context.close();
      }
    } else if (hasUnsentOutput()) {
      // Only the later events imply that the socket has accepted nothing of the output.
      if (!event.isFirst()) {
        closeIfStalled();
      }
    } else if (!isResponding) {
      context.close();
    }
  }

  /** Includes the output of a stream, which bypasses this handler. */
  private boolean hasUnsentOutput() {
    return isWriting
        || channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark();
  }

  /**
   * A full socket accepts output only after a third of its buffer is sent, so TCP state decides.
   */
  private void closeIfStalled() {
    if (!channel.isActive() || !hasUnsentOutput()) {
      return;
    }
    long remainingMs = stallTimeoutMs - Sockets.getSendIdleTimeMs(channel);
    if (remainingMs <= 0) {
      channel.close();
    } else if (remainingMs < stallTimeoutMs / 2) {
      // The timeout expires before the next idle event.
      Future<?> _ =
          channel.eventLoop().schedule(this::closeIfStalled, remainingMs, TimeUnit.MILLISECONDS);
    }
  }

  private void markAuthenticated() {
    if (!isAuthenticated && channel.isActive()) {
      isAuthenticated = true;
      channel.pipeline().get(TrackedConnection.class).markAuthenticated();
    }
  }

  private void processInput() {
    while (!isResponding && !unprocessedInput.isEmpty()) {
      HttpObject input = unprocessedInput.remove();
      if (input.decoderResult().isFailure()) {
        closeWithError(
            Errors.createDetail(
                ErrorCode.INVALID_ARGUMENT,
                "the HTTP request is malformed, or its request line or headers are too long"));
      } else if (input instanceof HttpRequest request) {
        beginRequest(request);
      } else {
        addContent((HttpContent) input);
      }
      ReferenceCountUtil.release(input);
    }
    if (!isInputClosed) {
      channel.config().setAutoRead(unprocessedInput.isEmpty());
    } else if (!isResponding) {
      channel.close();
    }
  }

  private void beginRequest(HttpRequest request) {
    isReceiving = true;
    isBrowser = request.headers().contains(HttpHeaderNames.ORIGIN);
    boolean awaitsContinue = HttpUtil.is100ContinueExpected(request);
    Consumer<ErrorDetail> refuse = awaitsContinue ? this::closeWithError : this::beginRefusal;
    try {
      bodyHandler = router.routeRequest(channel, request, this::markAuthenticated);
    } catch (RaftGraphException e) {
      refuse.accept(e.getDetail());
      return;
    }
    if (HttpUtil.getContentLength(request, 0L) > MAX_BODY_BYTES) {
      refuse.accept(BODY_TOO_LARGE);
    } else if (awaitsContinue) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void addContent(HttpContent content) {
    if (!isRefused && bodyHandler instanceof BodyReader) {
      int oldSize = body.size();
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
      if (!receiveBudget.reserve(oldSize, body.size()) || body.size() > MAX_BODY_BYTES) {
        beginRefusal(body.size() > MAX_BODY_BYTES ? BODY_TOO_LARGE : RequestDispatcher.OVERLOADED);
      }
    }
    if (!(content instanceof LastHttpContent)) {
      return;
    }
    isReceiving = false;
    isResponding = true;
    if (isRefused) {
      isRefused = false;
      channel.eventLoop().execute(() -> finishResponse(LastHttpContent.EMPTY_LAST_CONTENT));
    } else {
      CompletableFuture.completedFuture(body.toByteArray())
          .thenCompose(requireNonNull(bodyHandler)::handleBody)
          .exceptionally(HttpConnection::createFailureResponse)
          .thenAcceptAsync(this::finishResponse, channel.eventLoop());
    }
  }

  /** Sends all bytes of the response, but not its end, at which the connection may close. */
  private void beginRefusal(ErrorDetail error) {
    isRefused = true;
    discardBody();
    FullHttpResponse response = HttpResponses.createError(error);
    channel.write(
        new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
    channel.writeAndFlush(new DefaultHttpContent(response.content()));
  }

  private void finishResponse(LastHttpContent response) {
    discardBody();
    isWriting = true;
    // Output for a caller without a token has its own limit, and must not overload the others.
    int reservedBytes =
        isAuthenticated ? sendBudget.reserve(response.content().readableBytes()) : 0;
    channel
        .writeAndFlush(response)
        .addListener(
            _ -> {
              sendBudget.release(reservedBytes);
              isWriting = false;
              isResponding = false;
              processInput();
            });
    if (!isAuthenticated && isWriting && channel.isActive()) {
      channel.pipeline().get(TrackedConnection.class).reportMemory();
    }
  }

  private void closeWithError(ErrorDetail error) {
    isResponding = true;
    discardBody();
    FullHttpResponse response = HttpResponses.createError(error);
    HttpUtil.setKeepAlive(response, false);
    channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  private void discardBody() {
    receiveBudget.release(body.size());
    body = new ByteArrayOutputStream();
  }

  private static FullHttpResponse createFailureResponse(Throwable failure) {
    if (failure.getCause() instanceof RaftGraphException cause) {
      return HttpResponses.createError(cause.getDetail());
    }
    LOG.error("an HTTP request failed", failure);
    return HttpResponses.createError(
        Errors.createDetail(ErrorCode.OUTCOME_UNKNOWN, "internal error; see the node's log"));
  }
}
