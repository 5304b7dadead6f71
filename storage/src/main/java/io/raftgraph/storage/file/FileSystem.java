package io.raftgraph.storage.file;

import java.util.List;

/**
 * A directory tree. Paths are relative to its root and separated by {@code /}; the root is "".
 *
 * <p>Thread-safe. Failures are thrown as {@link java.io.UncheckedIOException}, a full disk as its
 * subclass {@link StorageFullException}. A device error on a file that is opened read-only is
 * damage, and is thrown as {@link CorruptFileException}. Creating, renaming or deleting a file is
 * durable only after {@link #syncDirectory}.
 */
public interface FileSystem {
  /** Alignment of positions, lengths and buffer addresses in {@link OpenMode#DIRECT_WRITE}. */
  int BLOCK_SIZE = 4096;

  /** Access mode of an open file. */
  enum OpenMode {
    /** Reads an existing file. */
    READ,
    /** Reads and writes; creates the file if it is missing, and never truncates it. */
    WRITE,
    /** Like {@link #WRITE}, but bypasses the page cache where the file system supports that. */
    DIRECT_WRITE,
    /** Like {@link #READ}, with the alignment and caching of {@link #DIRECT_WRITE}. */
    DIRECT_READ;

    public boolean isReadOnly() {
      return this == READ || this == DIRECT_READ;
    }
  }

  /** An exclusive lock that ends with {@link #close} or with the process. */
  interface Lock extends AutoCloseable {
    @Override
    void close();
  }

  StorageFile open(String path, OpenMode mode);

  boolean exists(String path);

  /** Returns the sorted names in {@code directory}, or an empty list if it does not exist. */
  List<String> list(String directory);

  /** Durably creates {@code directory} and its missing ancestors. */
  void createDirectories(String directory);

  /** Atomically renames a file, replacing {@code target}. Open files and mappings stay valid. */
  void rename(String source, String target);

  /** Deletes a file or an empty directory if it exists. Open files and mappings stay valid. */
  void delete(String path);

  void syncDirectory(String directory);

  /** Locks the file {@code path}, or throws if it is already locked. */
  Lock lock(String path);

  long getFreeBytes();

  /**
   * Returns how many allocations have failed. They can lack inodes or quota while bytes are free.
   */
  default long getSpaceErrorCount() {
    return 0;
  }

  long getTotalBytes();

  /** Deletes {@code path} and everything below it. */
  default void deleteRecursively(String path) {
    for (String name : list(path)) {
      deleteRecursively(path + "/" + name);
    }
    delete(path);
  }

  /** Returns the directory that contains {@code path}. */
  static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
