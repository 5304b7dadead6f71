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
 * Keeps a recent expiry time and deletion limit across a restart of all nodes. The file is not
 * synced: an old one only delays expiry, and peers replace a damaged or missing one.
 *
 * <pre>
 * file = version:u8 expiryTime:time deletionLimit:time
 * time = timeMs:i64 complementOfTimeMs:i64
 * </pre>
 *
 * <p>Version 1 ends after {@code expiryTime}.
 */
final class ExpiryTimeFile {
  /** A time is 0 if it is unknown. */
  record Times(long expiryTimeMs, long deletionLimitMs) {
    static final Times UNKNOWN = new Times(0, 0);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ExpiryTimeFile.class);
  private static final String PATH = "clock";
  private static final byte FORMAT_VERSION = 2;
  private static final int TIME_BYTES = 2 * Long.BYTES;

  private final FileSystem fileSystem;

  ExpiryTimeFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Blocks. */
  Times readTimes() {
    if (!fileSystem.exists(PATH)) {
      return Times.UNKNOWN;
    }
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.READ)) {
      return switch (file.readBuffer(0, 1).get()) {
        case 1 -> new Times(readTimeMs(file, 1), 0);
        case FORMAT_VERSION -> new Times(readTimeMs(file, 1), readTimeMs(file, 1 + TIME_BYTES));
        default -> Times.UNKNOWN;
      };
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.info("Ignoring the unreadable file {}: {}", PATH, e.getMessage());
      return Times.UNKNOWN;
    }
  }

  /** Blocks. */
  void writeTimes(Times times) {
    ByteBuffer content = Buffers.allocate(1 + 2 * TIME_BYTES).put(FORMAT_VERSION);
    content.putLong(times.expiryTimeMs).putLong(~times.expiryTimeMs);
    content.putLong(times.deletionLimitMs).putLong(~times.deletionLimitMs);
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.WRITE)) {
      file.write(0, content.flip());
    }
  }

  private static long readTimeMs(StorageFile file, int offset) {
    ByteBuffer content = file.readBuffer(offset, TIME_BYTES);
    long timeMs = content.getLong();
    return content.getLong() == ~timeMs ? timeMs : 0;
  }
}
