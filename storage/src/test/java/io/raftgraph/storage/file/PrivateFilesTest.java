package io.raftgraph.storage.file;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** procfs answers each {@code fsync} with {@code EINVAL}. */
class PrivateFilesTest {
  @Test
  void directoryWithoutFsyncIsAccepted() {
    assertThatCode(() -> PrivateFiles.syncPath(Path.of("/proc/self"))).doesNotThrowAnyException();
  }

  @Test
  void fileWithoutFsyncAndMissingDirectoryAreErrors(@TempDir Path directory) {
    assertThatIOException().isThrownBy(() -> PrivateFiles.syncPath(Path.of("/proc/self/status")));
    assertThatIOException().isThrownBy(() -> PrivateFiles.syncPath(directory.resolve("missing")));
  }
}
