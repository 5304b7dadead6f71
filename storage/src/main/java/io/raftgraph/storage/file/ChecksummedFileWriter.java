package io.raftgraph.storage.file;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.agrona.collections.IntArrayList;

/**
 * Writes an immutable file sequentially and appends its {@link ChunkTable}.
 *
 * <p>The file has a temporary name until {@link #commit}, so after a crash it is complete or
 * absent. Not thread-safe.
 */
public final class ChecksummedFileWriter extends OutputStream {
  public static final int DEFAULT_CHUNK_SIZE = 256 << 10;

  /** Suffix of incomplete files, which recovery deletes. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** Bounds the dirty data of a large file, behind which a WAL sync could queue in the device. */
  public static final int SYNC_INTERVAL_BYTES = 2 << 20;

  /**
   * The size of a huge page. Linux caches an aligned write of this size in one, if the file system
   * allows.
   */
  private static final int WRITE_BYTES = 2 << 20;

  /**
   * Replaces {@link #SYNC_INTERVAL_BYTES} beside live writes; see journal/checkpoint-latency.md.
   */
  public static final int LIVE_SYNC_INTERVAL_BYTES = 512 << 10;

  /** Paces the syncs of a file. */
  @FunctionalInterface
  public interface SyncRunner {
    /**
     * Runs {@code sync} on the calling thread. Returns whether the disk also serves live writes.
     */
    boolean runSync(Runnable sync);
  }

  private final FileSystem fileSystem;
  private final String path;
  private final int chunkSize;
  private final StorageFile file;
  private final SyncRunner syncRunner;
  private final IntArrayList checksums = new IntArrayList();

  /** A multiple of the chunk size. */
  private final int maxBufferSize;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long writtenLength;
  private boolean hasLiveWrites = true;
  private boolean committed;

  /**
   * The parent directory of {@code path} must exist. An existing temporary file is overwritten in
   * place.
   */
  public ChecksummedFileWriter(FileSystem fileSystem, String path, int chunkSize) {
    this(
        fileSystem,
        path,
        chunkSize,
        sync -> {
          sync.run();
          return false;
        });
  }

  public ChecksummedFileWriter(
      FileSystem fileSystem, String path, int chunkSize, SyncRunner syncRunner) {
    this.syncRunner = syncRunner;
    this.fileSystem = fileSystem;
    this.path = path;
    this.chunkSize = chunkSize;
    this.maxBufferSize = Math.ceilDiv(WRITE_BYTES, chunkSize) * chunkSize;
    this.file = fileSystem.open(path + TEMPORARY_SUFFIX, FileSystem.OpenMode.WRITE);
  }

  /** Returns the number of content bytes written so far. */
  public long getPosition() {
    return writtenLength + buffer.position();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int count = reserveSpace(length - copied);
      buffer.put(source, offset + copied, count);
      copied += count;
    }
  }

  /** Returns how many of {@code length} bytes fit into the buffer, at least one. */
  private int reserveSpace(int length) {
    if (buffer.position() == maxBufferSize) {
      flushBuffer();
    } else if (!buffer.hasRemaining()) {
      buffer =
          ByteBuffer.allocate((int) Math.min(maxBufferSize, 8L * buffer.capacity() + length))
              .put(buffer.flip());
    }
    return Math.min(length, buffer.remaining());
  }

  private void flushBuffer() {
    int length = buffer.flip().limit();
    for (int offset = 0; offset < length; offset += chunkSize) {
      checksums.addInt(
          Buffers.computeChecksum(buffer, offset, Math.min(chunkSize, length - offset)));
    }
    for (int offset = 0; offset < length; ) {
      int partLength = Math.min(length - offset, hasLiveWrites ? LIVE_SYNC_INTERVAL_BYTES : length);
      file.write(writtenLength + offset, buffer.slice(offset, partLength));
      offset += partLength;
      // The sync of commit covers the end of the file.
      if (offset < length || length == maxBufferSize) {
        hasLiveWrites = syncRunner.runSync(file::sync);
      }
    }
    writtenLength += length;
    buffer.clear();
  }

  /** Makes the file durable under its final name, replacing any file of that name. */
  public ChunkTable commit() {
    if (buffer.position() > 0) {
      flushBuffer();
    }
    ChunkTable table = ChunkTable.create(writtenLength, chunkSize, checksums.toIntArray());
    file.write(writtenLength, ByteBuffer.wrap(table.getEncoded()));
    Truncation.truncateInSteps(file, writtenLength + table.getEncoded().length);
    file.sync();
    fileSystem.rename(path + TEMPORARY_SUFFIX, path);
    fileSystem.syncDirectory(FileSystem.getParent(path));
    committed = true;
    return table;
  }

  /** Closes the file, and deletes it unless it was committed. */
  @Override
  public void close() {
    file.close();
    if (!committed) {
      fileSystem.delete(path + TEMPORARY_SUFFIX);
    }
  }
}
