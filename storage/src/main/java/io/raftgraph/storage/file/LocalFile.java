package io.raftgraph.storage.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicLong;

/** An open file of a {@link LocalFileSystem}. */
final class LocalFile implements StorageFile {

  private final LocalFileSystem fileSystem;
  private final String path;
  private final FileChannel channel;
  private final FileSystem.OpenMode mode;
  private final AtomicLong unsyncedBytes = new AtomicLong();

  LocalFile(
      LocalFileSystem fileSystem, String path, FileChannel channel, FileSystem.OpenMode mode) {
    this.mode = mode;
    this.fileSystem = fileSystem;
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSize() {
    return executeRead(channel::size);
  }

  @Override
  public void read(long position, ByteBuffer target) {
    if (target.remaining() >= LocalFileSystem.LARGE_READ_BYTES) {
      fileSystem.beforeLargeRead.run();
    }
    long end = position + target.remaining();
    while (target.hasRemaining()) {
      if (executeRead(() -> channel.read(target, end - target.remaining())) < 0) {
        throw new CorruptFileException(path, "the file ends before offset " + end);
      }
    }
  }

  @Override
  public void write(long position, ByteBuffer source) {
    long end = position + source.remaining();
    unsyncedBytes.addAndGet(source.remaining());
    while (source.hasRemaining()) {
      fileSystem.allocate(path, () -> channel.write(source, end - source.remaining()));
    }
  }

  /** Whole blocks use direct I/O. They share no block with the buffered writes around them. */
  @Override
  public void writeUncached(long position, ByteBuffer source) {
    int headLength = Math.min(source.remaining(), Math.floorMod(-position, FileSystem.BLOCK_SIZE));
    int directLength = (source.remaining() - headLength) & -FileSystem.BLOCK_SIZE;
    write(position, source.slice(source.position(), headLength));
    try (StorageFile directFile = fileSystem.open(path, FileSystem.OpenMode.DIRECT_WRITE)) {
      fileSystem.largeWrites.writeDirect(
          directFile,
          position + headLength,
          source.slice(source.position() + headLength, directLength));
    }
    write(
        position + headLength + directLength,
        source.position(source.position() + headLength + directLength));
  }

  @Override
  public void truncate(long size) {
    fileSystem.execute(path, () -> channel.truncate(size));
  }

  @Override
  public void sync() {
    if (unsyncedBytes.getAndSet(0) < LargeWrites.MIN_BYTES
        || mode == FileSystem.OpenMode.DIRECT_WRITE) {
      forceData();
    } else {
      fileSystem.largeWrites.runExclusively(this::forceData);
    }
  }

  private void forceData() {
    fileSystem.execute(
        path,
        () -> {
          channel.force(false);
          return channel;
        });
  }

  @Override
  public MemorySegment map(Arena arena) {
    return executeRead(() -> channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
  }

  @Override
  public void close() {
    fileSystem.execute(
        path,
        () -> {
          channel.close();
          return channel;
        });
  }

  private <T> T executeRead(LocalFileSystem.IoOperation<T> operation) {
    return mode.isReadOnly()
        ? fileSystem.executeRead(path, operation)
        : fileSystem.execute(path, operation);
  }
}
