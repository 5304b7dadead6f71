package io.raftgraph.protocol;

import io.grpc.MethodDescriptor;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.SubscribeManyRequest;

/**
 * The {@code SubscribeMany} method with responses as bytes, so that a client builds no messages.
 */
public final class EncodedStreams {
  public static final MethodDescriptor<SubscribeManyRequest, byte[]> SUBSCRIBE_MANY_METHOD =
      ChangeStreamsGrpc.getSubscribeManyMethod().toBuilder(
              ChangeStreamsGrpc.getSubscribeManyMethod().getRequestMarshaller(),
              BytesMarshaller.INSTANCE)
          .build();

  /** The limit of {@code SubscribeManyRequest.commands}. */
  public static final int MAX_COMMAND_COUNT = 1024;

  private EncodedStreams() {}
}
