package io.raftgraph.bulk.lookup;

import io.raftgraph.bulk.BulkException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Private temporary files, which hold the indexes of an import outside the heap. */
final class TemporaryFiles {
  private static final byte[] ZEROS = new byte[256 << 10];

  private TemporaryFiles() {}

  static FileChannel openFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("raftgraph-import", null),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Maps {@code count} longs with the value 0, until {@code arena} is closed. */
  static MemorySegment mapLongs(long count, Arena arena) {
    try (FileChannel file = openFile()) {
      // A mapping alone is sparse, so a full file system would later raise SIGBUS.
      OutputStream output = Channels.newOutputStream(file);
      for (long remaining = count * Long.BYTES; remaining > 0; remaining -= ZEROS.length) {
        output.write(ZEROS, 0, (int) Math.min(remaining, ZEROS.length));
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, count * Long.BYTES, arena);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  static BulkException createError(IOException cause) {
    return new BulkException(
        "cannot write a temporary file in %s (java.io.tmpdir): %s"
            .formatted(System.getProperty("java.io.tmpdir"), cause));
  }
}
