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
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the operating system's file system. */
public final class LocalFileSystem implements FileSystem {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFileSystem.class);

  /** Java reports ENOSPC only as localized text, so a failure with less space is taken for it. */
  private static final long FULL_THRESHOLD_BYTES = 16 << 20;

  final LargeWrites largeWrites = new LargeWrites();

  private final Path root;

  /** By directory, because finding a block size reads the mount table. */
  private final Map<Path, Optional<OpenOption>> directOptions = new ConcurrentHashMap<>();

  interface IoOperation<T> {
    T run() throws IOException;
  }

  /** Creates the directory {@code root} if it is missing. */
  public LocalFileSystem(Path root) {
    this.root = root.toAbsolutePath();
    createDirectories("");
  }

  @Override
  public StorageFile open(String path, OpenMode mode) {
    Path file = root.resolve(path);
    FileChannel channel =
        switch (mode) {
          case READ -> execute(path, () -> FileChannel.open(file, READ));
          case WRITE -> allocate(path, () -> PrivateFiles.openFile(file, READ, WRITE, CREATE));
          case DIRECT_WRITE -> allocate(path, () -> openDirect(file));
        };
    return new LocalFile(this, path, channel, mode == OpenMode.DIRECT_WRITE);
  }

  private FileChannel openDirect(Path file) throws IOException {
    Optional<OpenOption> option =
        directOptions.computeIfAbsent(
            requireNonNull(file.getParent()), LocalFileSystem::findDirectOption);
    try {
      if (option.isPresent()) {
        return PrivateFiles.openFile(file, READ, WRITE, CREATE, option.get());
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("Direct I/O is not available for {}", file, e);
    }
    return PrivateFiles.openFile(file, READ, WRITE, CREATE);
  }

  private static Optional<OpenOption> findDirectOption(Path directory) {
    try {
      if (BLOCK_SIZE % Files.getFileStore(directory).getBlockSize() == 0) {
        // Naming this JDK-specific type in source raises a javac warning that cannot be suppressed.
        return Optional.of(
            (OpenOption)
                Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null));
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
      LOG.debug("Direct I/O is not available in {}", directory, e);
    }
    return Optional.empty();
  }

  @Override
  public boolean exists(String path) {
    return Files.exists(root.resolve(path));
  }

  @Override
  public List<String> list(String directory) {
    if (!Files.isDirectory(root.resolve(directory))) {
      return List.of();
    }
    return execute(
        directory,
        () -> {
          try (Stream<Path> children = Files.list(root.resolve(directory))) {
            return children.map(child -> String.valueOf(child.getFileName())).sorted().toList();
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
    LocalFile file = new LocalFile(this, path, channel, false);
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
  public long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long getTotalBytes() {
    return root.toFile().getTotalSpace();
  }

  <T> T execute(String path, IoOperation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException("I/O failed on " + root.resolve(path) + ": " + e, e);
    }
  }

  /** Executes an operation that needs disk space. */
  <T> T allocate(String path, IoOperation<T> operation) {
    try {
      return execute(path, operation);
    } catch (UncheckedIOException e) {
      boolean full = getTotalBytes() > 0 && getFreeBytes() < FULL_THRESHOLD_BYTES;
      throw full ? new StorageFullException(path, requireNonNull(e.getCause())) : e;
    }
  }
}
