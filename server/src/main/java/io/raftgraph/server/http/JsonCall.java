package io.raftgraph.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.api.ApiCall;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.server.security.Principal;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One unary request over HTTP: converts its JSON body, runs it, and converts the answer. */
final class JsonCall extends ApiCall implements HttpConnection.BodyReader {
  /** Larger messages are converted off the event loop. */
  private static final int MAX_INLINE_BYTES = 32 << 10;

  private static final int JSON_SIZE_FACTOR = 2;
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final RequestDispatcher dispatcher;
  private final ApiMethod method;
  private final Channel channel;
  private final SendBudget budget;
  private final Executor backgroundExecutor;
  private final long deadlineTimeMs;
  private final CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();

  JsonCall(
      RequestDispatcher dispatcher,
      ApiMethod method,
      Principal principal,
      Channel channel,
      SendBudget budget,
      Executor backgroundExecutor,
      long deadlineTimeMs) {
    super(dispatcher, method, principal);
    this.deadlineTimeMs = deadlineTimeMs;
    this.dispatcher = dispatcher;
    this.method = method;
    this.channel = channel;
    this.budget = budget;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Starts the request on the channel's loop. An empty {@code body} is an empty object. */
  @Override
  public CompletableFuture<FullHttpResponse> handleBody(byte[] body) {
    convertMessage(
        body.length,
        () ->
            ProtoJson.toProtobuf(
                body.length == 0 ? EMPTY_OBJECT : body,
                method.requestPrototype().getDescriptorForType()),
        request -> dispatcher.dispatchSingle(this, request));
    return response;
  }

  @Override
  public boolean isCancelled() {
    return HttpConnection.isCancelled(channel);
  }

  @Override
  public boolean mayBeCancelled() {
    return isCancelled() || (channel instanceof DuplexChannel duplex && duplex.isInputShutdown());
  }

  @Override
  public long getDeadlineTimeMs() {
    return deadlineTimeMs;
  }

  @Override
  protected AuditCaller describeConnection() {
    return HttpRouter.describeConnection(channel);
  }

  @Override
  protected SendBudget getSendBudget() {
    return budget;
  }

  @Override
  protected void sendResponse(byte[] encodedResponse, int offset, int length) {
    byte[] encoded = Arrays.copyOfRange(encodedResponse, offset, offset + length);
    // After the conversion, the connection charges the budget for the JSON instead.
    int reservedBytes = budget.reserve(length);
    response.whenComplete((_, _) -> budget.release(reservedBytes));
    convertMessage(
        length,
        () -> toJson(encoded),
        json ->
            response.complete(
                HttpResponses.createResponse(
                    HttpResponseStatus.OK,
                    HttpHeaderValues.APPLICATION_JSON,
                    Unpooled.wrappedBuffer(json))));
  }

  @Override
  protected void sendError(ErrorDetail error) {
    response.complete(HttpResponses.createError(error));
  }

  private byte[] toJson(byte[] encodedResponse) {
    ByteArrayOutputStream json =
        new ByteArrayOutputStream(JSON_SIZE_FACTOR * encodedResponse.length);
    ProtoJson.writeLine(
        json,
        method.responsePrototype().getDescriptorForType(),
        getSelection(),
        Slice.of(encodedResponse));
    return json.toByteArray();
  }

  private void convertMessage(
      int byteCount, Supplier<byte[]> conversion, Consumer<byte[]> onConverted) {
    boolean isInline = byteCount <= MAX_INLINE_BYTES;
    CompletableFuture.supplyAsync(conversion, isInline ? Runnable::run : backgroundExecutor)
        .thenAcceptAsync(onConverted, isInline ? Runnable::run : channel.eventLoop())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                response.completeExceptionally(failure);
              }
            });
  }
}
