package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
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
}
