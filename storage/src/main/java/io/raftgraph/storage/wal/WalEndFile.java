package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;

/**
 * The last durable frame of a node without other replicas. Unlike the witness it survives a reboot,
 * so recovery can tell a damaged or missing frame from one that was never acknowledged. It is
 * outside the WAL's directory, so that it also reveals the loss of that.
 *
 * <pre>file = magic:i32 incarnation:i64 sequence:i64 checksum:i32</pre>
 */
final class WalEndFile implements AutoCloseable {
  static final String PATH = "wal.end";
  private static final int CHECKSUM_OFFSET = 20;
  private static final int SIZE = 24;

  private final StorageFile file;
  private final ByteBuffer buffer = Buffers.allocate(SIZE);

  /** Durably replaces the file, whose blocks may be unreadable, with an empty one. */
  WalEndFile(FileSystem fileSystem) {
    fileSystem.delete(PATH);
    file = fileSystem.open(PATH, FileSystem.OpenMode.WRITE);
    fileSystem.syncDirectory("");
  }

  static boolean exists(FileSystem fileSystem) {
    return fileSystem.exists(PATH);
  }

  /** Returns the last frame of {@code incarnation} that is known to have been durable, or 0. */
  static long readSequence(FileSystem fileSystem, long incarnation) {
    if (!exists(fileSystem)) {
      return 0;
    }
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.READ)) {
      if (file.getSize() != SIZE) {
        return 0;
      }
      ByteBuffer content = file.readBuffer(0, SIZE);
      boolean isValid =
          content.getInt(CHECKSUM_OFFSET) == Buffers.computeChecksum(content, 0, CHECKSUM_OFFSET)
              && content.getInt() == WalFrames.MAGIC
              && content.getLong() == incarnation;
      return isValid ? content.getLong() : 0;
    } catch (CorruptFileException _) {
      return 0;
    }
  }

  /** Durably records that the frame {@code sequence} has been synced. */
  void writeSequence(long incarnation, long sequence) {
    buffer.clear().putInt(WalFrames.MAGIC).putLong(incarnation).putLong(sequence);
    file.write(0, buffer.putInt(Buffers.computeChecksum(buffer, 0, CHECKSUM_OFFSET)).flip());
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }
}
