package io.raftgraph.server.api;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.Principal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One RPC of the schema.
 *
 * @param index the position in {@link ApiMethods#ALL}
 * @param name the RPC's name in snake case, as in its HTTP path and its metrics
 * @param role the role that a caller needs
 * @param isNodeMethod whether it is served without the engine, and so before the node has a cluster
 * @param hasResponseFields whether its request has the field {@code response_fields}
 */
public record ApiMethod(
    int index,
    String name,
    MethodDescriptor<?, ?> grpcMethod,
    Message requestPrototype,
    Message responsePrototype,
    RequestSchema requestSchema,
    AccessRole role,
    boolean isNodeMethod,
    boolean hasResponseFields) {

  /** The admin calls that change nothing or transfer data, which tools repeat at a high rate. */
  private static final Set<String> POLLED_METHODS =
      Set.of(
          "append_restore_log",
          "check_safe_to_stop",
          "describe_node",
          "describe_restore",
          "get_load",
          "list_credentials",
          "list_reads",
          "offer_archive_snapshot",
          "read_archive_log",
          "read_archive_snapshot",
          "verify_edges",
          "verify_replicas",
          "write_restore_snapshot");

  /** Returns the caller, or throws {@link RaftGraphException} if its token is not accepted. */
  Principal authenticate(Authenticator authenticator, @Nullable String authorization) {
    return requestPrototype instanceof DescribeNodeRequest
        ? authenticator.authenticateWithSeed(authorization)
        : authenticator.authenticate(authorization, isNodeMethod);
  }

  /** Returns whether the audit log must record each call before it starts. */
  boolean isAdminAction() {
    return role == AccessRole.ROLE_ADMIN && !POLLED_METHODS.contains(name);
  }

  /** Returns the error for a call by {@code principal}, or null if the call is allowed. */
  public @Nullable ErrorDetail findRefusal(Principal principal) {
    // Peers refuse a node on a new host until replace-node has described it.
    return requestPrototype instanceof DescribeNodeRequest
        ? principal.findCachedRefusal(role)
        : principal.findRefusal(
            role,
            requestPrototype instanceof ForceLeaderRequest
                || requestPrototype instanceof ConfirmDiskRequest);
  }

  public boolean isUnary() {
    return grpcMethod.getType() == MethodDescriptor.MethodType.UNARY;
  }
}
