package io.raftgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The holes of a sparse file stand for evicted pages. */
class SystemPageCacheTest {
  private static final long FILE_BYTES = 16 << 20;
  private static final long OFFSET = FILE_BYTES / 2 + 100;

  @TempDir Path directory;
  private final SystemPageCache cache = new SystemPageCache();

  @Test
  void rangeIsCachedOnlyAfterItsLoad() throws IOException {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment file = mapSparseFile(arena);
      assertThat(cache.containsRange(file, OFFSET, 10_000)).isFalse();

      cache.loadRange(file, OFFSET, 10_000);

      assertThat(cache.containsRange(file, OFFSET, 10_000)).isTrue();
      assertThat(cache.containsRange(file, OFFSET, FILE_BYTES - OFFSET)).isFalse();
    }
  }

  @Test
  void loadAfterTheUnmappingFailsWithoutAnAccess() throws IOException {
    MemorySegment file;
    try (Arena arena = Arena.ofShared()) {
      file = mapSparseFile(arena);
    }

    cache.requestRange(file, OFFSET, 1);
    assertThatIllegalStateException().isThrownBy(() -> cache.loadRange(file, OFFSET, 1));
  }

  private MemorySegment mapSparseFile(Arena arena) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve("file").toFile(), "rw")) {
      file.setLength(FILE_BYTES);
      return file.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES, arena);
    }
  }
}
