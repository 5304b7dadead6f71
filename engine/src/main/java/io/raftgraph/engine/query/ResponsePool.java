package io.raftgraph.engine.query;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;

/**
 * Holds one loop's responses while their claims are confirmed. They leave in about their order of
 * arrival, so a few buffers are reused while they are still in the cache.
 */
final class ResponsePool {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int MAX_IDLE_BUFFER_COUNT = 16;

  /** Consecutive responses. */
  static final class Buffer {
    final WireWriter bytes = new WireWriter(0);
    private int responseCount;
  }

  private final ArrayDeque<Buffer> idleBuffers = new ArrayDeque<>();
  private Buffer openBuffer = new Buffer();

  /** Returns the buffer to append one response to. {@link #releaseBuffer} must follow. */
  Buffer acquireBuffer() {
    if (openBuffer.bytes.size() >= BUFFER_BYTES) {
      openBuffer = idleBuffers.isEmpty() ? new Buffer() : idleBuffers.removeLast();
    }
    openBuffer.responseCount++;
    return openBuffer;
  }

  void releaseBuffer(Buffer buffer) {
    if (--buffer.responseCount > 0) {
      return;
    }
    boolean isReusable = buffer.bytes.clear().array().length <= 4 * BUFFER_BYTES;
    if (buffer.equals(openBuffer)) {
      openBuffer = isReusable ? buffer : new Buffer();
    } else if (isReusable && idleBuffers.size() < MAX_IDLE_BUFFER_COUNT) {
      idleBuffers.addLast(buffer);
    }
  }
}
