package io.raftgraph.client;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.util.concurrent.FastThreadLocal;
import io.raftgraph.protocol.wire.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the gRPC messages in the DATA frames of one stream. Confined to the connection's loop. */
final class MessageAssembler {
  /** The compression flag and the length. */
  static final int PREFIX_BYTES = 5;

  private static final int SHARED_BUFFER_BYTES = 16 << 10;
  private static final int MAX_INITIAL_BYTES = 1 << 20;

  /** Holds a message that lies within one frame, and stays in the processor's cache. */
  private static final FastThreadLocal<byte[]> SHARED_BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SHARED_BUFFER_BYTES];
        }
      };

  interface Receiver {
    /** The first {@code length} bytes of {@code message} are valid only during the call. */
    void onMessage(byte[] message, int length);
  }

  private final Receiver receiver;

  /** The received bytes of the next prefix, the last one in the lowest bits. */
  private long prefix;

  private int prefixSize;

  /** The start of a message that continues in the next frame. */
  private byte @Nullable [] partialMessage;

  private int partialSize;

  MessageAssembler(Receiver receiver) {
    this.receiver = receiver;
  }

  /**
   * Consumes {@code data}, and delivers each message that it completes.
   *
   * @throws MalformedDataException if a message is compressed, or has 2 GiB or more
   */
  void readData(ByteBuf data) {
    while (readPrefix(data)) {
      int length = (int) prefix;
      byte[] message = SHARED_BUFFERS.get();
      if (partialMessage == null && length <= Math.min(data.readableBytes(), message.length)) {
        data.readBytes(message, 0, length);
      } else {
        message = appendPart(data, length);
        if (partialSize < length) {
          return;
        }
        partialMessage = null;
        partialSize = 0;
      }
      prefix = 0;
      prefixSize = 0;
      receiver.onMessage(message, length);
    }
  }

  /** Returns whether {@link #prefix} is complete. */
  private boolean readPrefix(ByteBuf data) {
    if (prefixSize == 0 && data.readableBytes() >= PREFIX_BYTES) {
      prefix = (long) data.readUnsignedByte() << Integer.SIZE | data.readUnsignedInt();
      prefixSize = PREFIX_BYTES;
    }
    for (; prefixSize < PREFIX_BYTES; prefixSize++) {
      if (!data.isReadable()) {
        return false;
      }
      prefix = prefix << Byte.SIZE | data.readUnsignedByte();
    }
    if (prefix > Integer.MAX_VALUE) {
      throw new MalformedDataException(
          "a message has the prefix %010x; expected no compression, and less than 2 GiB"
              .formatted(prefix));
    }
    return true;
  }

  /** The buffer grows with the received bytes, so a wrong {@code length} allocates little. */
  private byte[] appendPart(ByteBuf data, int length) {
    int partBytes = Math.min(data.readableBytes(), length - partialSize);
    byte[] message =
        partialMessage == null ? new byte[Math.min(length, MAX_INITIAL_BYTES)] : partialMessage;
    if (partBytes > message.length - partialSize) {
      message = Arrays.copyOf(message, (int) Math.min(length, 4L * (partialSize + partBytes)));
    }
    data.readBytes(message, partialSize, partBytes);
    partialSize += partBytes;
    partialMessage = message;
    return message;
  }
}
