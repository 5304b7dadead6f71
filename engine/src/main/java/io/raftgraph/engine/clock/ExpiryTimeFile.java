package io.raftgraph.engine.clock;

import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recent expiry time across a restart of all nodes. The file is not synced: an old, damaged
 * or missing one only delays expiry.
 *
 * <pre>file = version:u8 timeMs:i64 complementOfTimeMs:i64</pre>
 */
final class ExpiryTimeFile {
  private static final Logger LOG = LoggerFactory.getLogger(ExpiryTimeFile.class);
  private static final String PATH = "clock";
  private static final byte FORMAT_VERSION = 1;
  private static final int FILE_BYTES = 1 + 2 * Long.BYTES;

  private final FileSystem fileSystem;

  ExpiryTimeFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns 0 unless the file is intact. Blocks. */
  long readTimeMs() {
    if (!fileSystem.exists(PATH)) {
      return 0;
    }
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.READ)) {
      ByteBuffer content = file.readBuffer(0, FILE_BYTES);
      byte version = content.get();
      long timeMs = content.getLong();
      return version == FORMAT_VERSION && content.getLong() == ~timeMs ? timeMs : 0;
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.info("Ignoring the unreadable file {}: {}", PATH, e.getMessage());
      return 0;
    }
  }

  /** Blocks. */
  void writeTimeMs(long timeMs) {
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.WRITE)) {
      file.write(
          0,
          Buffers.allocate(FILE_BYTES).put(FORMAT_VERSION).putLong(timeMs).putLong(~timeMs).flip());
    }
  }
}
