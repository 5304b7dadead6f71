package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;

/** Buffers the bytes of a snapshot and counts them. Closing it does not close its target. */
final class SnapshotOutput extends OutputStream {
  private static final int FLUSH_BYTES = 64 << 10;

  /** Callers append here, and then call {@link #flushIfFull}. */
  final WireWriter buffer = new WireWriter();

  private final OutputStream target;
  private long flushedBytes;

  SnapshotOutput(OutputStream target) {
    this.target = target;
  }

  long getPosition() {
    return flushedBytes + buffer.size();
  }

  void copyFrom(Snapshot source, long offset, long length) throws IOException {
    for (long copiedBytes = 0; copiedBytes < length; copiedBytes += FLUSH_BYTES) {
      int byteCount = (int) Math.min(FLUSH_BYTES, length - copiedBytes);
      int bufferOffset = buffer.reserve(byteCount);
      source.copyToHeap(offset + copiedBytes, buffer.array(), bufferOffset, byteCount);
      flushIfFull();
    }
  }

  void flushIfFull() throws IOException {
    if (buffer.size() >= FLUSH_BYTES) {
      flush();
    }
  }

  @Override
  public void write(int value) throws IOException {
    buffer.writeByte(value);
    flushIfFull();
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; copiedBytes += FLUSH_BYTES) {
      buffer.writeRaw(source, offset + copiedBytes, Math.min(FLUSH_BYTES, length - copiedBytes));
      flushIfFull();
    }
  }

  @Override
  public void flush() throws IOException {
    target.write(buffer.array(), 0, buffer.size());
    flushedBytes += buffer.size();
    buffer.clear();
  }
}
