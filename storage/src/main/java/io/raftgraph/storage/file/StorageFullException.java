package io.raftgraph.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A write failed because the disk is full. It may be repeated when space returns. */
public final class StorageFullException extends UncheckedIOException {
  public StorageFullException(String path, IOException cause) {
    super("no disk space left to write " + path, cause);
  }
}
