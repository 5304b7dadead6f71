package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileSystemTest {
  @Test
  void failedLookupIsNotReportedAsAMissingFile(@TempDir Path directory) throws IOException {
    FileSystem fileSystem = new LocalFileSystem(directory);
    // A lookup of this path fails with ELOOP, which stands for EIO.
    Files.createSymbolicLink(directory.resolve("wal"), directory.resolve("wal"));

    assertThatThrownBy(() -> fileSystem.exists("wal/0.wal"))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> fileSystem.list("wal")).isInstanceOf(UncheckedIOException.class);
    assertThat(fileSystem.exists("shards/0")).isFalse();
    assertThat(fileSystem.list("shards")).isEmpty();
  }
}
