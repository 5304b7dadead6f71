package io.raftgraph.protocol;

import io.grpc.MethodDescriptor;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.SubscribeRequest;

/**
 * The {@code Subscribe} method with batches as bytes, so that neither end builds their messages.
 */
public final class EncodedStreams {
  public static final MethodDescriptor<SubscribeRequest, byte[]> SUBSCRIBE_METHOD =
      ChangeStreamsGrpc.getSubscribeMethod().toBuilder(
              ChangeStreamsGrpc.getSubscribeMethod().getRequestMarshaller(),
              BytesMarshaller.INSTANCE)
          .build();

  private EncodedStreams() {}
}
