package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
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
}
