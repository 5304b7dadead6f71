package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The durable end of the WAL, kept outside the data directory in storage that a reboot erases.
 *
 * <p>A disk that does not reach it was rolled back. The incarnation is random, so it also
 * identifies the node and its cluster. The generation orders the witnesses that a node has had, so
 * that its peers can refuse a stale one.
 */
final class Witness implements AutoCloseable {
  private static final String PATH = "witness";
  private static final int CHECKSUM_OFFSET = 28;
  private static final int SIZE = 32;
  private static final int RANDOM_GENERATION_BITS = 16;

  record Position(long incarnation, long sequence, long generation) {}

  private final FileSystem fileSystem;
  private final ByteBuffer buffer = Buffers.allocate(SIZE);
  private StorageFile file;
  private boolean isRetired;

  Witness(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
    this.file = fileSystem.open(PATH, FileSystem.OpenMode.WRITE);
  }

  /** Returns null if the witness is missing, damaged, or of the format without a generation. */
  static @Nullable Position read(FileSystem fileSystem) {
    if (!fileSystem.exists(PATH)) {
      return null;
    }
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.READ)) {
      if (file.getSize() != SIZE) {
        return null;
      }
      ByteBuffer content = file.readBuffer(0, SIZE);
      boolean valid =
          content.getInt() == WalFrames.MAGIC
              && content.getInt(CHECKSUM_OFFSET)
                  == Buffers.computeChecksum(content, 0, CHECKSUM_OFFSET);
      return valid ? new Position(content.getLong(), content.getLong(), content.getLong()) : null;
    }
  }

  /** The time only makes it unlikely that a peer knows a higher generation and must raise this. */
  static long createGeneration(long wallTimeMs, long incarnation) {
    return (wallTimeMs << RANDOM_GENERATION_BITS)
        | (incarnation >>> (Long.SIZE - RANDOM_GENERATION_BITS));
  }

  static void delete(FileSystem fileSystem) {
    fileSystem.delete(PATH);
  }

  /** One write to memory-backed storage; the witness is never synced. */
  synchronized void update(long incarnation, long sequence, long generation) {
    buffer
        .clear()
        .putInt(WalFrames.MAGIC)
        .putLong(incarnation)
        .putLong(sequence)
        .putLong(generation);
    file.write(0, buffer.putInt(Buffers.computeChecksum(buffer, 0, CHECKSUM_OFFSET)).flip());
  }

  /** Later updates go to the deleted file, so they cannot restore the witness. */
  synchronized void invalidate() {
    isRetired = true;
    delete(fileSystem);
  }

  /** Writes the last update to a new file if another program has deleted the witness. */
  void restoreFile() {
    if (fileSystem.exists(PATH)) {
      return;
    }
    synchronized (this) {
      if (!isRetired) {
        StorageFile deletedFile = file;
        file = fileSystem.open(PATH, FileSystem.OpenMode.WRITE);
        deletedFile.close();
        file.write(0, buffer.clear());
      }
    }
  }

  @Override
  public synchronized void close() {
    isRetired = true;
    file.close();
  }
}
