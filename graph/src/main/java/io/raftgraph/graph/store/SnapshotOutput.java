package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.SnapshotContent.UNIT_BYTES;

import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;

/** Buffers, counts and checksums the body of a snapshot. Closing it does not close its target. */
final class SnapshotOutput extends OutputStream {
  private static final int FLUSH_BYTES = 64 << 10;

  /** Callers append here, and then call {@link #flushIfFull}. */
  final WireWriter buffer = new WireWriter();

  private final OutputStream target;
  private final SnapshotWindow window = new SnapshotWindow();
  private final CRC32C checksum = new CRC32C();

  /** The encoded checksums of the flushed units, in one array per flush. */
  private final ArrayDeque<byte[]> unitChecksums = new ArrayDeque<>();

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
      int index = window.loadRange(source.content, offset + copiedBytes, byteCount);
      write(window.array(), index, byteCount);
    }
  }

  void flushIfFull() throws IOException {
    if (buffer.size() >= FLUSH_BYTES) {
      flushPrefix(buffer.size() & -UNIT_BYTES);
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

  /** Ends the body, and writes what follows it in {@link SnapshotContent}. */
  void finishContent() throws IOException {
    flushPrefix(buffer.size());
    while (!unitChecksums.isEmpty()) {
      target.write(unitChecksums.remove());
    }
    target.write(
        new WireWriter()
            .writeLong(flushedBytes)
            .writeInt(Snapshot.FORMAT_VERSION)
            .writeInt(SnapshotContent.MAGIC)
            .toByteArray());
  }

  private void flushPrefix(int byteCount) throws IOException {
    byte[] array = buffer.array();
    byte[] checksums = new byte[Math.ceilDiv(byteCount, UNIT_BYTES) * Integer.BYTES];
    for (int offset = 0; offset < byteCount; offset += UNIT_BYTES) {
      checksum.update(array, offset, Math.min(UNIT_BYTES, byteCount - offset));
      ShortRanges.setInt(checksums, offset / UNIT_BYTES * Integer.BYTES, (int) checksum.getValue());
    }
    unitChecksums.add(checksums);
    target.write(array, 0, byteCount);
    flushedBytes += byteCount;
    System.arraycopy(array, byteCount, array, 0, buffer.size() - byteCount);
    buffer.truncate(buffer.size() - byteCount);
  }
}
