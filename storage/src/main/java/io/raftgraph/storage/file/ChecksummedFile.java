package io.raftgraph.storage.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A memory-mapped file that {@link ChecksummedFileWriter} wrote. */
public record ChecksummedFile(String path, ChunkTable table, MemorySegment content) {
  /**
   * Maps {@code path} into {@code arena}. Verifies the chunk table, but not the content. Blocks.
   */
  public static ChecksummedFile map(FileSystem fileSystem, String path, Arena arena) {
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      ChunkTable table = ChunkTable.read(path, file);
      return new ChecksummedFile(path, table, file.map(arena).asSlice(0, table.getContentLength()));
    }
  }

  /**
   * Verifies every chunk and thereby prefaults it. Blocks.
   *
   * @throws CorruptFileException if a checksum does not match
   */
  public void verify() {
    table.verifyContent(path, content);
  }
}
