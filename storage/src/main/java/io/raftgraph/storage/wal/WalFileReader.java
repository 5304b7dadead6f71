package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole blocks of a WAL file with direct I/O. The page cache holds none of them, and its
 * read-ahead would occupy the device for milliseconds at a time. Blocks; not thread-safe.
 */
final class WalFileReader implements AutoCloseable {
  private static final int MAX_READ_BYTES = 256 << 10;

  private final Consumer<CorruptFileException> onUnreadable;
  private final ByteBuffer window;
  private @Nullable StorageFile file;
  private long size;
  private long windowOffset;

  /**
   * After it calls {@code onUnreadable}, the reader shows that part as zeros, or the file as empty.
   */
  WalFileReader(FileSystem fileSystem, String path, Consumer<CorruptFileException> onUnreadable) {
    this.onUnreadable = onUnreadable;
    try {
      file = fileSystem.open(path, FileSystem.OpenMode.DIRECT_READ);
      size = file.getSize() & -FileSystem.BLOCK_SIZE;
    } catch (CorruptFileException e) {
      onUnreadable.accept(e);
    }
    window = WalFrames.allocateAligned((int) Math.min(size, MAX_READ_BYTES)).limit(0);
  }

  long getSize() {
    return size;
  }

  /**
   * Returns {@code length} bytes in this thread's scratch buffer. They must end at or before {@link
   * #getSize}.
   */
  ByteBuffer readBuffer(long position, int length) {
    Objects.checkFromIndexSize(position, length, size);
    ByteBuffer buffer = Buffers.getScratchBuffer(length).limit(length);
    for (int copied = 0; copied < length; ) {
      int start = moveWindowTo(position + copied);
      int count = Math.min(length - copied, window.limit() - start);
      buffer.put(copied, window, start, count);
      copied += count;
    }
    return buffer;
  }

  /** Returns the index of the byte at {@code offset} in the window. */
  private int moveWindowTo(long offset) {
    if (offset < windowOffset || offset >= windowOffset + window.limit()) {
      windowOffset = offset & -FileSystem.BLOCK_SIZE;
      window.clear().limit((int) Math.min(window.capacity(), size - windowOffset));
      try {
        Objects.requireNonNull(file).read(windowOffset, window);
      } catch (CorruptFileException e) {
        window.put(0, new byte[window.limit()]);
        onUnreadable.accept(e);
      }
    }
    return (int) (offset - windowOffset);
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }
}
