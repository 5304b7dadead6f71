package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.segment.LogEntry;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a group commit. A frame is atomic: recovery sees all its records or none.
 *
 * <pre>
 * headerChecksum:i32 magic:i32 incarnation:i64 sequence:i64 bodyLength:i32 bodyChecksum:i32
 * (kind:i8 shard:i32 fields)* padding to a block boundary
 * </pre>
 *
 * No block is written twice, so a torn write cannot damage an earlier frame. The random incarnation
 * and the sequence tell a frame from the old content of a recycled file.
 */
final class WalFrames {
  static final int HEADER_SIZE = 32;

  /** "RGW" and the format version. */
  static final int MAGIC = 0x01574752;

  private static final int MAX_RECORD_OVERHEAD = 26;
  private static final byte APPEND = 1;
  private static final byte SET_HARD_STATE = 2;
  private static final byte RESET = 3;
  private static final byte CLEAR = 4;
  private static final byte[] PADDING = new byte[FileSystem.BLOCK_SIZE];

  record Header(long sequence, int bodyLength, int bodyChecksum) {
    int getFrameSize() {
      return alignToBlock(HEADER_SIZE + bodyLength);
    }
  }

  private WalFrames() {}

  static int alignToBlock(int size) {
    return Math.ceilDiv(size, FileSystem.BLOCK_SIZE) * FileSystem.BLOCK_SIZE;
  }

  /** Allocates a zeroed buffer that satisfies the alignment of direct I/O. */
  static ByteBuffer allocateAligned(int capacity) {
    return ByteBuffer.allocateDirect(alignToBlock(capacity) + FileSystem.BLOCK_SIZE - 1)
        .alignedSlice(FileSystem.BLOCK_SIZE)
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  static int computeMaxFrameSize(List<WalRecord> records) {
    int size = HEADER_SIZE + records.size() * MAX_RECORD_OVERHEAD;
    for (WalRecord record : records) {
      if (record instanceof WalRecord.Append append) {
        size = Math.addExact(size, append.entry().payload().length);
      } else if (record instanceof WalRecord.SetHardState state) {
        size += state.hardState().length;
      }
    }
    return alignToBlock(size);
  }

  /** Replaces the content of {@code target} with one frame, ready to be written. */
  static void encode(ByteBuffer target, long incarnation, long sequence, List<WalRecord> records) {
    target.clear().position(HEADER_SIZE);
    for (WalRecord record : records) {
      switch (record) {
        case WalRecord.Append(int shard, LogEntry entry) -> {
          target.put(APPEND).putInt(shard).putLong(entry.index()).putLong(entry.term());
          target.put(entry.type()).putInt(entry.payload().length).put(entry.payload());
        }
        case WalRecord.SetHardState(int shard, byte[] hardState, ShardIntegrity integrity) -> {
          target.put(SET_HARD_STATE).putInt(shard).putInt(hardState.length).put(hardState);
          target.put((byte) integrity.ordinal());
        }
        case WalRecord.Reset(int shard, long index, long term) ->
            target.put(RESET).putInt(shard).putLong(index).putLong(term);
        case WalRecord.Clear(int shard) -> target.put(CLEAR).putInt(shard);
      }
    }
    int bodyLength = target.position() - HEADER_SIZE;
    target.put(PADDING, 0, alignToBlock(target.position()) - target.position()).flip();
    target.putInt(0).putInt(MAGIC).putLong(incarnation).putLong(sequence).putInt(bodyLength);
    target.putInt(Buffers.computeChecksum(target, HEADER_SIZE, bodyLength));
    target.putInt(0, computeHeaderChecksum(target)).rewind();
  }

  /**
   * Returns the header at {@code offset}, or null unless it is intact and of {@code incarnation}.
   */
  static @Nullable Header readHeader(WalFileReader file, long offset, long incarnation) {
    if (offset + HEADER_SIZE > file.getSize()) {
      return null;
    }
    ByteBuffer header = file.readBuffer(offset, HEADER_SIZE);
    boolean valid =
        header.getInt() == computeHeaderChecksum(header)
            && header.getInt() == MAGIC
            && header.getLong() == incarnation;
    return valid ? new Header(header.getLong(), header.getInt(), header.getInt()) : null;
  }

  /**
   * Returns whether frame {@code sequence} of {@code incarnation} starts at {@code offset}, even if
   * its body or one field of its header is damaged.
   */
  static boolean hasStartOfFrame(WalFileReader file, long offset, long incarnation, long sequence) {
    if (offset + HEADER_SIZE > file.getSize()) {
      return false;
    }
    ByteBuffer header = file.readBuffer(offset, HEADER_SIZE);
    boolean isIntact = header.getInt() == computeHeaderChecksum(header);
    boolean hasMagic = header.getInt() == MAGIC;
    boolean hasIncarnation = header.getLong() == incarnation;
    boolean hasSequence = header.getLong() == sequence;
    return isIntact ? hasIncarnation && hasSequence : hasIncarnation || (hasMagic && hasSequence);
  }

  /**
   * Returns whether {@code file} starts with intact headers of which one follows another frame, in
   * any incarnation.
   */
  static boolean hasFrameAfterFirst(WalFileReader file) {
    if (file.getSize() < HEADER_SIZE) {
      return false;
    }
    long incarnation = file.readBuffer(0, HEADER_SIZE).getLong(2 * Integer.BYTES);
    Header header = readHeader(file, 0, incarnation);
    return header != null
        && (header.sequence() > 1 || readHeader(file, header.getFrameSize(), incarnation) != null);
  }

  /** Returns the records of the frame at {@code offset}, or null if its body is damaged. */
  static @Nullable List<WalRecord> readRecords(WalFileReader file, long offset, Header header) {
    if (offset + HEADER_SIZE + header.bodyLength() > file.getSize()) {
      return null;
    }
    ByteBuffer body = file.readBuffer(offset + HEADER_SIZE, header.bodyLength());
    if (Buffers.computeChecksum(body, 0, body.limit()) != header.bodyChecksum()) {
      return null;
    }
    List<WalRecord> records = new ArrayList<>();
    while (body.hasRemaining()) {
      byte kind = body.get();
      int shard = body.getInt();
      records.add(
          switch (kind) {
            case APPEND ->
                new WalRecord.Append(
                    shard,
                    new LogEntry(body.getLong(), body.getLong(), body.get(), readBytes(body)));
            case SET_HARD_STATE ->
                new WalRecord.SetHardState(
                    shard, readBytes(body), ShardIntegrity.values()[body.get()]);
            case RESET -> new WalRecord.Reset(shard, body.getLong(), body.getLong());
            case CLEAR -> new WalRecord.Clear(shard);
            default -> throw new IllegalStateException("unknown WAL record kind " + kind);
          });
    }
    return records;
  }

  private static byte[] readBytes(ByteBuffer body) {
    byte[] bytes = new byte[body.getInt()];
    body.get(bytes);
    return bytes;
  }

  private static int computeHeaderChecksum(ByteBuffer frame) {
    return Buffers.computeChecksum(frame, Integer.BYTES, HEADER_SIZE - Integer.BYTES);
  }
}
