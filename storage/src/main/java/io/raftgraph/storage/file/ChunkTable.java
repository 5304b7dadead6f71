package io.raftgraph.storage.file;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/**
 * The trailer of a checksummed immutable file: one CRC32C per chunk of content, and a hash of these
 * checksums that identifies the whole file.
 *
 * <pre>
 * content | checksum:i32 per chunk | contentLength:i64 chunkSize:i32 magic:i32 hash:i64
 * </pre>
 *
 * The content starts at offset 0, so a mapping of the file is the content at page alignment.
 */
public final class ChunkTable {
  /** "RGC" and the format version. */
  private static final int MAGIC = 0x01434752;

  private static final int FOOTER_SIZE = 24;

  private final byte[] encoded;
  private final ByteBuffer trailer;
  private final int footerOffset;

  private ChunkTable(byte[] encoded) {
    this.encoded = encoded;
    this.trailer = Buffers.wrap(encoded);
    this.footerOffset = encoded.length - FOOTER_SIZE;
  }

  static ChunkTable create(long contentLength, int chunkSize, int[] checksums) {
    byte[] encoded = new byte[checksums.length * Integer.BYTES + FOOTER_SIZE];
    ByteBuffer trailer = Buffers.wrap(encoded);
    for (int checksum : checksums) {
      trailer.putInt(checksum);
    }
    trailer.putLong(contentLength).putInt(chunkSize).putInt(MAGIC).putLong(computeHash(encoded));
    return new ChunkTable(encoded);
  }

  /** Verifies and decodes the result of {@link #getEncoded}; {@code path} is for error messages. */
  public static ChunkTable decode(String path, byte[] encoded) {
    ChunkTable table = new ChunkTable(encoded);
    if (encoded.length < FOOTER_SIZE || table.getHash() != computeHash(encoded)) {
      throw new CorruptFileException(path, "the chunk table does not match its hash");
    }
    return table;
  }

  /** Reads and verifies the trailer of {@code file}. The content is not verified. */
  public static ChunkTable read(String path, StorageFile file) {
    long fileSize = file.getSize();
    ByteBuffer footer = file.readBuffer(Math.max(0, fileSize - FOOTER_SIZE), FOOTER_SIZE);
    long contentLength = footer.getLong();
    int chunkSize = footer.getInt();
    if (footer.getInt() != MAGIC
        || chunkSize <= 0
        || contentLength < 0
        || contentLength > fileSize
        || fileSize - contentLength
            != Math.ceilDiv(contentLength, chunkSize) * Integer.BYTES + FOOTER_SIZE) {
      throw new CorruptFileException(path, "invalid footer or unknown format version");
    }
    byte[] encoded = new byte[Math.toIntExact(fileSize - contentLength)];
    file.read(contentLength, ByteBuffer.wrap(encoded));
    return decode(path, encoded);
  }

  private static long computeHash(byte[] encoded) {
    return Hashing.xxh3_64().hashBytesToLong(encoded, 0, encoded.length - Long.BYTES);
  }

  /** Returns the bytes that follow the content in the file. The caller must not modify them. */
  public byte[] getEncoded() {
    return encoded;
  }

  public long getContentLength() {
    return trailer.getLong(footerOffset);
  }

  public int getChunkSize() {
    return trailer.getInt(footerOffset + Long.BYTES);
  }

  /** Returns the identity of the file: equal for equal content and chunk size. */
  public long getHash() {
    return trailer.getLong(encoded.length - Long.BYTES);
  }

  public int getChunkCount() {
    return footerOffset / Integer.BYTES;
  }

  public long getChunkOffset(int chunkIndex) {
    return (long) chunkIndex * getChunkSize();
  }

  public int getChunkLength(int chunkIndex) {
    return (int) Math.min(getChunkSize(), getContentLength() - getChunkOffset(chunkIndex));
  }

  public int getChunkChecksum(int chunkIndex) {
    return trailer.getInt(chunkIndex * Integer.BYTES);
  }

  /** Throws {@link CorruptFileException} unless the remaining bytes of {@code chunk} are intact. */
  public void verifyChunk(String path, int chunkIndex, ByteBuffer chunk) {
    if (chunk.remaining() != getChunkLength(chunkIndex)
        || Buffers.computeChecksum(chunk, chunk.position(), chunk.remaining())
            != getChunkChecksum(chunkIndex)) {
      throw new CorruptFileException(path, "checksum mismatch in chunk " + chunkIndex);
    }
  }

  /**
   * Verifies every chunk of {@code content}, which also faults in the pages of a mapping. It reads
   * a copy, because a fault inside the CRC32C intrinsic would crash the JVM.
   */
  public void verifyContent(String path, MemorySegment content) {
    byte[] chunk = new byte[getChunkLength(0)];
    for (int chunkIndex = 0; chunkIndex < getChunkCount(); chunkIndex++) {
      int length = getChunkLength(chunkIndex);
      try {
        MemorySegment.copy(
            content, ValueLayout.JAVA_BYTE, getChunkOffset(chunkIndex), chunk, 0, length);
        MappingFaults.throwPendingFault();
      } catch (InternalError e) {
        throw MappingFaults.toCorruption(path, e);
      }
      verifyChunk(path, chunkIndex, ByteBuffer.wrap(chunk, 0, length));
    }
  }
}
