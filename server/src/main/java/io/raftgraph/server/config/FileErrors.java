package io.raftgraph.server.config;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;

/** Describes I/O failures without the names of exception classes. */
public final class FileErrors {
  private FileErrors() {}

  public static String describeFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException error -> "no such file: " + error.getFile();
      case AccessDeniedException error -> "permission denied: " + error.getFile();
      case FileAlreadyExistsException error -> "file exists: " + error.getFile();
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
