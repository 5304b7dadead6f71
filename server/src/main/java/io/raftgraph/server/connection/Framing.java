package io.raftgraph.server.connection;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * The layout of a byte stream of frames, each of which is a header of fixed size and a body.
 *
 * @param prefaceBytes the bytes before the first frame
 * @param lengthOffset where the header has the length of the body, unsigned and big-endian
 */
public record Framing(int prefaceBytes, int headerBytes, int lengthOffset, int lengthBytes) {
  /**
   * Returns the size of the frame at the position of {@code input}, with its header, or 0 unless
   * {@code input} has all of it.
   */
  int measureCompleteFrame(ByteBuffer input) {
    if (input.remaining() < headerBytes) {
      return 0;
    }
    long bodyBytes = 0;
    for (int index = 0; index < lengthBytes; index++) {
      bodyBytes = appendByte(bodyBytes, input.get(input.position() + lengthOffset + index));
    }
    return bodyBytes <= input.remaining() - headerBytes ? headerBytes + (int) bodyBytes : 0;
  }

  private static long appendByte(long value, byte lowestByte) {
    return value << Byte.SIZE | Byte.toUnsignedInt(lowestByte);
  }

  /** Follows one stream, to tell whether its decoder holds a part of a frame. */
  final class Tracker {
    private long remainingBodyBytes = prefaceBytes;
    private int headerIndex;
    private long length;

    boolean isAtBoundary() {
      return remainingBodyBytes == 0 && headerIndex == 0;
    }

    /** Advances past the readable bytes of {@code input}, without consuming them. */
    void advance(ByteBuf input) {
      for (int index = input.readerIndex(); index < input.writerIndex(); ) {
        if (remainingBodyBytes == 0) {
          addHeaderByte(input.getByte(index++));
        } else {
          int byteCount = (int) Math.min(remainingBodyBytes, input.writerIndex() - index);
          remainingBodyBytes -= byteCount;
          index += byteCount;
        }
      }
    }

    private void addHeaderByte(byte value) {
      if (headerIndex >= lengthOffset && headerIndex < lengthOffset + lengthBytes) {
        length = appendByte(length, value);
      }
      if (++headerIndex == headerBytes) {
        remainingBodyBytes = length;
        headerIndex = 0;
        length = 0;
      }
    }
  }
}
