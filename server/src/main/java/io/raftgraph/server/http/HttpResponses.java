package io.raftgraph.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.json.ProtoJson;

/** Creates complete HTTP responses. */
public final class HttpResponses {
  private HttpResponses() {}

  public static FullHttpResponse createError(ErrorDetail error) {
    return createError(error.getCode(), ProtoJson.toErrorText(error).getBytes(UTF_8));
  }

  static FullHttpResponse createError(ErrorCode code, byte[] json) {
    FullHttpResponse response = createJson(toStatus(code), json);
    if (code == ErrorCode.UNAUTHENTICATED) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }

  static FullHttpResponse createJson(HttpResponseStatus status, byte[] json) {
    return createResponse(
        status, HttpHeaderValues.APPLICATION_JSON, Unpooled.wrappedBuffer(json, new byte[] {'\n'}));
  }

  static FullHttpResponse createResponse(
      HttpResponseStatus status, CharSequence contentType, ByteBuf body) {
    FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
        .set("x-content-type-options", "nosniff");
    return response;
  }

  private static HttpResponseStatus toStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, TOKEN_INVALID -> HttpResponseStatus.BAD_REQUEST;
      case LIMIT_EXCEEDED -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case CONDITION_FAILED, REQUEST_ID_REUSED, TOKEN_HISTORY_MISMATCH, FENCED, CANCELLED ->
          HttpResponseStatus.CONFLICT;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case INTERNAL -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
      case NO_QUORUM, UNAVAILABLE, REPLICA_TOO_STALE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case STORAGE_FULL -> HttpResponseStatus.INSUFFICIENT_STORAGE;
      case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
      case TOKEN_EXPIRED -> HttpResponseStatus.GONE;
      default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }
}
