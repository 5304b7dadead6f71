package io.raftgraph.storage.wal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes frames to the files of a {@link WalFilePool}. Owned by the WAL thread. */
final class WalFileWriter implements AutoCloseable {
  private static final int MAX_RETAINED_BUFFER_SIZE = 16 << 20;

  private final FileSystem fileSystem;
  private final WalFilePool pool;
  private final long incarnation;
  private ByteBuffer buffer = WalFrames.allocateAligned(FileSystem.BLOCK_SIZE);
  private StorageFile file;
  private long preallocatedSize;
  private long offset;
  private long lastSequence;
  private @Nullable WalEndFile endFile;

  WalFileWriter(FileSystem fileSystem, WalFilePool pool, long incarnation) {
    this.fileSystem = fileSystem;
    this.pool = pool;
    this.incarnation = incarnation;
    this.file =
        fileSystem.open(requireNonNull(pool.acquireFile(1)), FileSystem.OpenMode.DIRECT_WRITE);
    this.preallocatedSize = file.getSize();
  }

  long getIncarnation() {
    return incarnation;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /**
   * Writes {@code records} as the next frame and returns its size. Without a free file, the current
   * one grows.
   *
   * @param startsFile whether to switch files even if the frame fits
   */
  int write(List<WalRecord> records, boolean startsFile) {
    int maxSize = WalFrames.computeMaxFrameSize(records);
    if (maxSize > buffer.capacity() || buffer.capacity() > MAX_RETAINED_BUFFER_SIZE) {
      buffer =
          WalFrames.allocateAligned(
              Math.max(maxSize, 2 * Math.min(maxSize, MAX_RETAINED_BUFFER_SIZE / 2)));
    }
    WalFrames.encode(buffer, incarnation, lastSequence + 1, records);
    int frameSize = buffer.remaining();
    if (offset > 0 && (startsFile || offset + frameSize > preallocatedSize)) {
      switchFile();
    }
    file.write(offset, buffer);
    offset += frameSize;
    lastSequence++;
    return frameSize;
  }

  private void switchFile() {
    String path = pool.acquireFile(lastSequence + 1);
    if (path != null) {
      file.close();
      file = fileSystem.open(path, FileSystem.OpenMode.DIRECT_WRITE);
      preallocatedSize = file.getSize();
      offset = 0;
    }
    pool.ensureFreeFile();
  }

  void sync() {
    file.sync();
    if (endFile != null) {
      endFile.writeSequence(incarnation, lastSequence);
    }
  }

  /** Records the last frame, which must be durable, and that of each later {@link #sync}. */
  void startEndFile() {
    endFile = new WalEndFile(fileSystem);
    endFile.writeSequence(incarnation, lastSequence);
  }

  @Override
  public void close() {
    if (endFile != null) {
      endFile.close();
    }
    file.close();
  }
}
