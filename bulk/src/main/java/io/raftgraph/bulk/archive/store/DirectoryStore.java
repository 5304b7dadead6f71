package io.raftgraph.bulk.archive.store;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Stores each object as a file. A lock file admits one writer. */
public final class DirectoryStore implements ObjectStore {
  /** Holds the lock and the unfinished files. */
  public static final String WORK_DIRECTORY = "work";

  private static final String LOCK_FILE = "lock";

  private final FileSystem fileSystem;
  private final String location;
  private final AtomicLong uploadCount = new AtomicLong();
  private FileSystem.@Nullable Lock lock;

  public DirectoryStore(FileSystem fileSystem, String location) {
    this.fileSystem = fileSystem;
    this.location = location;
  }

  @Override
  public byte @Nullable [] readObject(String key) {
    return readRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte @Nullable [] readRange(String key, long offset, int length) {
    if (!fileSystem.exists(key)) {
      return null;
    }
    try (StorageFile file = fileSystem.open(key, FileSystem.OpenMode.READ)) {
      byte[] content = new byte[Math.clamp(file.getSize() - offset, 0, length)];
      if (content.length > 0) {
        file.read(offset, ByteBuffer.wrap(content));
      }
      return content;
    }
  }

  @Override
  public boolean createObject(String key, byte[] content) {
    if (fileSystem.exists(key)) {
      // An earlier attempt may have failed between its rename and its sync.
      fileSystem.syncDirectory(FileSystem.getParent(key));
      return false;
    }
    replaceObject(key, content);
    return true;
  }

  @Override
  public void replaceObject(String key, byte[] content) {
    try (Upload upload = beginUpload(key)) {
      upload.writeBytes(content);
      upload.commit();
    }
  }

  @Override
  public Upload beginUpload(String key) {
    String temporaryPath = WORK_DIRECTORY + "/" + uploadCount.incrementAndGet();
    StorageFile file = fileSystem.open(temporaryPath, FileSystem.OpenMode.WRITE);
    return new Upload() {
      private long size;

      @Override
      public void writeBytes(byte[] content) {
        file.write(size, ByteBuffer.wrap(content));
        size += content.length;
      }

      @Override
      public void commit() {
        file.sync();
        fileSystem.createDirectories(FileSystem.getParent(key));
        fileSystem.rename(temporaryPath, key);
        fileSystem.syncDirectory(FileSystem.getParent(key));
      }

      @Override
      public void close() {
        file.close();
        fileSystem.delete(temporaryPath);
      }
    };
  }

  @Override
  public List<String> listNames(String directory) {
    return fileSystem.list(directory);
  }

  @Override
  public void deleteObjects(String key) {
    fileSystem.deleteRecursively(key);
  }

  @Override
  public synchronized void prepareWrites() {
    fileSystem.createDirectories(WORK_DIRECTORY);
    try {
      lock = fileSystem.lock(WORK_DIRECTORY + "/" + LOCK_FILE);
    } catch (UncheckedIOException e) {
      throw new BulkException(
          "cannot lock %s; check that no other 'raftgraph backup' writes to it: %s"
              .formatted(location, e.getMessage()));
    }
    fileSystem.list(WORK_DIRECTORY).stream()
        .filter(name -> !name.equals(LOCK_FILE))
        .forEach(name -> fileSystem.delete(WORK_DIRECTORY + "/" + name));
  }

  @Override
  public String getLocation() {
    return location;
  }

  @Override
  public synchronized void close() {
    if (lock != null) {
      lock.close();
      lock = null;
    }
  }
}
