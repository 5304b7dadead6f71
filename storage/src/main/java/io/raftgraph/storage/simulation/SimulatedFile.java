package io.raftgraph.storage.simulation;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/** An open file of a {@link SimulatedFileSystem}, whose monitor guards it. */
final class SimulatedFile implements StorageFile {
  private static final int MAPPING_ALIGNMENT = 64;

  private final SimulatedFileSystem fileSystem;
  private final String path;
  private final SimulatedInode inode;
  private final FileSystem.OpenMode mode;
  private final int processId;
  private boolean closed;

  SimulatedFile(
      SimulatedFileSystem fileSystem, String path, SimulatedInode inode, FileSystem.OpenMode mode) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.inode = inode;
    this.mode = mode;
    this.processId = fileSystem.getProcessId();
  }

  @Override
  public long getSize() {
    synchronized (fileSystem) {
      checkOpen();
      return inode.getSize();
    }
  }

  @Override
  public void read(long position, ByteBuffer target) {
    synchronized (fileSystem) {
      long end = position + target.remaining();
      if (end > getSize()) {
        throw new CorruptFileException(path, "the file ends before offset " + end);
      }
      if (inode.isUnreadable(position, end)) {
        RuntimeException failure = SimulatedFileSystem.createFailure("simulated EIO on " + path);
        throw mode.isReadOnly()
            ? new CorruptFileException(path, "it cannot be read", failure)
            : failure;
      }
      target.put(inode.getArray(), (int) position, target.remaining());
    }
  }

  @Override
  public void write(long position, ByteBuffer source) {
    boolean aligned = (position | source.remaining()) % FileSystem.BLOCK_SIZE == 0;
    if (mode.isReadOnly() || (mode == FileSystem.OpenMode.DIRECT_WRITE && !aligned)) {
      throw new IllegalArgumentException("invalid write to " + path + " in mode " + mode);
    }
    synchronized (fileSystem) {
      fileSystem.beginMutation();
      fileSystem.checkSpace(path, position + source.remaining() - getSize());
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      inode.write(Math.toIntExact(position), bytes);
    }
  }

  @Override
  public void truncate(long size) {
    synchronized (fileSystem) {
      checkOpen();
      fileSystem.beginMutation();
      inode.truncate(Math.toIntExact(size));
    }
  }

  @Override
  public void sync() {
    synchronized (fileSystem) {
      checkOpen();
      fileSystem.beginMutation();
      if (fileSystem.consumeSyncFailure(path)) {
        inode.dropUnsyncedWrites();
        throw SimulatedFileSystem.createFailure("simulated fsync failure on " + path);
      }
      inode.sync();
    }
  }

  @Override
  public MemorySegment map(Arena arena) {
    synchronized (fileSystem) {
      MemorySegment copy = arena.allocate(getSize(), MAPPING_ALIGNMENT);
      MemorySegment.copy(inode.getArray(), 0, copy, ValueLayout.JAVA_BYTE, 0, inode.getSize());
      inode.addMapping(() -> processId == fileSystem.getProcessId() && arena.scope().isAlive());
      return copy.asReadOnly();
    }
  }

  @Override
  public void close() {
    synchronized (fileSystem) {
      closed = true;
    }
  }

  private void checkOpen() {
    if (closed || processId != fileSystem.getProcessId()) {
      throw SimulatedFileSystem.createFailure(path + " is closed");
    }
  }
}
