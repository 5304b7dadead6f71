package io.raftgraph.server.security;

import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An operator's local confirmation that an empty node is meant for a new cluster, and has not lost
 * the disk on which its root token was revoked. It is a file, so that it is lost with the disk.
 */
public final class InitPermit {
  private final Path dataDirectory;
  private final Path file;

  public InitPermit(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    this.file = dataDirectory.resolve("init.allowed");
  }

  /** Creates the permit, and the data directory if it is missing. */
  public void grant() {
    try {
      PrivateFiles.createDirectories(dataDirectory);
      PrivateFiles.replaceFile(file, new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isGranted() {
    return Files.exists(file);
  }

  /** Deletes the permit of a node that is in a cluster. */
  public void revoke() {
    try {
      if (Files.deleteIfExists(file)) {
        PrivateFiles.syncPath(dataDirectory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
