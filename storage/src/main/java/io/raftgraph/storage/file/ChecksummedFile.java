package io.raftgraph.storage.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A verified, memory-mapped file that {@link ChecksummedFileWriter} wrote. */
public record ChecksummedFile(String path, ChunkTable table, MemorySegment content) {
  /**
   * Maps {@code path} into {@code arena}, verifies every chunk and thereby prefaults it. Blocks.
   *
   * @throws CorruptFileException if a checksum does not match
   */
  public static ChecksummedFile map(FileSystem fileSystem, String path, Arena arena) {
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
      ChunkTable table = ChunkTable.read(path, file);
      MemorySegment content = file.map(arena).asSlice(0, table.getContentLength());
      table.verifyContent(path, content);
      return new ChecksummedFile(path, table, content);
    }
  }
}
