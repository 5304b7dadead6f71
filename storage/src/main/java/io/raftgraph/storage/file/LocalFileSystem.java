package io.raftgraph.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of the operating system's file system. An operation that finds no free file
 * descriptor has had no effect, so it waits for one, as it would for a slow disk.
 */
public final class LocalFileSystem implements FileSystem {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFileSystem.class);

  /** With less free space, any failure to allocate is taken for one of {@link #SPACE_ERRORS}. */
  private static final long FULL_THRESHOLD_BYTES = 16 << 20;

  private static final long DESCRIPTOR_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int RETRIES_PER_LOG_MESSAGE = 1000;

  /** Initialized early, because that needs a file descriptor. */
  private static final List<ErrorNumber> DESCRIPTOR_ERRORS =
      List.of(ErrorNumber.EMFILE, ErrorNumber.ENFILE);

  private static final List<ErrorNumber> DEVICE_ERRORS =
      List.of(ErrorNumber.EIO, ErrorNumber.EBADMSG, ErrorNumber.EUCLEAN);

  private static final List<ErrorNumber> METADATA_ERRORS =
      List.of(ErrorNumber.EBADMSG, ErrorNumber.EUCLEAN);

  /** These also occur while bytes are free, if the inodes or a quota are used up. */
  private static final List<ErrorNumber> SPACE_ERRORS =
      List.of(ErrorNumber.ENOSPC, ErrorNumber.EDQUOT);

  /** Copying and verifying this much takes about 0.1 ms. */
  static final int LARGE_READ_BYTES = 128 << 10;

  final LargeWrites largeWrites = new LargeWrites();
  final Runnable beforeLargeRead;

  private final Path root;
  private final AtomicLong spaceErrorCount = new AtomicLong();

  /** By directory, because finding a block size reads the mount table. A failure is not cached. */
  private final Map<Path, OpenOption> directOptions = new ConcurrentHashMap<>();

  interface IoOperation<T> {
    T run() throws IOException;
  }

  /** Creates the directory {@code root} if it is missing. */
  public LocalFileSystem(Path root) {
    this(root, () -> {});
  }

  /**
   * A thread runs {@code beforeLargeRead} before each read of {@link #LARGE_READ_BYTES} or more.
   */
  public LocalFileSystem(Path root, Runnable beforeLargeRead) {
    this.beforeLargeRead = beforeLargeRead;
    this.root = root.toAbsolutePath();
    createDirectories("");
  }

  @Override
  public StorageFile open(String path, OpenMode mode) {
    Path file = root.resolve(path);
    FileChannel channel =
        switch (mode) {
          case DIRECT_READ -> executeRead(path, () -> openDirect(file, READ));
          case READ -> executeRead(path, () -> FileChannel.open(file, READ));
          case WRITE -> allocate(path, () -> PrivateFiles.openFile(file, READ, WRITE, CREATE));
          case DIRECT_WRITE -> allocate(path, () -> openDirect(file, READ, WRITE, CREATE));
        };
    return new LocalFile(this, path, channel, mode);
  }

  private FileChannel openDirect(Path file, OpenOption... options) throws IOException {
    Path directory = requireNonNull(file.getParent());
    OpenOption option = directOptions.computeIfAbsent(directory, LocalFileSystem::findDirectOption);

    try {
      if (option != null) {
        OpenOption[] allOptions = Arrays.copyOf(options, options.length + 1);
        allOptions[options.length] = option;
        return PrivateFiles.openFile(file, allOptions);
      }
    } catch (IOException | UnsupportedOperationException e) {
      if (isCausedBy(e, DESCRIPTOR_ERRORS)) {
        throw e;
      }
      LOG.debug("Direct I/O is not available for {}", file, e);
    }
    return PrivateFiles.openFile(file, options);
  }

  private static @Nullable OpenOption findDirectOption(Path directory) {
    try {
      if (BLOCK_SIZE % Files.getFileStore(directory).getBlockSize() == 0) {
        // Naming this JDK-specific type in source raises a javac warning that cannot be suppressed.
        return (OpenOption)
            Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
      LOG.debug("Direct I/O is not available in {}", directory, e);
    }
    return null;
  }

  @Override
  public boolean exists(String path) {
    // Files.exists also returns false after an I/O error, and callers overwrite missing files.
    return execute(
        path,
        () -> {
          try {
            Files.readAttributes(root.resolve(path), BasicFileAttributes.class);
            return true;
          } catch (NoSuchFileException _) {
            return false;
          }
        });
  }

  @Override
  public List<String> list(String directory) {
    return execute(
        directory,
        () -> {
          try (Stream<Path> children = Files.list(root.resolve(directory))) {
            return children.map(child -> String.valueOf(child.getFileName())).sorted().toList();
          } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
          }
        });
  }

  @Override
  public void createDirectories(String directory) {
    allocate(directory, () -> createDurably(root.resolve(directory)));
    // The root may be a mount point that others share, so it keeps its permissions.
    if (!directory.isEmpty()) {
      restrictAccess(root.resolve(Path.of(directory).getName(0)));
    }
  }

  private static void restrictAccess(Path directory) {
    try {
      PrivateFiles.restrictAccess(directory);
    } catch (IOException e) {
      LOG.warn("Cannot set the mode of {} to 0700: {}", directory, e.toString());
    }
  }

  private static Path createDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = createDurably(requireNonNull(directory.getParent()));
      PrivateFiles.createDirectories(directory);
      forceDirectory(parent);
    }
    return directory;
  }

  private static Path forceDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
    return directory;
  }

  @Override
  public void rename(String source, String target) {
    allocate(
        target,
        () ->
            Files.move(root.resolve(source), root.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String path) {
    execute(path, () -> Files.deleteIfExists(root.resolve(path)));
  }

  @Override
  public void syncDirectory(String directory) {
    execute(directory, () -> forceDirectory(root.resolve(directory)));
  }

  @Override
  public FileSystem.Lock lock(String path) {
    FileChannel channel =
        allocate(path, () -> PrivateFiles.openFile(root.resolve(path), WRITE, CREATE));
    LocalFile file = new LocalFile(this, path, channel, OpenMode.WRITE);
    if (!execute(path, () -> tryLock(channel))) {
      file.close();
      throw new UncheckedIOException(
          new IOException("directory " + root + " is in use by another node"));
    }
    return file::close;
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  @Override
  public long getSpaceErrorCount() {
    return spaceErrorCount.get();
  }

  @Override
  public long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes() {
    return root.toFile().getTotalSpace();
  }

  <T> T execute(String path, IoOperation<T> operation) {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (!isCausedBy(e, DESCRIPTOR_ERRORS)) {
          IOException cause = addRemedy(e);
          throw new UncheckedIOException(
              "I/O failed on " + root.resolve(path) + ": " + cause, cause);
        }
        if (retryCount % RETRIES_PER_LOG_MESSAGE == 0) {
          LOG.error("Waiting for a free file descriptor; raise 'ulimit -n': {}", e.getMessage());
        }
        LockSupport.parkNanos(DESCRIPTOR_RETRY_NS);
      }
    }
  }

  /** The C library's text for a damaged inode, such as "Bad message", explains nothing. */
  private static IOException addRemedy(IOException failure) {
    return isCausedBy(failure, METADATA_ERRORS)
        ? new IOException(
            failure.getMessage()
                + " (the file system is damaged; unmount it and run fsck, or replace the disk)",
            failure)
        : failure;
  }

  /** Executes an operation that only reads, for which a device error means a damaged file. */
  <T> T executeRead(String path, IoOperation<T> operation) {
    try {
      return execute(path, operation);
    } catch (UncheckedIOException e) {
      IOException cause = requireNonNull(e.getCause());
      throw isCausedBy(cause, DEVICE_ERRORS)
          ? new CorruptFileException(path, "it cannot be read: " + cause.getMessage(), e)
          : e;
    }
  }

  private static boolean isCausedBy(Exception failure, List<ErrorNumber> errors) {
    return failure instanceof IOException ioFailure
        && errors.stream().anyMatch(error -> error.isCauseOf(ioFailure));
  }

  /** Executes an operation that needs disk space. */
  <T> T allocate(String path, IoOperation<T> operation) {
    try {
      return execute(path, operation);
    } catch (UncheckedIOException e) {
      IOException cause = requireNonNull(e.getCause());
      boolean full =
          isCausedBy(cause, SPACE_ERRORS)
              || (getTotalBytes() > 0 && getFreeBytes() < FULL_THRESHOLD_BYTES);
      if (full) {
        spaceErrorCount.incrementAndGet();
      }
      throw full ? new StorageFullException(path, cause) : e;
    }
  }
}
