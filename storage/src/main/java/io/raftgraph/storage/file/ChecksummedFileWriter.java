package io.raftgraph.storage.file;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Writes an immutable file sequentially and appends its {@link ChunkTable}.
 *
 * <p>The file has a temporary name until {@link #commit}, so after a crash it is complete or
 * absent. Not thread-safe.
 */
public final class ChecksummedFileWriter implements AutoCloseable {
  public static final int DEFAULT_CHUNK_SIZE = 256 << 10;

  /** Suffix of incomplete files, which recovery deletes. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** Bounds the dirty data of a large file, behind which a WAL sync could queue in the device. */
  public static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private static final int INITIAL_BUFFER_SIZE = 1024;

  private final FileSystem fileSystem;
  private final String path;
  private final int chunkSize;
  private final StorageFile file;
  private final IntArrayList checksums = new IntArrayList();
  private final byte[] scalarBytes = new byte[Long.BYTES];
  private final ByteBuffer scalarBuffer = Buffers.wrap(scalarBytes);
  private byte[] chunk;
  private int chunkLength;
  private long writtenLength;
  private long syncedLength;
  private boolean committed;

  /** The parent directory of {@code path} must exist. */
  public ChecksummedFileWriter(FileSystem fileSystem, String path, int chunkSize) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.chunkSize = chunkSize;
    this.chunk = new byte[Math.min(chunkSize, INITIAL_BUFFER_SIZE)];
    fileSystem.delete(path + TEMPORARY_SUFFIX);
    this.file = fileSystem.open(path + TEMPORARY_SUFFIX, FileSystem.OpenMode.WRITE);
  }

  /** Returns the number of content bytes written so far. */
  public long getPosition() {
    return writtenLength + chunkLength;
  }

  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  public void write(byte[] source, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int count = reserveSpace(length - copied);
      System.arraycopy(source, offset + copied, chunk, chunkLength, count);
      chunkLength += count;
      copied += count;
    }
  }

  public void write(MemorySegment source, long offset, long length) {
    for (long copied = 0; copied < length; ) {
      int count = reserveSpace(length - copied);
      MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset + copied, chunk, chunkLength, count);
      chunkLength += count;
      copied += count;
    }
  }

  /** Writes {@code value} in little-endian order. */
  public void writeInt(int value) {
    scalarBuffer.putInt(0, value);
    write(scalarBytes, 0, Integer.BYTES);
  }

  /** Writes {@code value} in little-endian order. */
  public void writeLong(long value) {
    scalarBuffer.putLong(0, value);
    write(scalarBytes, 0, Long.BYTES);
  }

  /** Writes zeros until the position is a multiple of {@code alignment}. */
  public void padTo(int alignment) {
    write(new byte[Math.floorMod(-getPosition(), alignment)]);
  }

  /** Returns how many of {@code length} bytes fit into the buffer, at least one. */
  private int reserveSpace(long length) {
    if (chunkLength == chunkSize) {
      flushChunk();
    } else if (chunkLength == chunk.length) {
      chunk = Arrays.copyOf(chunk, Math.min(chunkSize, chunk.length * 4));
    }
    return (int) Math.min(length, chunk.length - chunkLength);
  }

  private void flushChunk() {
    ByteBuffer buffer = ByteBuffer.wrap(chunk, 0, chunkLength);
    checksums.addInt(Buffers.computeChecksum(buffer, 0, chunkLength));
    file.write(writtenLength, buffer);
    writtenLength += chunkLength;
    chunkLength = 0;
    if (writtenLength - syncedLength >= SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedLength = writtenLength;
    }
  }

  /** Makes the file durable under its final name, replacing any file of that name. */
  public ChunkTable commit() {
    if (chunkLength > 0) {
      flushChunk();
    }
    ChunkTable table = ChunkTable.create(writtenLength, chunkSize, checksums.toIntArray());
    file.write(writtenLength, ByteBuffer.wrap(table.getEncoded()));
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
