package io.raftgraph.server.security;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that this node may have lost credentials that it has confirmed to others, until its cache
 * is confirmed again. It is a file, because the next start finds an intact disk. Owned by one loop.
 */
final class CacheLossMarker {
  private static final Logger LOG = LoggerFactory.getLogger(CacheLossMarker.class);
  private static final String FILE = "credentials.unconfirmed";

  private final FileSystem dataFiles;
  private final Executor ioExecutor;
  private boolean isSet;

  /** Sets the marker if {@code hasLostData}. Blocks. */
  CacheLossMarker(FileSystem dataFiles, Executor ioExecutor, boolean hasLostData) {
    this.dataFiles = dataFiles;
    this.ioExecutor = ioExecutor;
    if (hasLostData) {
      SmallFiles.write(dataFiles, FILE, new byte[0]);
    }
    isSet = dataFiles.exists(FILE);
  }

  boolean isSet() {
    return isSet;
  }

  void clear() {
    if (isSet) {
      isSet = false;
      ioExecutor.execute(this::deleteFile);
    }
  }

  private void deleteFile() {
    try {
      dataFiles.delete(FILE);
      dataFiles.syncDirectory("");
    } catch (UncheckedIOException e) {
      LOG.warn(
          "Cannot delete {}, so the next start awaits a confirmation: {}", FILE, e.getMessage());
    }
  }
}
