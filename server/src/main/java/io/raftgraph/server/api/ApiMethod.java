package io.raftgraph.server.api;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.raftgraph.protocol.v1.AccessRole;

/**
 * One RPC of the schema.
 *
 * @param index the position in {@link ApiMethods#ALL}
 * @param name the RPC's name in snake case, as in its HTTP path and its metrics
 * @param role the role that a caller needs
 */
public record ApiMethod(
    int index,
    String name,
    MethodDescriptor<?, ?> grpcMethod,
    Message requestPrototype,
    Message responsePrototype,
    RequestSchema requestSchema,
    AccessRole role) {

  public boolean isUnary() {
    return grpcMethod.getType() == MethodDescriptor.MethodType.UNARY;
  }
}
