package io.raftgraph.server.api;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;

/** Gives access to API methods whose message types are known only at run time. */
public final class MessageMethods {
  private MessageMethods() {}

  public static MethodDescriptor<Message, Message> createDescriptor(ApiMethod method) {
    return method.grpcMethod().toBuilder(
            ProtoUtils.marshaller(method.requestPrototype()),
            ProtoUtils.marshaller(method.responsePrototype()))
        .build();
  }
}
