package io.raftgraph.cli.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that only their owner can read. */
final class SecretFiles {
  private SecretFiles() {}

  /** Creates or atomically replaces {@code file}. */
  static void writeSecret(Path file, String content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().getParent(),
            ".secret",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
