package io.raftgraph.server.grpc;

import io.grpc.MethodDescriptor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.BytesMarshaller;
import java.io.InputStream;

/**
 * Sends an encoded response from a reused buffer. gRPC copies it before {@code sendMessage}
 * returns.
 */
enum SliceMarshaller implements MethodDescriptor.Marshaller<Slice> {
  INSTANCE;

  @Override
  public InputStream stream(Slice message) {
    return BytesMarshaller.streamRange(message.array(), message.offset(), message.length());
  }

  @Override
  public Slice parse(InputStream stream) {
    return Slice.of(BytesMarshaller.INSTANCE.parse(stream));
  }
}
