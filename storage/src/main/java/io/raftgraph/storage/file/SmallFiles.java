package io.raftgraph.storage.file;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Checksummed files that are read and replaced as a whole. */
public final class SmallFiles {
  private SmallFiles() {}

  /** Atomically and durably replaces the content of {@code path}. */
  public static void write(FileSystem fileSystem, String path, byte[] content) {
    try (var writer =
        new ChecksummedFileWriter(fileSystem, path, ChecksummedFileWriter.DEFAULT_CHUNK_SIZE)) {
      writer.write(content);
      writer.commit();
    }
  }

  /**
   * Returns the content of {@code path}, or null if the file does not exist.
   *
   * @throws CorruptFileException if a checksum does not match
   */
  public static byte @Nullable [] read(FileSystem fileSystem, String path) {
    if (!fileSystem.exists(path)) {
      return null;
    }
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      ChunkTable table = ChunkTable.read(path, file);
      byte[] content = new byte[Math.toIntExact(table.getContentLength())];
      file.read(0, ByteBuffer.wrap(content));
      table.verifyContent(path, MemorySegment.ofArray(content));
      return content;
    }
  }
}
