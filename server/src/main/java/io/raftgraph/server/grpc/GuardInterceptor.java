package io.raftgraph.server.grpc;

import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.health.v1.HealthGrpc;
import io.raftgraph.protocol.PriorityHeader;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.security.Principal;
import java.util.Map;
import java.util.stream.Collectors;

/** Authorizes every call except health checks, and gives its handler a {@link GuardedCall}. */
final class GuardInterceptor implements ServerInterceptor {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** A health check needs no token, and a watch retains its service name. */
  private static final int MAX_HEALTH_REQUEST_BYTES = 1024;

  private final ApiContext api;
  private final Map<String, ApiMethod> methodsByName =
      ApiMethods.ALL.stream()
          .collect(
              Collectors.toMap(
                  method -> method.grpcMethod().getFullMethodName(), method -> method));

  GuardInterceptor(ApiContext api) {
    this.api = api;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (HealthGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      return startCall(
          new GuardedCall<>(call, Principal.ANONYMOUS, false),
          MAX_HEALTH_REQUEST_BYTES,
          headers,
          next);
    }
    // Only the reflection service is absent from the map.
    ApiMethod method = methodsByName.get(call.getMethodDescriptor().getFullMethodName());
    String authorization = headers.get(AUTHORIZATION);
    GuardedCall<Q, R> guardedCall;
    try {
      // Checked first: UNAUTHENTICATED from another cluster would end the client's retries.
      api.checkTarget(headers::get);
      AuditCaller connection = GuardedCall.describeConnection(call);
      Principal principal =
          method == null
              ? api.authorize("reflection", AccessRole.ROLE_ANY, authorization, connection)
              : api.authorize(method, authorization, connection);
      guardedCall =
          new GuardedCall<>(
              call, principal, PriorityHeader.isBulk(headers.get(PriorityHeader.KEY)));
    } catch (RaftGraphException e) {
      GuardedCall.closeWithError(call, e.getDetail());
      return new ServerCall.Listener<>() {};
    }
    GrpcConnection.of(call).markAuthenticated();
    return startCall(guardedCall, Long.MAX_VALUE, headers, next);
  }

  private static <Q, R> ServerCall.Listener<Q> startCall(
      GuardedCall<Q, R> call,
      long maxCallBytes,
      Metadata headers,
      ServerCallHandler<Q, R> handler) {
    ReceiveTracer.CONTEXT_KEY.get().setCall(call, maxCallBytes);
    return new AbortAwareListener<>(call, handler.startCall(call, headers));
  }

  /** Reports an aborted call to its handler as a cancelled one. */
  private static final class AbortAwareListener<Q>
      extends ForwardingServerCallListener.SimpleForwardingServerCallListener<Q> {
    private final GuardedCall<Q, ?> call;

    AbortAwareListener(GuardedCall<Q, ?> call, ServerCall.Listener<Q> listener) {
      super(listener);
      this.call = call;
    }

    @Override
    public void onMessage(Q message) {
      if (!call.isAborted()) {
        super.onMessage(message);
      }
    }

    @Override
    public void onComplete() {
      if (call.isAborted()) {
        super.onCancel();
      } else {
        super.onComplete();
      }
    }
  }
}
