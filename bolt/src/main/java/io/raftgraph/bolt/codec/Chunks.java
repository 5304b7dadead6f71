package io.raftgraph.bolt.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bolt's framing. A message is a sequence of chunks with 16-bit lengths, and ends with an empty
 * one. An instance reassembles the messages of one connection; it is not thread-safe.
 */
public final class Chunks {
  private static final int MAX_CHUNK_BYTES = 0xFFFF;
  private static final byte[] EMPTY = {};

  /** Receives each message when its last chunk has arrived. */
  public interface Listener {
    /** Is asked for each chunk, because the limit rises with authentication. */
    int getMaxMessageBytes();

    void onMessage(byte[] message);

    /** Reports a message that was skipped. The connection stays in step. */
    void onRefusedMessage(BoltFailure failure);
  }

  private final MemoryReservation memory;
  private final Listener listener;
  private byte[] message = EMPTY;
  private int messageLength;
  private int remainingChunkBytes;

  /** The first byte of a chunk header whose second byte has not arrived, or -1. */
  private int headerByte = -1;

  private @Nullable BoltFailure refusal;

  public Chunks(MemoryPool pool, Listener listener) {
    this.memory = new MemoryReservation(pool);
    this.listener = listener;
  }

  public static void writeMessage(byte[] message, ByteBuf output) {
    for (int offset = 0; offset < message.length; offset += MAX_CHUNK_BYTES) {
      int length = Math.min(MAX_CHUNK_BYTES, message.length - offset);
      output.writeShort(length).writeBytes(message, offset, length);
    }
    output.writeShort(0);
  }

  /** Like {@link #writeMessage}, without a copy of {@code message}. */
  public static ByteBuf wrapMessage(byte[] message) {
    List<ByteBuf> parts = new ArrayList<>();
    for (int offset = 0; offset < message.length; offset += MAX_CHUNK_BYTES) {
      int length = Math.min(MAX_CHUNK_BYTES, message.length - offset);
      parts.add(Unpooled.copyShort(length));
      parts.add(Unpooled.wrappedBuffer(message, offset, length));
    }
    parts.add(Unpooled.copyShort(0));
    return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
  }

  /** Consumes all of {@code input}. */
  public void readChunks(ByteBuf input) {
    while (input.isReadable()) {
      if (remainingChunkBytes > 0) {
        readChunkBody(input);
      } else if (headerByte < 0) {
        headerByte = input.readUnsignedByte();
      } else {
        remainingChunkBytes = (headerByte << 8) | input.readUnsignedByte();
        headerByte = -1;
        if (remainingChunkBytes == 0) {
          endMessage();
        } else if (refusal == null) {
          growMessage(messageLength + remainingChunkBytes);
        }
      }
    }
  }

  /** Drops the incomplete message. */
  public void releaseMessage() {
    message = EMPTY;
    messageLength = 0;
    memory.releaseAll();
  }

  private void readChunkBody(ByteBuf input) {
    int length = Math.min(remainingChunkBytes, input.readableBytes());
    remainingChunkBytes -= length;
    if (refusal == null) {
      input.readBytes(message, messageLength, length);
      messageLength += length;
    } else {
      input.skipBytes(length);
    }
  }

  private void growMessage(int length) {
    int maxBytes = listener.getMaxMessageBytes();
    if (length > maxBytes) {
      refusal =
          new BoltFailure(
              BoltFailure.INVALID_ARGUMENT, "The message is larger than " + maxBytes + " bytes");
      releaseMessage();
    } else if (length > message.length) {
      int capacity = Math.clamp(2L * message.length, length, maxBytes);
      if (memory.addBytes(capacity - message.length)) {
        message = Arrays.copyOf(message, capacity);
      } else {
        refusal = BoltFailure.createOutOfMemory();
        releaseMessage();
      }
    }
  }

  /** An empty chunk between two messages is a keep-alive. */
  private void endMessage() {
    if (refusal != null) {
      listener.onRefusedMessage(refusal);
      refusal = null;
    } else if (messageLength > 0) {
      byte[] complete =
          messageLength == message.length ? message : Arrays.copyOf(message, messageLength);
      releaseMessage();
      listener.onMessage(complete);
    }
  }
}
