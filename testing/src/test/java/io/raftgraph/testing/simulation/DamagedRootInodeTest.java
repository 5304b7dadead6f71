package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.StorageHost;
import io.raftgraph.storage.StorageOptions;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every operation on one path of a replicated node fails, as with a damaged inode on ext4. */
class DamagedRootInodeTest {
  private static final StorageOptions OPTIONS =
      new StorageOptions(16 << 10, 32 << 10, 2 << 10, true);

  private final SimulatedFileSystem disk = new SimulatedFileSystem();
  private final SimulatedFileSystem witness = new SimulatedFileSystem();

  @Test
  void storageOpensIfThePathIsUnused() {
    assertThatStorageOpens("unused");
  }

  @Test
  @ExpectedFailure("a damaged inode of a directory stops the node")
  void storageOpensWithADamagedDirectory() {
    assertThatStorageOpens("wal");
  }

  @Test
  @ExpectedFailure("a damaged inode of a file at the top of the data directory stops the node")
  void storageOpensWithADamagedFileInTheDataDirectory() {
    assertThatStorageOpens("wal.end");
  }

  private void assertThatStorageOpens(String damagedPath) {
    openAndCloseStorage(disk);
    FileSystem damagedDisk =
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, arguments) -> {
                  if (arguments != null
                      && Stream.of(arguments)
                          .anyMatch(path -> (path + "/").startsWith(damagedPath + "/"))) {
                    throw new CorruptFileException(damagedPath, "it cannot be read: Bad message");
                  }
                  return method.invoke(disk, arguments);
                });

    assertThatCode(() -> openAndCloseStorage(damagedDisk)).doesNotThrowAnyException();
  }

  private void openAndCloseStorage(FileSystem fileSystem) {
    NodeStorage.open(fileSystem, witness, OPTIONS, new SplittableRandom(1), new IdleHost()).close();
  }

  private static final class IdleHost implements StorageHost {
    @Override
    public int getLoopCount() {
      return 1;
    }

    @Override
    public int getLoopIndex(int shard) {
      return 0;
    }

    @Override
    public void runOnLoop(int loopIndex, Runnable task) {}

    @Override
    public void runInBackground(Runnable task) {
      task.run();
    }

    @Override
    public long getWallTimeMs() {
      return 0;
    }

    @Override
    public void wakeWalWriter() {}

    @Override
    public void onDurable(int loopIndex, long position) {}

    @Override
    public void halt(Throwable cause) {
      throw new IllegalStateException(cause);
    }
  }
}
