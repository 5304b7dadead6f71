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
 * Keeps the times of a {@link ClusterClock} across a restart of all nodes. The file is not synced:
 * an old one only delays expiry, and peers replace a damaged or missing one.
 *
 * <pre>
 * file = version:u8 expiryTime:time deletionLimit:time retryTime:time uptime:time
 * time = timeMs:i64 complementOfTimeMs:i64
 * </pre>
 *
 * <p>Version 1 ends after {@code expiryTime}, and version 2 after {@code deletionLimit}.
 */
final class ClockFile {
  /** A time is 0 if it is unknown. */
  record Times(long expiryTimeMs, long deletionLimitMs, long retryTimeMs, long uptimeMs) {
    static final Times UNKNOWN = new Times(0, 0, 0, 0);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
  private static final String PATH = "clock";
  private static final byte FORMAT_VERSION = 3;
  private static final int TIME_BYTES = 2 * Long.BYTES;

  private final FileSystem fileSystem;

  ClockFile(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Blocks. */
  Times readTimes() {
    if (!fileSystem.exists(PATH)) {
      return Times.UNKNOWN;
    }
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.READ)) {
      return switch (file.readBuffer(0, 1).get()) {
        case 1 -> new Times(readTimeMs(file, 0), 0, 0, 0);
        case 2 -> new Times(readTimeMs(file, 0), readTimeMs(file, 1), 0, 0);
        case FORMAT_VERSION ->
            new Times(
                readTimeMs(file, 0), readTimeMs(file, 1), readTimeMs(file, 2), readTimeMs(file, 3));
        default -> Times.UNKNOWN;
      };
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.info("Ignoring the unreadable file {}: {}", PATH, e.getMessage());
      return Times.UNKNOWN;
    }
  }

  /** Blocks. */
  void writeTimes(Times times) {
    ByteBuffer content = Buffers.allocate(1 + 4 * TIME_BYTES).put(FORMAT_VERSION);
    content.putLong(times.expiryTimeMs).putLong(~times.expiryTimeMs);
    content.putLong(times.deletionLimitMs).putLong(~times.deletionLimitMs);
    content.putLong(times.retryTimeMs).putLong(~times.retryTimeMs);
    content.putLong(times.uptimeMs).putLong(~times.uptimeMs);
    try (StorageFile file = fileSystem.open(PATH, FileSystem.OpenMode.WRITE)) {
      file.write(0, content.flip());
    }
  }

  private static long readTimeMs(StorageFile file, int timeIndex) {
    ByteBuffer content = file.readBuffer(1 + timeIndex * TIME_BYTES, TIME_BYTES);
    long timeMs = content.getLong();
    return content.getLong() == ~timeMs ? timeMs : 0;
  }
}
