package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileTest {
  @Test
  void uncachedAndBufferedAppendsAreReadBackAtAnyAlignment(@TempDir Path directory) {
    byte[] expected = new byte[6 << 20];
    new Random(1).nextBytes(expected);
    try (StorageFile file = new LocalFileSystem(directory).open("log", FileSystem.OpenMode.WRITE)) {
      int size = 0;
      for (int length : new int[] {8192, 1, 4095, 300_000, 5 << 20}) {
        file.writeUncached(size, ByteBuffer.wrap(expected, size, length));
        size += length;
        file.write(size, ByteBuffer.wrap(expected, size, 77));
        size += 77;

        assertThat(file.getSize()).isEqualTo(size);
        assertThat(file.readBuffer(0, size)).isEqualTo(ByteBuffer.wrap(expected, 0, size));
      }
    }
  }

  @Test
  void onlyALargeReadRunsTheCallback(@TempDir Path directory) {
    AtomicInteger callCount = new AtomicInteger();
    FileSystem fileSystem = new LocalFileSystem(directory, callCount::incrementAndGet);
    try (StorageFile file = fileSystem.open("log", FileSystem.OpenMode.WRITE)) {
      file.write(0, ByteBuffer.allocate(LocalFileSystem.LARGE_READ_BYTES));

      file.read(0, ByteBuffer.allocate(LocalFileSystem.LARGE_READ_BYTES - 1));
      assertThat(callCount).hasValue(0);
      file.read(0, ByteBuffer.allocate(LocalFileSystem.LARGE_READ_BYTES));
      assertThat(callCount).hasValue(1);
    }
  }

  @Test
  void filesArePrivateInADirectoryThatOthersCanRead(@TempDir Path root) throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectory(root.resolve("shards")),
        PosixFilePermissions.fromString("rwxr-xr-x"));
    LocalFileSystem fileSystem = new LocalFileSystem(root);
    fileSystem.createDirectories("shards/1");
    fileSystem.open("buffered", FileSystem.OpenMode.WRITE).close();
    fileSystem.open("direct", FileSystem.OpenMode.DIRECT_WRITE).close();

    for (String path : List.of("shards", "shards/1", "buffered", "direct")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(path))))
          .as(path)
          .endsWith("------");
    }
  }

  @Test
  void deviceErrorOnAReadIsDamage(@TempDir Path directory) throws IOException {
    // No process maps address 0, so this read fails with EIO.
    Files.createSymbolicLink(directory.resolve("1.snapshot"), Path.of("/proc/self/mem"));
    try (StorageFile file =
        new LocalFileSystem(directory).open("1.snapshot", FileSystem.OpenMode.READ)) {
      assertThatThrownBy(() -> file.readBuffer(0, 8))
          .isInstanceOf(CorruptFileException.class)
          .hasMessageContaining("1.snapshot: it cannot be read");
    }
  }

  @Test
  void truncationOfAMappedFileIsDamage(@TempDir Path directory) {
    FileSystem fileSystem = new LocalFileSystem(directory);
    SmallFiles.write(fileSystem, "1.snapshot", new byte[1 << 20]);
    try (Arena arena = Arena.ofConfined();
        StorageFile file = fileSystem.open("1.snapshot", FileSystem.OpenMode.WRITE)) {
      ChecksummedFile mapping = ChecksummedFile.map(fileSystem, "1.snapshot", arena);
      file.truncate(FileSystem.BLOCK_SIZE);
      assertThatThrownBy(mapping::verify)
          .isInstanceOf(CorruptFileException.class)
          .hasMessageContaining("truncated");
    }
  }
}
