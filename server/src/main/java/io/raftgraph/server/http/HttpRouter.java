package io.raftgraph.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.protocol.DeadlineHeader;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.PriorityHeader;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.http.HttpConnection.BodyHandler;
import io.raftgraph.server.security.Principal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Selects and authorizes the handler of each HTTP request. Thread-safe. */
final class HttpRouter {
  private static final String CYPHER_PATH = "/v1/cypher";
  private static final String STREAM_PATH_PREFIX = "/v1/shards/";
  private static final String PROMETHEUS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** Precedes the path in the absolute form of a request target (RFC 9112, section 3.2.2). */
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("(?i)^https?://[^/?]*");

  private final ApiContext api;
  private final HttpServer.Sources sources;
  private final BrowserGuard browserGuard;
  private final ConsoleFiles consoleFiles = new ConsoleFiles();
  private final Executor backgroundExecutor;
  private final Map<String, ApiMethod> methodsByPath =
      ApiMethods.ALL.stream()
          .filter(ApiMethod::isUnary)
          .collect(Collectors.toMap(method -> "/v1/" + method.name(), method -> method));

  HttpRouter(ApiContext api, HttpServer.Sources sources, Executor backgroundExecutor) {
    this.api = api;
    this.sources = sources;
    this.backgroundExecutor = backgroundExecutor;
    this.browserGuard =
        new BrowserGuard(
            api.settings().get(ServerSettings.HTTP.listenAddress()),
            ServerSettings.HTTP.getAdvertisedAddress(api.settings()),
            api.tls() != null);
  }

  /** Returns the handler of {@code request}, or throws {@link RaftGraphException} to refuse it. */
  BodyHandler routeRequest(Channel channel, HttpRequest request, Runnable onAuthorized) {
    QueryStringDecoder uri =
        new QueryStringDecoder(SCHEME_AND_AUTHORITY.matcher(request.uri()).replaceFirst(""));
    String path = uri.rawPath();
    boolean isGet = request.method().equals(HttpMethod.GET);
    // A link on another page may open the console, which runs nothing from its address.
    if (isGet && consoleFiles.hasFile(path)) {
      return _ -> CompletableFuture.completedFuture(consoleFiles.createResponse(path));
    }
    // Probes and scrapers use any name, and neither health nor metrics have a key or a value.
    browserGuard.checkHeaders(
        request.headers(), isGet && path.startsWith("/v1/") && !api.authenticator().isEnabled());
    api.checkTarget(key -> request.headers().get(key.name()));
    ApiMethod method = methodsByPath.get(path);
    if (method != null) {
      // Only the methods without arguments or effects need no role.
      if (!request.method().equals(HttpMethod.POST)
          && !(isGet && method.role() == AccessRole.ROLE_ANY)) {
        return _ ->
            refuseRoute(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path needs the method POST");
      }
      Principal principal =
          api.authorize(
              method,
              request.headers().get(HttpHeaderNames.AUTHORIZATION),
              describeConnection(channel));
      onAuthorized.run();
      JsonCall call =
          new JsonCall(
              api.getCurrentDispatcher(),
              method,
              principal,
              channel,
              api.sendBudget(),
              backgroundExecutor,
              DeadlineHeader.parseTimeMs(request.headers().get(DeadlineHeader.KEY.name())));
      boolean isBulk = PriorityHeader.isBulk(request.headers().get(PriorityHeader.KEY.name()));
      call.setPriority(RequestPriority.of(isBulk, false), 0);
      return call;
    }
    if (path.equals(CYPHER_PATH)) {
      if (!request.method().equals(HttpMethod.POST)) {
        return _ ->
            refuseRoute(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path needs the method POST");
      }
      Principal principal = authorize(channel, request, "cypher", AccessRole.ROLE_READ);
      onAuthorized.run();
      return new CypherCall(sources.cypher(), principal, channel, api.sendBudget());
    }
    if (isGet && path.startsWith(STREAM_PATH_PREFIX)) {
      Principal principal = authorize(channel, request, "subscribe", AccessRole.ROLE_STREAM);
      onAuthorized.run();
      if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
        channel.pipeline().addLast(new ChunkedEncodingRemover());
      }
      return _ -> openStream(channel, uri, principal);
    }
    // Load balancers probe with HEAD, for which the codec omits the body.
    return switch (isGet || request.method().equals(HttpMethod.HEAD) ? path : "") {
      case "/health/live" -> _ -> reportHealth(true);
      case "/health/ready" -> _ -> reportHealth(sources.isReady().getAsBoolean());
      case "/metrics" -> {
        authorize(channel, request, "metrics", AccessRole.ROLE_ANY);
        onAuthorized.run();
        yield _ -> CompletableFuture.supplyAsync(this::scrapeMetrics, backgroundExecutor);
      }
      default ->
          _ ->
              refuseRoute(
                  HttpResponseStatus.NOT_FOUND,
                  "unknown path or method; the API includes POST /v1/write, /v1/get, /v1/traverse and /v1/cypher, GET /v1/status and GET /v1/shards/{shard}/changes");
    };
  }

  static AuditCaller describeConnection(Channel channel) {
    return AuditCaller.ofConnection("http", channel.remoteAddress());
  }

  private Principal authorize(
      Channel channel, HttpRequest request, String action, AccessRole role) {
    return api.authorize(
        action,
        role,
        request.headers().get(HttpHeaderNames.AUTHORIZATION),
        describeConnection(channel));
  }

  /**
   * The returned future completes only when the channel has closed, so its response is never sent.
   */
  private CompletableFuture<FullHttpResponse> openStream(
      Channel channel, QueryStringDecoder uri, Principal principal) {
    sources.streams().openStream(channel, uri, api.sendBudget());
    // A stream has no further request at which a revoked credential could be refused.
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                if (principal.findRefusal(AccessRole.ROLE_STREAM) != null) {
                  context.close();
                }
                context.write(message, promise);
              }
            });
    CompletableFuture<FullHttpResponse> end = new CompletableFuture<>();
    channel
        .closeFuture()
        .addListener(
            _ ->
                end.complete(
                    new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT)));
    return end;
  }

  private FullHttpResponse scrapeMetrics() {
    return HttpResponses.createResponse(
        HttpResponseStatus.OK,
        PROMETHEUS_CONTENT_TYPE,
        Unpooled.copiedBuffer(sources.metrics().get(), UTF_8));
  }

  private static CompletableFuture<FullHttpResponse> reportHealth(boolean isServing) {
    return CompletableFuture.completedFuture(
        HttpResponses.createJson(
            isServing ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
            ("{\"status\":\"" + (isServing ? "SERVING" : "NOT_SERVING") + "\"}").getBytes(UTF_8)));
  }

  private static CompletableFuture<FullHttpResponse> refuseRoute(
      HttpResponseStatus status, String message) {
    return CompletableFuture.completedFuture(
        HttpResponses.createError(Errors.createDetail(ErrorCode.INVALID_ARGUMENT, message))
            .setStatus(status));
  }
}
