package io.raftgraph.storage.file;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.zip.CRC32C;

/** The byte order and checksum that all file formats share. */
public final class Buffers {
  private static final int MAX_SCRATCH_BYTES = 4 << 20;
  private static final ThreadLocal<ByteBuffer> SCRATCH_BUFFERS =
      ThreadLocal.withInitial(() -> allocate(0));

  private Buffers() {}

  /**
   * Returns an empty buffer of at least {@code capacity} bytes, valid until this thread's next
   * call.
   */
  public static ByteBuffer getScratchBuffer(int capacity) {
    if (capacity > MAX_SCRATCH_BYTES) {
      return allocate(capacity);
    }
    if (capacity > SCRATCH_BUFFERS.get().capacity()) {
      SCRATCH_BUFFERS.set(allocate(capacity + capacity / 4));
    }
    return SCRATCH_BUFFERS.get().clear();
  }

  /** Allocates a little-endian heap buffer. */
  public static ByteBuffer allocate(int capacity) {
    return wrap(new byte[capacity]);
  }

  /** Wraps {@code bytes} in a little-endian buffer. */
  public static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the CRC32C of an absolute range of {@code buffer}. */
  public static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    if (buffer.hasArray()) {
      checksum.update(
          buffer.array(),
          buffer.arrayOffset() + Objects.checkFromIndexSize(offset, length, buffer.limit()),
          length);
    } else {
      checksum.update(buffer.slice(offset, length));
    }
    return (int) checksum.getValue();
  }
}
