package io.raftgraph.storage.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Creates files and directories that only their owner can access, whatever the umask. */
public final class PrivateFiles {
  private static final FileAttribute<Set<PosixFilePermission>> FILE_MODE = toAttribute("rw-------");
  private static final FileAttribute<Set<PosixFilePermission>> DIRECTORY_MODE =
      toAttribute("rwx------");

  private PrivateFiles() {}

  /** Like {@link FileChannel#open}. An existing {@code file} keeps its permissions. */
  public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), FILE_MODE);
  }

  /** Like {@link Files#createDirectories}. An existing directory keeps its permissions. */
  public static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(directory, DIRECTORY_MODE);
  }

  /** Makes an existing regular file or directory private. Ignores devices and pipes. */
  public static void restrictAccess(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      Files.setPosixFilePermissions(path, DIRECTORY_MODE.value());
    } else if (Files.isRegularFile(path)) {
      Files.setPosixFilePermissions(path, FILE_MODE.value());
    }
  }

  /**
   * Makes the content of a file, or the entries of a directory, durable. Skips a directory that the
   * user may not read or whose file system has no directory {@code fsync}: no retry could succeed.
   */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (IOException e) {
      boolean isUnsupported = e instanceof AccessDeniedException || ErrorNumber.EINVAL.isCauseOf(e);
      if (!isUnsupported || !Files.isDirectory(path)) {
        throw e;
      }
    }
  }

  /** Like {@link Files#createDirectories}, and makes the entry of each new directory durable. */
  public static Path createDurableDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
    return directory;
  }

  /** Atomically and durably renames {@code source}, whose content is durable, to {@code target}. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(target.toAbsolutePath().resolveSibling("."));
  }

  /**
   * Follows symbolic links from {@code file}, so that a rename onto the result keeps them. Unlike
   * with {@link Path#toRealPath}, the target need not exist.
   */
  public static Path resolveLinks(Path file) throws IOException {
    if (!Files.isSymbolicLink(file)) {
      return file;
    }
    try {
      // Fails on a cycle, and on a link that fs.protected_symlinks forbids following.
      Files.readAttributes(file, BasicFileAttributes.class);
      return file.toRealPath();
    } catch (NoSuchFileException _) {
      return resolveLinks(file.resolveSibling(Files.readSymbolicLink(file)));
    }
  }

  /** Creates or replaces {@code file} durably. A crash leaves the old or the new content. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().getParent(), "." + file.getFileName(), ".new", FILE_MODE);
    try {
      Files.write(temporaryFile, content, StandardOpenOption.DSYNC);
      renameFile(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static FileAttribute<Set<PosixFilePermission>> toAttribute(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }
}
