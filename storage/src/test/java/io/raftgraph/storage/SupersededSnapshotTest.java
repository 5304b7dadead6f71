package io.raftgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class SupersededSnapshotTest {
  private final SimulatedFileSystem disk = new SimulatedFileSystem();

  @Test
  void deletionJustBeforeTheOpenIsAnErrorOnlyForTheLatestSnapshot() {
    SnapshotFiles snapshots = new SnapshotFiles(createFileSystemThatDeletesOnOpen(), "shard");
    SnapshotId superseded = new SnapshotId(1, 1);
    SnapshotId latest = new SnapshotId(2, 1);
    disk.open(snapshots.preparePath(superseded), FileSystem.OpenMode.WRITE).close();
    disk.open(snapshots.preparePath(latest), FileSystem.OpenMode.WRITE).close();

    assertThat(snapshots.verifyUnlessSuperseded(superseded, 0, 1)).isZero();
    assertThatThrownBy(() -> snapshots.verifyUnlessSuperseded(latest, 0, 1))
        .isInstanceOf(UncheckedIOException.class);
  }

  private FileSystem createFileSystemThatDeletesOnOpen() {
    return (FileSystem)
        Proxy.newProxyInstance(
            FileSystem.class.getClassLoader(),
            new Class<?>[] {FileSystem.class},
            (_, method, arguments) -> {
              if (method.getName().equals("open")) {
                disk.delete((String) arguments[0]);
                return disk.open((String) arguments[0], FileSystem.OpenMode.READ);
              }
              return method.invoke(disk, arguments);
            });
  }
}
