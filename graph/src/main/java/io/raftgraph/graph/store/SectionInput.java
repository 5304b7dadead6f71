package io.raftgraph.graph.store;

import java.io.InputStream;

/** Reads and verifies one section of a snapshot. */
final class SectionInput extends InputStream {
  private static final int BATCH_BYTES = 64 << 10;

  private final SnapshotWindow window = new SnapshotWindow();
  private final SnapshotContent content;
  private final long end;
  private long position;

  SectionInput(SnapshotContent content, SnapshotFooter.Extent extent) {
    this.content = content;
    position = extent.offset();
    end = position + extent.length();
  }

  @Override
  public int read() {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (position == end) {
      return length == 0 ? 0 : -1;
    }
    int batchBytes = (int) Math.min(end - position, BATCH_BYTES - position % BATCH_BYTES);
    int index = window.loadRange(content, position, batchBytes);
    int byteCount = Math.min(length, batchBytes);
    System.arraycopy(window.array(), index, target, offset, byteCount);
    position += byteCount;
    return byteCount;
  }
}
