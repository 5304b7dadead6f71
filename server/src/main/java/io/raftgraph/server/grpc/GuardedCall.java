package io.raftgraph.server.grpc;

import io.grpc.ForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.security.Principal;
import org.jspecify.annotations.Nullable;

/**
 * A call of an authorized principal, which the server can end on behalf of the call's handler.
 * Output after the end is ignored. Confined to the connection's loop.
 */
final class GuardedCall<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
  private final Principal principal;
  private final boolean isBulk;
  private final boolean isChangeStream;

  /** Only for {@code SubscribeMany}, which usually has its connection to itself. */
  private final @Nullable DirectMessageWriter directWriter;

  private boolean isClosed;
  private boolean isAborted;

  GuardedCall(ServerCall<Q, R> call, Principal principal, boolean isBulk) {
    super(call);
    this.isBulk = isBulk;
    this.principal = principal;
    this.isChangeStream =
        ChangeStreamsGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName());
    this.directWriter =
        ChangeStreamsGrpc.getSubscribeManyMethod()
                .getFullMethodName()
                .equals(call.getMethodDescriptor().getFullMethodName())
            ? GrpcConnection.of(call).createDirectWriter()
            : null;
  }

  /** Returns the principal of a call that has passed {@link GuardInterceptor}. */
  static Principal getPrincipal(ServerCall<?, ?> call) {
    return ((GuardedCall<?, ?>) call).principal;
  }

  static AuditCaller describeConnection(ServerCall<?, ?> call) {
    return AuditCaller.ofConnection(
        "grpc", call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
  }

  /**
   * Returns whether a call that has passed {@link GuardInterceptor} has asked for bulk priority.
   */
  static boolean isBulk(ServerCall<?, ?> call) {
    return ((GuardedCall<?, ?>) call).isBulk;
  }

  /** Returns whether the server has ended such a call. */
  static boolean isClosed(ServerCall<?, ?> call) {
    return ((GuardedCall<?, ?>) call).isClosed;
  }

  static void closeWithError(ServerCall<?, ?> call, ErrorDetail error) {
    StatusRuntimeException failure = GrpcErrors.toStatusException(error);
    call.close(failure.getStatus(), failure.getTrailers());
  }

  boolean isAborted() {
    return isAborted;
  }

  /** Ends the call with {@code error}. Its handler sees a cancellation. */
  void abort(ErrorDetail error) {
    isAborted = true;
    if (isChangeStream || getMethodDescriptor().getType().clientSendsOneMessage()) {
      closeWithError(this, error);
    } else {
      // An error code would claim that the stream's earlier writes were not applied.
      close(Status.UNAVAILABLE.withDescription(error.getMessage()), new Metadata());
    }
  }

  @Override
  public void sendHeaders(Metadata headers) {
    if (!isClosed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public void sendMessage(R message) {
    // A subscription has no further request at which a revoked credential could be refused.
    if (isChangeStream) {
      ErrorDetail refusal = principal.findRefusal(AccessRole.ROLE_STREAM);
      if (refusal != null) {
        abort(refusal);
      }
    }
    if (isClosed || (directWriter != null && directWriter.tryWrite((Slice) message))) {
      return;
    }
    super.sendMessage(message);
    if (directWriter != null) {
      directWriter.recordQueuedMessage();
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      super.close(status, trailers);
    }
  }
}
