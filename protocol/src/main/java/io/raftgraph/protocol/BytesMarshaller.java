package io.raftgraph.protocol;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Passes an encoded message through gRPC without parsing it. */
public enum BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
  INSTANCE;

  @Override
  public InputStream stream(byte[] message) {
    return streamRange(message, 0, message.length);
  }

  public static InputStream streamRange(byte[] array, int offset, int length) {
    return new DrainableBytes(array, offset, length);
  }

  @Override
  public byte[] parse(InputStream stream) {
    try {
      if (!(stream instanceof KnownLength)) {
        return stream.readAllBytes();
      }
      byte[] message = new byte[stream.available()];
      stream.readNBytes(message, 0, message.length);
      return message;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** gRPC copies a stream that is not {@link Drainable} through a new 8 KiB buffer. */
  private static final class DrainableBytes extends ByteArrayInputStream implements Drainable {
    DrainableBytes(byte[] array, int offset, int length) {
      super(array, offset, length);
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int length = count - pos;
      target.write(buf, pos, length);
      pos = count;
      return length;
    }
  }
}
