package io.raftgraph.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one HTTP connection, and answers them one at a time in order.
 *
 * <p>A request is routed and authorized from its headers. The body of a refused request is read and
 * discarded, because many clients read the response only after they have sent everything.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Produces the response for a request body. */
  interface BodyHandler {
    CompletableFuture<FullHttpResponse> handleBody(byte[] body);
  }

  /** JSON needs more bytes than the protobuf encoding, to which the request limit applies. */
  static final int MAX_BODY_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final ErrorDetail BODY_TOO_LARGE =
      Errors.createDetail(
          ErrorCode.LIMIT_EXCEEDED,
          "the request body exceeds the limit of " + MAX_BODY_BYTES + " bytes; split the request");

  private final HttpRouter router;
  private final ReceiveBudget receiveBudget;
  private final SendBudget sendBudget;
  private final Channel channel;
  private final ArrayDeque<HttpObject> unprocessedInput = new ArrayDeque<>();
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private @Nullable BodyHandler bodyHandler;
  private @Nullable ErrorDetail refusal;
  private boolean isResponding;

  HttpConnection(HttpRouter router, ApiContext api, Channel channel) {
    this.router = router;
    this.receiveBudget = api.receiveBudget();
    this.sendBudget = api.sendBudget();
    this.channel = channel;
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
    if (!isResponding) {
      discardBody();
    }
    context.fireChannelInactive();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // An abandoned upload would hold its part of the receive budget.
    if (event instanceof IdleStateEvent && !isResponding && body.size() > 0) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The cause's message may quote the request.
    LOG.debug("closing an HTTP connection after {}", cause.getClass().getName());
    context.close();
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
    channel.config().setAutoRead(unprocessedInput.isEmpty());
  }

  private void beginRequest(HttpRequest request) {
    try {
      bodyHandler = router.routeRequest(channel, request);
      refusal = HttpUtil.getContentLength(request, 0L) > MAX_BODY_BYTES ? BODY_TOO_LARGE : null;
    } catch (RaftGraphException e) {
      refusal = e.getDetail();
    }
    if (!HttpUtil.is100ContinueExpected(request)) {
      return;
    }
    if (refusal == null) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    } else {
      closeWithError(refusal);
    }
  }

  private void addContent(HttpContent content) {
    if (refusal == null) {
      int oldSize = body.size();
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
      if (!receiveBudget.reserve(oldSize, body.size()) || body.size() > MAX_BODY_BYTES) {
        refusal = body.size() > MAX_BODY_BYTES ? BODY_TOO_LARGE : RequestDispatcher.OVERLOADED;
        discardBody();
      }
    }
    if (content instanceof LastHttpContent) {
      isResponding = true;
      CompletableFuture<FullHttpResponse> response =
          refusal != null
              ? CompletableFuture.completedFuture(HttpResponses.createError(refusal))
              : CompletableFuture.completedFuture(body.toByteArray())
                  .thenCompose(requireNonNull(bodyHandler)::handleBody);
      response
          .exceptionally(HttpConnection::createFailureResponse)
          .thenAcceptAsync(this::sendResponse, channel.eventLoop());
    }
  }

  private void sendResponse(FullHttpResponse response) {
    discardBody();
    int reservedBytes = sendBudget.reserve(response.content().readableBytes());
    channel
        .writeAndFlush(response)
        .addListener(
            _ -> {
              sendBudget.release(reservedBytes);
              isResponding = false;
              processInput();
            });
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
