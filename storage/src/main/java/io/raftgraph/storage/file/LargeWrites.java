package io.raftgraph.storage.file;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Admits one large transfer to a node's disk at a time, so that a WAL sync queues behind at most
 * one in the device. See journal/repair.md. Thread-safe.
 */
final class LargeWrites {
  static final int MIN_BYTES = 256 << 10;

  /** The device writes this much in about the time of one WAL sync. */
  private static final int DIRECT_WRITE_BYTES = 512 << 10;

  private final ReentrantLock lock = new ReentrantLock(true);
  private @Nullable ByteBuffer alignedBuffer;

  void runExclusively(Runnable transfer) {
    lock.lock();
    try {
      transfer.run();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Writes {@code source}, whose position in the file and length are multiples of the block size.
   */
  void writeDirect(StorageFile directFile, long position, ByteBuffer source) {
    runExclusively(
        () -> {
          if (alignedBuffer == null) {
            alignedBuffer =
                Arena.ofAuto().allocate(DIRECT_WRITE_BYTES, FileSystem.BLOCK_SIZE).asByteBuffer();
          }
          for (int offset = 0; offset < source.limit(); offset += alignedBuffer.capacity()) {
            int length = Math.min(alignedBuffer.capacity(), source.limit() - offset);
            directFile.write(
                position + offset, alignedBuffer.clear().put(source.slice(offset, length)).flip());
          }
        });
  }
}
