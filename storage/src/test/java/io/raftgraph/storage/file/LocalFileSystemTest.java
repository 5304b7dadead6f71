package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  @ParameterizedTest
  @EnumSource(names = {"ENOSPC", "EDQUOT"})
  void lackOfInodesOrQuotaIsAFullDiskAlthoughBytesAreFree(
      ErrorNumber error, @TempDir Path directory) {
    LocalFileSystem fileSystem = new LocalFileSystem(directory);
    assertThat(fileSystem.getSpaceErrorCount()).isZero();
    assertThatThrownBy(() -> failAllocation(fileSystem, error))
        .isInstanceOf(StorageFullException.class);
    assertThat(fileSystem.getSpaceErrorCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"EBADMSG", "EUCLEAN"})
  void damagedInodeIsReportedWithItsPathAndTheRemedy(ErrorNumber error, @TempDir Path directory) {
    assertThatThrownBy(() -> failAllocation(new LocalFileSystem(directory), error))
        .isExactlyInstanceOf(UncheckedIOException.class)
        .hasMessageContainingAll(directory.resolve("wal").toString(), "run fsck");
  }

  private static void failAllocation(LocalFileSystem fileSystem, ErrorNumber error) {
    fileSystem.allocate(
        "wal",
        () -> {
          throw new IOException(error.getDescription());
        });
  }
}
