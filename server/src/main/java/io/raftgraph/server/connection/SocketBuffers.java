package io.raftgraph.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all {@link DirectSocket}s of one thread share. Netty's pools rotate their
 * buffers, which then leave the processor's cache between two uses.
 */
final class SocketBuffers {
  static final int READ_BYTES = 256 << 10;
  static final int MAX_WRITE_BYTES = 128 << 10;

  /** Exceeds the headers, padding and tags of the TLS records of one write. */
  private static final int MAX_TLS_OVERHEAD_BYTES = 4 << 10;

  private static final FastThreadLocal<SocketBuffers> INSTANCES =
      new FastThreadLocal<>() {
        @Override
        protected SocketBuffers initialValue() {
          return new SocketBuffers();
        }

        @Override
        protected void onRemoval(SocketBuffers buffers) {
          buffers.releaseInput();
        }
      };

  final ByteBuffer decryptedInput = ByteBuffer.allocateDirect(READ_BYTES);
  final ByteBuffer output = ByteBuffer.allocateDirect(MAX_WRITE_BYTES);
  final ByteBuffer encryptedOutput =
      ByteBuffer.allocateDirect(MAX_WRITE_BYTES + MAX_TLS_OVERHEAD_BYTES);
  private @Nullable ByteBuf input;

  private SocketBuffers() {}

  static SocketBuffers getCurrent() {
    return INSTANCES.get();
  }

  /** Returns an allocator that reads into the input buffer of the reading thread. */
  static RecvByteBufAllocator createAllocator(int maxReadsPerPoll) {
    return new DefaultMaxMessagesRecvByteBufAllocator(maxReadsPerPoll) {
      @Override
      @SuppressWarnings("deprecation") // The result is an ExtendedHandle.
      public Handle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public int guess() {
            return READ_BYTES;
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            return getCurrent().retainInput(allocator);
          }
        };
      }
    };
  }

  /** Replaces the buffer if a handler still holds it. */
  private ByteBuf retainInput(ByteBufAllocator allocator) {
    if (input == null || input.refCnt() > 1) {
      releaseInput();
      input = allocator.ioBuffer(READ_BYTES, READ_BYTES);
    }
    return input.clear().retain();
  }

  private void releaseInput() {
    if (input != null) {
      input.release();
      input = null;
    }
  }
}
