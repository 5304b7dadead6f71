package io.raftgraph.storage.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** An open file with positional access. Thread-safe. */
public interface StorageFile extends AutoCloseable {
  long getSize();

  /**
   * Fills {@code target} with the bytes at {@code position}.
   *
   * @throws CorruptFileException if the file ends first
   */
  void read(long position, ByteBuffer target);

  /** Writes all remaining bytes of {@code source} at {@code position}; a gap reads as zeros. */
  void write(long position, ByteBuffer source);

  /**
   * Like {@link #write} at the end of the file, for a large {@code source} that should bypass the
   * page cache.
   */
  default void writeUncached(long position, ByteBuffer source) {
    write(position, source);
  }

  void truncate(long size);

  /** Makes the content and size durable (fdatasync). A failed sync must never be retried. */
  void sync();

  /** Maps the whole file read-only. The mapping outlives this handle and ends with the arena. */
  MemorySegment map(Arena arena);

  @Override
  void close();

  /** Reads {@code length} bytes into a new little-endian heap buffer. */
  default ByteBuffer readBuffer(long position, int length) {
    ByteBuffer buffer = Buffers.allocate(length);
    read(position, buffer);
    return buffer.flip();
  }
}
