package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.CorruptFileException;
import java.nio.ByteBuffer;

/**
 * The boundary after an entry. A segment's header is the position at which the segment starts.
 *
 * @param index the index of the entry, or 0 at the start of the log
 * @param timeMs the logged time of the entry
 * @param offset the total size of all records through the entry, which determines segment cuts
 */
public record LogPosition(long index, long term, long timeMs, long offset) {
  public static final LogPosition START = new LogPosition(0, 0, 0, 0);
  public static final int ENCODED_SIZE = 40;

  /** "RGS" and the format version of segments. */
  private static final int MAGIC = 0x01534752;

  private static final int CHECKSUM_OFFSET = ENCODED_SIZE - Integer.BYTES;

  public byte[] encode() {
    byte[] encoded = new byte[ENCODED_SIZE];
    ByteBuffer buffer = Buffers.wrap(encoded);
    buffer.putInt(MAGIC).putLong(index).putLong(term).putLong(timeMs).putLong(offset);
    buffer.putInt(Buffers.computeChecksum(buffer, 0, CHECKSUM_OFFSET));
    return encoded;
  }

  /** Reverses {@link #encode}, or throws a {@link CorruptFileException} that names {@code path}. */
  public static LogPosition decode(String path, ByteBuffer buffer) {
    if (buffer.remaining() != ENCODED_SIZE
        || buffer.getInt() != MAGIC
        || buffer.getInt(CHECKSUM_OFFSET) != Buffers.computeChecksum(buffer, 0, CHECKSUM_OFFSET)) {
      throw new CorruptFileException(path, "invalid segment header or unknown format version");
    }
    return new LogPosition(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  LogPosition advancePast(SegmentRecord record) {
    return new LogPosition(
        record.entry().index(),
        record.entry().term(),
        record.timeMs(),
        offset + record.getEncodedSize());
  }
}
